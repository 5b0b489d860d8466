package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;
import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static java.util.Objects.requireNonNull;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.runtime.security.Operation;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** POST: appends entries, closes the log, or both. */
final class AppendRequest extends WriteRequest {
  private static final String WRITER_SEQUENCE_PROPERTY = "stream-seq";
  private static final int MAX_COMPARED_ENTRIES = 256;
  private static final int MAX_COMPARED_BYTES = 64 << 10;

  private final boolean closing;
  private final boolean createsLog;
  private final long expectedLastEntryNumber;

  private final @Nullable String writerSequence;

  /** Null if the request only closes the log, or has entries for a log of any type. */
  private final @Nullable ContentType contentType;

  private final List<byte[]> entries;

  private final @Nullable ProducerProperties producerProperties;
  private final EpochWait epochWait;
  private @Nullable Producer producer;

  /** Whether the write removes a position that it cannot advance, which would cause a gap. */
  private boolean forgetsProducer;

  /** Whether the log may lack room for an {@link AppendRange}. */
  private boolean omitsRange;

  AppendRequest(
      GemlogClient client,
      Exchange exchange,
      String log,
      BodySplitter splitter,
      EpochWait epochWait) {
    super(client, exchange, log);
    this.epochWait = epochWait;
    this.closing = StreamHeaders.requestsClose(exchange);
    if (closing) {
      exchange.getAuthorization().checkLog(Operation.MANAGE, log);
    }
    this.createsLog = exchange.hasParameter("absent", "empty");
    this.expectedLastEntryNumber = precondition.expectedLastEntryNumber;
    this.producer = Producer.parseHeaders(exchange);
    this.producerProperties =
        producer == null
            ? null
            : new ProducerProperties(
                producer, exchange.getAuthorization().findSubject(), client::getFeatureLevel);
    this.writerSequence = exchange.findHeader(StreamHeaders.SEQUENCE);
    byte[] body = getBody();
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
    }
  }

  @Override
  void start() {
    // The stored Stream-Seq is unpredictable, and so is a producer's position before a new epoch.
    if (writerSequence != null || (producer != null && producer.sequence() == 0)) {
      readState();
      return;
    }
    Map<String, String> expected = new TreeMap<>();
    if (contentType != null) {
      expected.put(ContentType.MEDIA_TYPE_PROPERTY, contentType.getStoredMediaType());
    }
    if (producer != null) {
      getProducerProperties().expectPrevious(expected);
    }
    submitWrite(expected, new TreeMap<>());
  }

  @Override
  List<String> getPropertyKeys() {
    List<String> keys = new ArrayList<>(super.getPropertyKeys());
    if (writerSequence != null) {
      keys.add(WRITER_SEQUENCE_PROPERTY);
    }
    if (producer != null) {
      keys.addAll(getProducerProperties().getKeys());
      if (needsStoredRange()) {
        keys.add(getProducerProperties().getRangeKey());
      }
    }
    return keys;
  }

  private ProducerProperties getProducerProperties() {
    return requireNonNull(producerProperties);
  }

  @Override
  void handleState(LogState state) {
    if (!createsLog) {
      StreamErrors.checkExists(log, state);
    }
    boolean closed = LifecycleProperties.isClosed(state);
    Producer accepted = producer == null ? null : getProducerProperties().findAccepted(state);
    if (producer != null && accepted != null && producer.isDuplicateOf(accepted)) {
      handleDuplicate(state, accepted);
    } else if (closed && entries.isEmpty() && producer == null) {
      precondition.checkLastEntryNumber(state);
      respondWithoutWrite(
          state,
          () ->
              respond(
                  NO_CONTENT,
                  exchange.createHeaders(),
                  precondition.getCursor(state.lastEntryNumber()),
                  true));
    } else if (closed) {
      throw new HttpError(CONFLICT, "closed", "log=" + log + " is closed")
          .withHeader(StreamHeaders.CLOSED, true)
          .withHeader(
              StreamHeaders.NEXT_OFFSET, precondition.formatOffset(state.lastEntryNumber()));
    } else if (!scheduleRetryIfEarly(accepted)) {
      submitWriteIfValid(state, accepted);
    }
  }

  /** The browser client, whose appends have no type, needs the refusal to start another epoch. */
  private boolean scheduleRetryIfEarly(@Nullable Producer accepted) {
    return producer != null
        && contentType != null
        && producer.skipsEpochStart(accepted)
        && epochWait.scheduleRetry(exchange, log, producer, this::pollState);
  }

  private void submitWriteIfValid(LogState state, @Nullable Producer accepted) {
    Map<String, String> expected = new TreeMap<>();
    Map<String, String> updates = new TreeMap<>();
    if (contentType != null) {
      String mediaType = ContentType.of(state).mediaType();
      if (!contentType.mediaType().equals(mediaType)) {
        throw new HttpError(
            CONFLICT,
            "content-type-mismatch",
            "Content-Type=%s does not match %s of log=%s".formatted(contentType, mediaType, log));
      }
      expected.put(
          ContentType.MEDIA_TYPE_PROPERTY,
          state.properties().getValue(ContentType.MEDIA_TYPE_PROPERTY));
    }
    if (producer != null) {
      // A Yjs provider that the log does not know would repeat its update for ever after a gap.
      if (accepted != null || !isYjsUpdate()) {
        producer.checkFollows(accepted);
      }
      getProducerProperties().expectUnchanged(state, expected);
      if (isRegistration(producer)) {
        ProducerEviction.addRegistration(updates, getProducerProperties().getUpdatedKey(), state);
      }
    }
    precondition.checkLastEntryNumber(state);
    if (writerSequence != null) {
      String stored = state.properties().getValue(WRITER_SEQUENCE_PROPERTY);
      if (writerSequence.compareTo(stored) <= 0) {
        throw new HttpError(
            CONFLICT,
            "sequence-regression",
            "Stream-Seq=\"%s\" is not above \"%s\"".formatted(writerSequence, stored));
      }
      expected.put(WRITER_SEQUENCE_PROPERTY, stored);
      updates.put(WRITER_SEQUENCE_PROPERTY, writerSequence);
    }
    submitWrite(expected, updates);
  }

  private boolean isRegistration(Producer sender) {
    return sender.sequence() == 0 && entries.isEmpty() && !closing;
  }

  private void submitWrite(Map<String, String> expected, Map<String, String> updates) {
    if (producer != null) {
      getProducerProperties().addUpdates(updates);
      if (needsStoredRange()
          && !omitsRange
          && !entries.isEmpty()
          && !getProducerProperties().hasOldServers()) {
        updates.put(getProducerProperties().getRangeKey(), getRange().formatProperty());
      }
    } else if (forgetsProducer) {
      updates.put(getProducerProperties().getUpdatedKey(), "");
    }
    if (closing) {
      updates.put(LifecycleProperties.CLOSED, "true");
    }
    var condition =
        precondition.createCondition(
            createsLog ? WriteCondition.Existence.ANY : WriteCondition.Existence.PRESENT,
            LogProperties.of(expected));
    awaitAttempt(client.appendBatchIf(log, condition, entries, LogProperties.of(updates)));
  }

  @Override
  void handleAcknowledgment(Acknowledgment acknowledgment) {
    ResponseHeaders headers = exchange.createHeaders();
    long last = acknowledgment.lastEntryNumber();
    StreamHeaders.addEntryRange(headers, acknowledgment.firstEntryNumber(), last);
    if (producer != null) {
      producer.addHeaders(headers);
      if (isRegistration(producer)) {
        ProducerEviction.handleRegistration(client, log, producer);
      }
    }
    respond(
        producer == null || entries.isEmpty() ? NO_CONTENT : OK,
        headers,
        acknowledgment.cursor(),
        closing);
  }

  /** A log whose properties are full refuses a new producer, which a Yjs update does not need. */
  @Override
  void handleFailure(Throwable failure) {
    boolean mayLackRoom =
        producer != null
            && failure instanceof RejectedException rejection
            && rejection.getReason() == RejectedException.Reason.INVALID;
    if (mayLackRoom && needsStoredRange() && !omitsRange) {
      omitsRange = true;
      start();
    } else if (mayLackRoom && isYjsUpdate()) {
      forgetsProducer = true;
      restartWithoutProducer();
    } else {
      super.handleFailure(failure);
    }
  }

  private boolean isYjsUpdate() {
    return contentType != null && YjsRequests.isUpdate(exchange, log, entries);
  }

  /**
   * The Yjs provider reconnects with the same id and epoch at sequence 0, so only the content tells
   * whether its update is a duplicate. A new one is appended without a producer. So is every update
   * of a token without read access, to which a comparison would reveal entries.
   */
  private void handleDuplicate(LogState state, Producer accepted) {
    ResponseHeaders headers = exchange.createHeaders();
    accepted.addHeaders(headers);
    if (expectedLastEntryNumber != WriteCondition.ANY_ENTRY_NUMBER) {
      handleConditionalDuplicate(state, headers);
    } else if (!isYjsUpdate()) {
      respondToDuplicate(state, headers, state.lastEntryNumber());
    } else if (permitsRead()) {
      exchange.await(
          YjsRequests.isRecentEntry(client, log, entries),
          stored -> {
            if (stored) {
              respondToDuplicate(state, headers, state.lastEntryNumber());
            } else {
              restartWithoutProducer();
            }
          });
    } else {
      restartWithoutProducer();
    }
  }

  private boolean permitsRead() {
    return exchange.getAuthorization().permitsLog(Operation.READ, log);
  }

  private boolean needsStoredRange() {
    return expectedLastEntryNumber != WriteCondition.ANY_ENTRY_NUMBER && !permitsRead();
  }

  private AppendRange getRange() {
    return new AppendRange(
        requireNonNull(producer),
        expectedLastEntryNumber,
        expectedLastEntryNumber + entries.size());
  }

  private boolean matchesStoredRange(LogState state) {
    String property = state.properties().getValue(getProducerProperties().getRangeKey());
    return property.equals(getRange().formatProperty());
  }

  private void restartWithoutProducer() {
    producer = null;
    start();
  }

  /**
   * A conditional writer gets the position after its own entries. With the log's current end, its
   * next append would pass over a rival's entries unseen. If the entries after If-Match are not
   * those of the request, it differs from the stored one, and the writer's position stays. That
   * comparison would reveal entries to a token without read access, so it needs the stored range.
   */
  private void handleConditionalDuplicate(LogState state, ResponseHeaders headers) {
    long first = expectedLastEntryNumber + 1;
    long last = expectedLastEntryNumber + entries.size();
    exchange.await(
        permitsRead()
            ? matchesStoredEntries(first)
            : CompletableFuture.completedFuture(matchesStoredRange(state)),
        matches -> {
          if (matches && last <= state.lastEntryNumber()) {
            StreamHeaders.addEntryRange(headers, first, last);
            respondToDuplicate(state, headers, last);
          } else {
            respondToDuplicate(
                state, headers, Math.min(expectedLastEntryNumber, state.lastEntryNumber()));
          }
        });
  }

  private CompletableFuture<Boolean> matchesStoredEntries(long first) {
    int maxEntries = Math.min(entries.size(), MAX_COMPARED_ENTRIES);
    return client
        .readWithProperties(log, first, maxEntries, MAX_COMPARED_BYTES, PropertySummary.KEYS)
        .thenApply(
            slice ->
                slice.entries().stream()
                    .takeWhile(entry -> entry.number() < first + maxEntries)
                    .allMatch(
                        entry ->
                            Arrays.equals(
                                entry.data(), entries.get((int) (entry.number() - first)))));
  }

  private void respondToDuplicate(LogState state, ResponseHeaders headers, long last) {
    boolean endsClosedLog = LifecycleProperties.isClosed(state) && last == state.lastEntryNumber();
    respondWithoutWrite(
        state, () -> respond(NO_CONTENT, headers, precondition.getCursor(last), endsClosedLog));
  }

  private void respond(
      HttpResponseStatus status, ResponseHeaders headers, LogCursor cursor, boolean closed) {
    StreamHeaders.addPosition(exchange, headers, cursor, closed);
    exchange.respond(status, headers);
  }
}
