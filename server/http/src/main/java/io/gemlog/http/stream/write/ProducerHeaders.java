package io.gemlog.http.stream.write;

import static io.netty.handler.codec.http.HttpResponseStatus.CONFLICT;
import static io.netty.handler.codec.http.HttpResponseStatus.FORBIDDEN;

import io.gemlog.http.stream.StreamHeaders;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.producer.OrderVerdict;
import io.gemlog.protocol.producer.Producer;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** Translates between a {@link Producer} and the headers of requests and responses. */
final class ProducerHeaders {
  /** The id of a stock Yjs provider holds a percent-encoded log name and a client number. */
  private static final int MAX_ID_LENGTH = 1600;

  private static final AsciiString ANNOUNCED_BYTES = AsciiString.cached("gemlog-announced-bytes");

  private ProducerHeaders() {}

  /** Returns the producer of a request, or null if it has no producer header. */
  static @Nullable Producer parseProducer(Exchange exchange) {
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
    Producer producer =
        Producer.of(
            exchange.getAuthorization().findSubject(),
            id,
            StreamHeaders.parseNumber("Producer-Epoch", epoch),
            StreamHeaders.parseNumber("Producer-Seq", sequence));
    String announced = exchange.findHeader(ANNOUNCED_BYTES);
    return announced == null
        ? producer
        : producer.withAnnouncedBytes(
            StreamHeaders.parseNumber("Gemlog-Announced-Bytes", announced));
  }

  static void addPosition(ResponseHeaders headers, long epoch, long sequence) {
    headers.add(StreamHeaders.PRODUCER_EPOCH, epoch).add(StreamHeaders.PRODUCER_SEQUENCE, sequence);
  }

  /** Returns the error for a {@code verdict} against the position of {@code producer}. */
  static HttpError createError(Producer producer, OrderVerdict verdict) {
    long sequence = producer.sequence();
    return switch (verdict.cause()) {
      case STALE_EPOCH ->
          new HttpError(
                  FORBIDDEN,
                  "stale-epoch",
                  "Producer-Epoch=%d is below the current epoch=%d"
                      .formatted(producer.epoch(), verdict.epoch()))
              .withHeader(StreamHeaders.PRODUCER_EPOCH, verdict.epoch());
      case EPOCH_NOT_STARTED ->
          HttpError.ofInvalid(
                  "Producer-Seq=" + sequence + " must be 0 in the new epoch=" + producer.epoch())
              .withHeader(StreamHeaders.PRODUCER_EXPECTED_SEQUENCE, 0);
      case SEQUENCE_GAP -> {
        long expected = producer.epoch() == verdict.epoch() ? verdict.nextSequence() : 0;
        yield new HttpError(
                CONFLICT,
                "sequence-gap",
                "Producer-Seq=" + sequence + " is not the expected " + expected)
            .withHeader(StreamHeaders.PRODUCER_EXPECTED_SEQUENCE, expected)
            .withHeader(StreamHeaders.PRODUCER_RECEIVED_SEQUENCE, sequence);
      }
      case AMBIGUOUS_DUPLICATE ->
          HttpError.ofUnknownOutcome(
              "Producer-Seq=%d of epoch=%d was stored without a subject, possibly by another one: continue in a higher epoch"
                  .formatted(sequence, producer.epoch()));
      default -> throw new IllegalArgumentException("cause=" + verdict.cause() + " is no error");
    };
  }
}
