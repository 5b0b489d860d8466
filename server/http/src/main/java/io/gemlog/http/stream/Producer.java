package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;

import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.ResponseHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/** The producer headers of an append, or the epoch and sequence that a log last accepted. */
record Producer(String id, long epoch, long sequence) {
  /** The id of a stock Yjs provider holds a percent-encoded log name and a client number. */
  private static final int MAX_ID_LENGTH = 1600;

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

  /** Returns this producer at what {@link #formatPosition} returned, or null for other text. */
  @Nullable Producer parsePosition(String position) {
    String[] fields = position.split(":", -1);
    return fields.length == 2
            && StreamHeaders.isNumber(fields[0])
            && StreamHeaders.isNumber(fields[1])
        ? new Producer(id, Long.parseLong(fields[0]), Long.parseLong(fields[1]))
        : null;
  }

  boolean isDuplicateOf(Producer accepted) {
    return epoch == accepted.epoch && sequence <= accepted.sequence;
  }

  /** Returns whether this append is of a new epoch whose sequence 0 the log lacks. */
  boolean skipsEpochStart(@Nullable Producer accepted) {
    return accepted != null && epoch > accepted.epoch && sequence != 0;
  }

  HttpError createGapError(long expectedSequence) {
    return new HttpError(
            CONFLICT,
            "sequence-gap",
            "Producer-Seq=" + sequence + " is not the expected " + expectedSequence)
        .withHeader(StreamHeaders.PRODUCER_EXPECTED_SEQUENCE, expectedSequence)
        .withHeader(StreamHeaders.PRODUCER_RECEIVED_SEQUENCE, sequence);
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
    if (skipsEpochStart(accepted)) {
      throw HttpError.ofInvalid("Producer-Seq=" + sequence + " must be 0 in the new epoch=" + epoch)
          .withHeader(StreamHeaders.PRODUCER_EXPECTED_SEQUENCE, 0);
    }
    long expected = accepted == null || epoch > accepted.epoch ? 0 : accepted.sequence + 1;
    if (sequence != expected) {
      throw createGapError(expected);
    }
  }

  String formatPosition() {
    return epoch + ":" + sequence;
  }

  void addHeaders(ResponseHeaders headers) {
    headers.add(StreamHeaders.PRODUCER_EPOCH, epoch).add(StreamHeaders.PRODUCER_SEQUENCE, sequence);
  }
}
