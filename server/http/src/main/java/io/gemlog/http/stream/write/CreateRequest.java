package io.gemlog.http.stream.write;

import static io.gemlog.protocol.Failures.unwrapFailure;
import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;
import static io.netty.handler.codec.http.HttpResponseStatus.CREATED;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.PRECONDITION_FAILED;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ConflictException;
import io.gemlog.client.FencedException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.client.TrimmedException;
import io.gemlog.http.stream.StreamErrors;
import io.gemlog.http.stream.StreamHeaders;
import io.gemlog.http.stream.YjsRequests;
import io.gemlog.http.stream.format.BodySplitter;
import io.gemlog.http.stream.format.ContentType;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.runtime.security.Operation;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** PUT: creates a log or a fork, or confirms that it exists with the same configuration. */
public final class CreateRequest extends WriteRequest {
  /** The properties that must be equal for a repeated PUT to succeed. */
  private static final List<String> CONFIGURATION_KEYS =
      List.of(
          ContentType.MEDIA_TYPE_PROPERTY,
          LifecycleProperties.TTL_SECONDS,
          LifecycleProperties.EXPIRES_AT_MILLIS,
          LifecycleProperties.CLOSED);

  private static final WriteCondition IF_ABSENT =
      new WriteCondition(
          WriteCondition.ANY_ENTRY_NUMBER, WriteCondition.Existence.ABSENT, LogProperties.EMPTY);

  private final ContentType contentType;
  private final boolean closing;
  private final boolean hasDefaultTtl;
  private final boolean creationNeedsManage;
  private final LogProperties retention;
  private final LogProperties mark;
  private final GemlogClient markClient;
  private final LogProperties properties;
  private final List<byte[]> entries;
  private final @Nullable ForkSource source;

  /** Why the log takes no write, which does not keep this request from confirming it. */
  private @Nullable Throwable writeRefusal;

  private @Nullable ConflictException forkConflict;

  /**
   * {@code mark} is the update that declares the log snapshotted, or empty. {@code markClient}
   * stores it in an existing log, without the write id that stands for a creation.
   */
  public CreateRequest(
      GemlogClient client,
      Exchange exchange,
      String log,
      BodySplitter splitter,
      LogProperties mark,
      GemlogClient markClient,
      @Nullable ForkSource source) {
    super(client, exchange, log);
    this.source = source;
    this.mark = mark;
    this.markClient = markClient;
    if (exchange.findHeader(HttpHeaderNames.IF_MATCH) != null
        || exchange.findHeader(StreamHeaders.CREATED_AFTER) != null) {
      throw StreamErrors.createUnsupported("If-Match or Gemlog-Created-After on PUT");
    }
    if ("length-prefixed".equals(exchange.findParameter("format"))) {
      throw StreamErrors.createUnsupported("format=length-prefixed on PUT");
    }
    this.contentType = selectContentType(exchange, source);
    this.closing = StreamHeaders.requestsClose(exchange);
    Map<String, String> values = new TreeMap<>();
    addExpiry(exchange, values);
    LogProperties inherited =
        source == null
            ? LogProperties.EMPTY
            : source.getOrigin().merge(values.isEmpty() ? source.getExpiry() : LogProperties.EMPTY);
    this.hasDefaultTtl =
        YjsRequests.addressesAwareness(exchange) && source == null && values.isEmpty();
    if (hasDefaultTtl) {
      inherited = AWARENESS_PROPERTIES;
    }
    if (closing) {
      values.put(LifecycleProperties.CLOSED, "true");
    }
    this.retention = RetentionHeaders.parseLimits(exchange);
    this.creationNeedsManage = !values.isEmpty() || !retention.isEmpty();
    if (creationNeedsManage && !permitsOperation(Operation.READ)) {
      exchange.getAuthorization().checkLog(Operation.MANAGE, getAuthorizedName());
    }
    contentType.addProperties(values);
    values.values().removeIf(String::isEmpty);
    this.properties = LogProperties.of(values).merge(retention).merge(mark).merge(inherited);
    this.entries = replaceBody(splitter.splitBody(contentType, getUnencodedBody(exchange)));
  }

  private static ContentType selectContentType(Exchange exchange, @Nullable ForkSource source) {
    String header = exchange.findHeader(HttpHeaderNames.CONTENT_TYPE);
    ContentType inherited = source == null ? ContentType.DEFAULT : source.getContentType();
    ContentType type = header == null || header.isEmpty() ? inherited : ContentType.parse(header);
    if (!type.isValid()) {
      throw HttpError.ofInvalid(
          "Content-Type=\"" + header + "\" is not TYPE/SUBTYPE, or is too long");
    }
    if (source != null && !type.mediaType().equals(inherited.mediaType())) {
      throw new HttpError(
          CONFLICT,
          "configuration-mismatch",
          "Content-Type=\"%s\" is not the source's \"%s\"".formatted(header, inherited));
    }
    return source == null ? type : inherited;
  }

  private static void addExpiry(Exchange exchange, Map<String, String> values) {
    String ttl = exchange.findHeader(StreamHeaders.TTL);
    String expiresAt = exchange.findHeader(StreamHeaders.EXPIRES_AT);
    if (ttl != null && expiresAt != null) {
      throw HttpError.ofInvalid("Stream-TTL and Stream-Expires-At exclude each other");
    }
    if (ttl != null) {
      values.put(
          LifecycleProperties.TTL_SECONDS,
          Long.toString(StreamHeaders.parseNumber("Stream-TTL", ttl)));
    }
    if (expiresAt != null) {
      try {
        long millis = OffsetDateTime.parse(expiresAt).toInstant().toEpochMilli();
        values.put(LifecycleProperties.EXPIRES_AT_MILLIS, Long.toString(Math.max(0, millis)));
      } catch (DateTimeException | ArithmeticException e) {
        throw HttpError.ofInvalid(
            "Stream-Expires-At=\"" + expiresAt + "\" is not an RFC 3339 timestamp");
      }
    }
  }

  @Override
  void start() {
    // The repetition of a fork would read the source only to conflict.
    if (source == null
        && permitsOperation(Operation.APPEND)
        && (!creationNeedsManage || permitsOperation(Operation.MANAGE))) {
      createLog();
    } else {
      readState();
    }
  }

  private boolean permitsOperation(Operation operation) {
    return exchange.getAuthorization().permitsLog(operation, getAuthorizedName());
  }

  private void createLog() {
    exchange.getAuthorization().checkLog(Operation.APPEND, getAuthorizedName());
    if (creationNeedsManage) {
      exchange.getAuthorization().checkLog(Operation.MANAGE, getAuthorizedName());
    }
    WriteCondition condition =
        IF_ABSENT
            .withExpectedProperties(ForkLinks.UNLINKED)
            .withWriterEpoch(precondition.writerEpoch);
    awaitAttempt(
        source == null
            ? client.appendBatchIf(log, condition, entries, properties)
            : source.createFork(log, precondition.writerEpoch, entries, properties));
  }

  @Override
  List<String> getStateKeys() {
    List<String> keys = new ArrayList<>(super.getStateKeys());
    keys.addAll(mark.values().keySet());
    if (source != null) {
      keys.add(ForkProperties.ORIGIN);
    }
    return keys;
  }

  /** Confirming an existing log is no write, and needs neither an epoch nor disk space. */
  @Override
  void handleFailure(Throwable failure) {
    if (failure instanceof FencedException
        || (failure instanceof RejectedException rejection
            && rejection.getReason() == RejectedException.Reason.STORAGE_FULL)) {
      writeRefusal = failure;
      readState();
    } else if (failure instanceof TrimmedException removal) {
      exchange.fail(StreamErrors.createRemoved(removal));
    } else if (source != null && failure instanceof ConflictException conflict) {
      forkConflict = conflict;
      readState();
    } else {
      super.handleFailure(failure);
    }
  }

  @Override
  void handleState(LogState state) {
    if (!state.exists() && writeRefusal != null) {
      super.handleFailure(writeRefusal);
      return;
    }
    if (!state.exists()) {
      handleAbsence(state);
      return;
    }
    if ("*".equals(exchange.findHeader(HttpHeaderNames.IF_NONE_MATCH))) {
      throw new HttpError(PRECONDITION_FAILED, "precondition-failed", "log=" + log + " exists");
    }
    // A request without a limit or a source, such as that of a stock client, accepts any.
    List<String> keys = new ArrayList<>(CONFIGURATION_KEYS);
    if (hasDefaultTtl) {
      keys.remove(LifecycleProperties.TTL_SECONDS);
    }
    keys.addAll(retention.values().keySet());
    keys.addAll(source == null ? List.of() : List.of(ForkProperties.ORIGIN));
    for (String key : keys) {
      String stored = state.properties().getValue(key);
      if (!stored.equals(properties.getValue(key))) {
        String message =
            "log=%s exists with %s=\"%s\" instead of \"%s\""
                .formatted(log, key, stored, properties.getValue(key));
        throw new HttpError(CONFLICT, "configuration-mismatch", message);
      }
    }
    if (!tryMarkLog(state)) {
      confirmLog(state);
    }
  }

  /**
   * Returns whether it has started to mark an existing log as snapshotted. A mark that only the
   * log's prefix implies must not keep a viewer from opening it.
   */
  private boolean tryMarkLog(LogState state) {
    if (mark.isEmpty() || new SnapshotCatalog(state.properties()).isSnapshottedWithoutVersions()) {
      return false;
    }
    boolean closed = LifecycleProperties.isClosed(state);
    if (RetentionHeaders.parseSnapshotted(exchange).isEmpty()
        && (closed || writeRefusal != null || !permitsOperation(Operation.APPEND))) {
      return false;
    }
    exchange.getAuthorization().checkLog(Operation.APPEND, getAuthorizedName());
    if (closed) {
      throw new HttpError(CONFLICT, "closed", "log=" + log + " is closed");
    }
    if (writeRefusal != null) {
      super.handleFailure(writeRefusal);
      return true;
    }
    exchange.await(
        exchange
            .bindToken(markClient)
            .appendBatchIf(
                log,
                precondition.createCondition(WriteCondition.Existence.PRESENT, LogProperties.EMPTY),
                List.of(),
                mark),
        _ -> readState(),
        failure -> handleFailure(unwrapFailure(failure)));
    return true;
  }

  private void confirmLog(LogState state) {
    respondWithoutWrite(
        state,
        () ->
            exchange.respond(
                OK,
                createHeaders(
                    ContentType.of(state), precondition.getCursor(state.lastEntryNumber()))));
  }

  private void handleAbsence(LogState state) {
    if (forkConflict != null) {
      throw new HttpError(CONFLICT, "name-used", String.valueOf(forkConflict.getMessage()));
    }
    runUnlessReserved(state, this::createLog);
  }

  @Override
  void handleAcknowledgment(Acknowledgment acknowledgment) {
    long last = acknowledgment.lastEntryNumber();
    ResponseHeaders headers = createHeaders(contentType, acknowledgment.cursor());
    StreamHeaders.addEntryRange(headers, acknowledgment.firstEntryNumber(), last);
    exchange.respond(CREATED, headers.add(HttpHeaderNames.LOCATION, exchange.getLocation()));
  }

  private ResponseHeaders createHeaders(ContentType storedType, LogCursor end) {
    ResponseHeaders headers =
        exchange.createHeaders().add(HttpHeaderNames.CONTENT_TYPE, storedType.toString());
    StreamHeaders.addPosition(exchange, headers, end, closing);
    return headers;
  }
}
