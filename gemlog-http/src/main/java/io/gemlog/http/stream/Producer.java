package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;

import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogState;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The producer headers of an append. The log's properties hold each producer's last accepted epoch
 * and sequence, which change atomically with the entries.
 */
record Producer(String id, long epoch, long sequence) {
  private static final String POSITION_PREFIX = "producer/";
  private static final String TIME_PREFIX = "producer-minute/";
  private static final int MAX_ID_LENGTH = 600;

  /** A new producer evicts the idle ones from a log whose properties exceed this size. */
  private static final int EVICTION_THRESHOLD_BYTES = 32 << 10;

  private static final long MIN_IDLE_MINUTES = 60;

  /** Returns the producer of a request, or null if it has no producer header. */
  static @Nullable Producer parseHeaders(Exchange exchange) {
    String id = exchange.findHeader(StreamHeaders.PRODUCER_ID);
    String epoch = exchange.findHeader(StreamHeaders.PRODUCER_EPOCH);
    String sequence = exchange.findHeader(StreamHeaders.PRODUCER_SEQUENCE);
    if (id == null && epoch == null && sequence == null) {
      return null;
    }
    if (id == null || epoch == null || sequence == null) {
      throw HttpError.ofInvalid(
          "Producer-Id, Producer-Epoch and Producer-Seq must be given together");
    }
    if (id.isEmpty() || id.length() > MAX_ID_LENGTH) {
      throw HttpError.ofInvalid(
          "Producer-Id length=" + id.length() + " is not between 1 and " + MAX_ID_LENGTH);
    }
    return new Producer(
        id,
        StreamHeaders.parseNumber("Producer-Epoch", epoch),
        StreamHeaders.parseNumber("Producer-Seq", sequence));
  }

  /** Returns this producer's last accepted append, or null if the log does not know it. */
  @Nullable Producer findAccepted(LogState state) {
    String[] fields = state.properties().getValue(POSITION_PREFIX + id).split(":", -1);
    return fields.length == 2
            && StreamHeaders.isNumber(fields[0])
            && StreamHeaders.isNumber(fields[1])
        ? new Producer(id, Long.parseLong(fields[0]), Long.parseLong(fields[1]))
        : null;
  }

  boolean isDuplicateOf(Producer accepted) {
    return epoch == accepted.epoch && sequence <= accepted.sequence;
  }

  /** Throws unless this append is the next after {@code accepted}, or starts a new epoch. */
  void checkFollows(@Nullable Producer accepted) {
    if (accepted != null && epoch < accepted.epoch) {
      throw new HttpError(
              HttpResponseStatus.FORBIDDEN,
              "stale-epoch",
              "Producer-Epoch=" + epoch + " is below the current epoch=" + accepted.epoch)
          .withHeader(StreamHeaders.PRODUCER_EPOCH, accepted.epoch);
    }
    if (accepted != null && epoch > accepted.epoch && sequence != 0) {
      throw HttpError.ofInvalid(
          "Producer-Seq=" + sequence + " must be 0 in the new epoch=" + epoch);
    }
    long expected = accepted == null || epoch > accepted.epoch ? 0 : accepted.sequence + 1;
    if (sequence != expected) {
      throw new HttpError(
              CONFLICT,
              "sequence-gap",
              "Producer-Seq=" + sequence + " is not the expected " + expected)
          .withHeader(StreamHeaders.PRODUCER_EXPECTED_SEQUENCE, expected)
          .withHeader(StreamHeaders.PRODUCER_RECEIVED_SEQUENCE, sequence);
    }
  }

  /** Requires that the log's last append of this producer is the previous one of this epoch. */
  void expectPrevious(Map<String, String> expected) {
    expected.put(POSITION_PREFIX + id, epoch + ":" + (sequence - 1));
  }

  /** Requires that this producer's position is still as in {@code state}. */
  void expectUnchanged(LogState state, Map<String, String> expected) {
    expected.put(POSITION_PREFIX + id, state.properties().getValue(POSITION_PREFIX + id));
  }

  void addUpdates(long clockMillis, Map<String, String> updates) {
    updates.put(POSITION_PREFIX + id, epoch + ":" + sequence);
    updates.put(TIME_PREFIX + id, Long.toString(TimeUnit.MILLISECONDS.toMinutes(clockMillis)));
  }

  /** Removes the idle producers of a log that has many, on condition that they are still idle. */
  static void evictIdleProducers(
      LogState state, long clockMillis, Map<String, String> expected, Map<String, String> updates) {
    if (state.properties().estimateBytes() <= EVICTION_THRESHOLD_BYTES) {
      return;
    }
    long cutoffMinute = TimeUnit.MILLISECONDS.toMinutes(clockMillis) - MIN_IDLE_MINUTES;
    state
        .properties()
        .values()
        .forEach(
            (key, value) -> {
              if (key.startsWith(TIME_PREFIX)
                  && LifecycleProperties.getNumber(state, key) < cutoffMinute) {
                expected.put(key, value);
                updates.put(key, "");
                updates.put(POSITION_PREFIX + key.substring(TIME_PREFIX.length()), "");
              }
            });
  }

  void addHeaders(ResponseHeaders headers) {
    headers.add(StreamHeaders.PRODUCER_EPOCH, epoch).add(StreamHeaders.PRODUCER_SEQUENCE, sequence);
  }
}
