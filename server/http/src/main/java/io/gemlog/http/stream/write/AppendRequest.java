package io.gemlog.http.stream.write;

import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;
import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static java.util.Objects.requireNonNull;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.OrderConflictException;
import io.gemlog.http.stream.StreamErrors;
import io.gemlog.http.stream.StreamHeaders;
import io.gemlog.http.stream.YjsRequests;
import io.gemlog.http.stream.format.BodySplitter;
import io.gemlog.http.stream.format.ContentType;
import io.gemlog.http.stream.format.LengthPrefixedEntries;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.WriteCondition.Existence;
import io.gemlog.protocol.producer.AppendOrder;
import io.gemlog.protocol.producer.OrderVerdict;
import io.gemlog.protocol.producer.Producer;
import io.gemlog.runtime.security.Operation;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * POST: appends entries, closes the log, or both. The primary decides the producer's position and
 * Stream-Seq, and its verdict has the state that the response needs.
 */
public sealed class AppendRequest extends WriteRequest permits YjsAppendRequest {
  private static final LogProperties CLOSING_UPDATES =
      LogProperties.of(Map.of(LifecycleProperties.CLOSED, "true"));

  // With the time for which the primary holds each attempt, these give about 2 s.
  private static final int MAX_EPOCH_START_RETRIES = 6;
  private static final long EPOCH_START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  final List<byte[]> entries;
  AppendOrder order;
  LogProperties updates;

  private final boolean closing;
  private final boolean createsLog;

  /** Null if the request only closes the log, or has entries for a log of any type. */
  private final @Nullable ContentType contentType;

  /** The media type as the log should have stored it, or no property without a content type. */
  private LogProperties expectedProperties = LogProperties.EMPTY;

  /** An awareness log is created by its first append, which must then set its TTL. */
  private boolean createsAwarenessLog;

  private int epochStartRetryCount;

  public AppendRequest(GemlogClient client, Exchange exchange, String log, BodySplitter splitter) {
    super(client, exchange, log);
    this.closing = StreamHeaders.requestsClose(exchange);
    if (closing) {
      exchange.getAuthorization().checkLog(Operation.MANAGE, getAuthorizedName());
    }
    this.updates =
        RetentionHeaders.parseSnapshotted(exchange)
            .addUpdates(closing ? CLOSING_UPDATES : LogProperties.EMPTY);
    this.createsLog = exchange.hasParameter("absent", "empty");
    this.order =
        new AppendOrder(
            ProducerHeaders.parseProducer(exchange), exchange.findHeader(StreamHeaders.SEQUENCE));
    byte[] body = getUnencodedBody(exchange);
    String header = exchange.findHeader(HttpHeaderNames.CONTENT_TYPE);
    if ("length-prefixed".equals(exchange.findParameter("format"))) {
      this.contentType = null;
      this.entries = replaceBody(LengthPrefixedEntries.splitBody(body));
    } else if (body.length == 0 && closing) {
      this.contentType = null;
      this.entries = List.of();
    } else if (header == null || header.isEmpty()) {
      throw HttpError.ofInvalid("an append needs a body and a Content-Type header");
    } else {
      this.contentType = ContentType.parse(header);
      this.entries = replaceBody(splitter.splitBody(contentType, body));
      if (entries.isEmpty()) {
        throw HttpError.ofInvalid(
            "an append needs a body that is neither empty nor an empty JSON array");
      }
      expectMediaType(contentType.getStoredMediaType());
    }
  }

  private void expectMediaType(String storedMediaType) {
    expectedProperties = LogProperties.of(Map.of(ContentType.MEDIA_TYPE_PROPERTY, storedMediaType));
  }

  @Override
  public final void start() {
    WriteCondition condition;
    if (createsAwarenessLog) {
      condition = precondition.createCondition(Existence.ABSENT, expectedProperties);
    } else if (createsLog && !YjsRequests.addressesAwareness(exchange)) {
      condition =
          precondition.createCondition(
              Existence.ANY, expectedProperties.addUpdates(ForkProperties.UNRESERVED));
    } else {
      condition = precondition.createCondition(Existence.PRESENT, expectedProperties);
    }
    LogProperties allUpdates =
        createsAwarenessLog ? updates.addUpdates(AWARENESS_PROPERTIES) : updates;
    awaitAttempt(client.appendInOrder(log, order, condition, entries, allUpdates));
  }

  @Override
  final void handleAcknowledgment(Acknowledgment acknowledgment) {
    ResponseHeaders headers = exchange.createHeaders();
    StreamHeaders.addEntryRange(
        headers, acknowledgment.firstEntryNumber(), acknowledgment.lastEntryNumber());
    StreamHeaders.addFirstRetained(headers, acknowledgment.firstRetainedNumber());
    Producer producer = order.producer();
    if (producer != null) {
      ProducerHeaders.addPosition(headers, producer.epoch(), producer.sequence());
    }
    HttpResponseStatus status = producer == null || entries.isEmpty() ? NO_CONTENT : OK;
    respond(status, headers, acknowledgment.cursor(), closing);
  }

  @Override
  void handleFailure(Throwable failure) {
    if (failure instanceof OrderConflictException conflict) {
      countAttempt();
      precondition.checkSlice(
          client, conflict.getSlice(), _ -> handleVerdict(conflict.getVerdict()), this::start);
    } else if (StreamErrors.isUnexplainedConflict(failure) && !order.isEmpty()) {
      // A later read could show the effect of this append through another server, as another
      // writer's.
      countAttempt();
      start();
    } else {
      super.handleFailure(failure);
    }
  }

  void handleVerdict(OrderVerdict verdict) {
    switch (verdict.cause()) {
      case CONFLICT -> handleState(verdict.state());
      case DUPLICATE -> respondToDuplicate(verdict);
      case SEQUENCE_REGRESSION ->
          throw new HttpError(
              CONFLICT,
              "sequence-regression",
              "Stream-Seq=\"%s\" is not above the last one of log=%s"
                  .formatted(order.streamSequence(), log));
      case SEQUENCE_GAP, EPOCH_NOT_STARTED, STALE_EPOCH, AMBIGUOUS_DUPLICATE -> {
        Producer producer = requireNonNull(order.producer());
        if (!scheduleRetryIfEarly(producer, verdict)) {
          throw ProducerHeaders.createError(producer, verdict);
        }
      }
    }
  }

  /**
   * The protocol's 400 for an append that overtakes the start of its epoch is final, so it is
   * delayed. The browser client, whose appends have no type, needs it to start another epoch.
   */
  private boolean scheduleRetryIfEarly(Producer producer, OrderVerdict verdict) {
    if (contentType == null
        || verdict.nextSequence() == 0
        || producer.epoch() <= verdict.epoch()
        || ++epochStartRetryCount > MAX_EPOCH_START_RETRIES) {
      return false;
    }
    var _ = exchange.schedule(EPOCH_START_DELAY_NANOS, this::startUnlessDisconnected);
    return true;
  }

  /** Explains a conflict, or tries again. */
  @Override
  final void handleState(LogState state) {
    createsAwarenessLog = !state.exists() && YjsRequests.addressesAwareness(exchange);
    if (createsAwarenessLog) {
      StreamErrors.checkNotDeleted(
          log, state, StreamHeaders.restrictIdentity(exchange, LogIdentity.ANY));
    } else if (!createsLog) {
      StreamErrors.checkExists(log, state);
    }
    if (LifecycleProperties.isClosed(state)) {
      handleClosedLog(state);
      return;
    }
    if (contentType != null) {
      String mediaType = ContentType.of(state).mediaType();
      if (!contentType.mediaType().equals(mediaType)) {
        throw new HttpError(
            CONFLICT,
            "content-type-mismatch",
            "Content-Type=%s does not match %s of log=%s".formatted(contentType, mediaType, log));
      }
      expectMediaType(state.properties().getValue(ContentType.MEDIA_TYPE_PROPERTY));
    }
    precondition.checkLastEntryNumber(state);
    runUnlessReserved(state, this::start);
  }

  private void handleClosedLog(LogState state) {
    long last = state.lastEntryNumber();
    if (!entries.isEmpty() || order.producer() != null) {
      throw new HttpError(CONFLICT, "closed", "log=" + log + " is closed")
          .withHeader(StreamHeaders.CLOSED, true)
          .withHeader(StreamHeaders.NEXT_OFFSET, precondition.formatOffset(last));
    }
    precondition.checkLastEntryNumber(state);
    respondWithoutWrite(
        state,
        () -> respond(NO_CONTENT, exchange.createHeaders(), precondition.getCursor(last), true));
  }

  /**
   * Reports the original's entries, if the log still knows them and they fit this request. No other
   * offset may pass over entries that the writer has not seen.
   */
  final void respondToDuplicate(OrderVerdict verdict) {
    ResponseHeaders headers = exchange.createHeaders();
    ProducerHeaders.addPosition(headers, verdict.epoch(), verdict.nextSequence() - 1);
    LogState state = verdict.state();
    StreamHeaders.addFirstRetained(headers, state.firstEntryNumber());
    boolean closed = LifecycleProperties.isClosed(state);
    long expectedLast = precondition.expectedLastEntryNumber;
    boolean conditional = expectedLast != WriteCondition.ANY_ENTRY_NUMBER;
    EntryRange range = verdict.storedRange();
    long last;
    if (range != null
        && range.getEntryCount() == entries.size()
        && (!conditional || range.firstEntryNumber() == expectedLast + 1)) {
      StreamHeaders.addEntryRange(headers, range.firstEntryNumber(), range.lastEntryNumber());
      last = range.lastEntryNumber();
    } else if (conditional) {
      last = Math.min(expectedLast, state.lastEntryNumber());
    } else if (closing && closed) {
      last = state.lastEntryNumber();
    } else {
      exchange.respond(NO_CONTENT, headers);
      return;
    }
    respond(
        NO_CONTENT,
        headers,
        precondition.getCursor(last),
        closed && last == state.lastEntryNumber());
  }

  private void respond(
      HttpResponseStatus status, ResponseHeaders headers, LogCursor cursor, boolean closed) {
    StreamHeaders.addPosition(exchange, headers, cursor, closed);
    exchange.respond(status, headers);
  }
}
