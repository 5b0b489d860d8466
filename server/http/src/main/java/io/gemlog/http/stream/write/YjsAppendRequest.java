package io.gemlog.http.stream.write;

import static java.util.Objects.requireNonNull;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.http.stream.format.BodySplitter;
import io.gemlog.http.transport.Exchange;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.producer.AppendOrder;
import io.gemlog.protocol.producer.OrderVerdict;
import io.gemlog.protocol.producer.Producer;
import io.gemlog.runtime.security.Operation;
import java.util.Arrays;
import java.util.Map;

/**
 * An update of the stock Yjs provider, which reconnects with the same id and epoch at sequence 0.
 * Yjs updates commute and are idempotent, so one is stored unless its content shows a duplicate.
 */
public final class YjsAppendRequest extends AppendRequest {
  /** A repeated update that is further back is stored again. */
  private static final int RECENT_ENTRY_COUNT = 256;

  private static final int MAX_RECENT_BYTES = 1 << 20;

  private final Producer producer;
  private final LogProperties requestedUpdates;

  public YjsAppendRequest(
      GemlogClient client, Exchange exchange, String log, BodySplitter splitter) {
    super(client, exchange, log, splitter);
    this.producer = requireNonNull(order.producer());
    this.requestedUpdates = updates;
  }

  @Override
  void handleVerdict(OrderVerdict verdict) {
    switch (verdict.cause()) {
      case DUPLICATE, AMBIGUOUS_DUPLICATE -> compareContent(verdict);
      case SEQUENCE_GAP, EPOCH_NOT_STARTED -> appendAtAnySequence();
      default -> super.handleVerdict(verdict);
    }
  }

  /** A comparison would reveal entries to a token without read access. */
  private void compareContent(OrderVerdict verdict) {
    if (!exchange.getAuthorization().permitsLog(Operation.READ, log)) {
      appendAtAnySequence();
      return;
    }
    exchange.await(
        client.readWithProperties(
            log, 0, RECENT_ENTRY_COUNT, MAX_RECENT_BYTES, PropertySummary.KEYS),
        slice -> {
          byte[] update = entries.getFirst();
          if (slice.entries().stream().anyMatch(entry -> Arrays.equals(entry.data(), update))) {
            respondToDuplicate(verdict);
          } else {
            appendAtAnySequence();
          }
        });
  }

  /** Moves the producer to this sequence, so that its next update is in order again. */
  private void appendAtAnySequence() {
    String position = producer.epoch() + ":" + producer.sequence();
    appendWithoutProducer(
        requestedUpdates.addUpdates(LogProperties.of(Map.of(producer.key(), position))));
  }

  private void appendWithoutProducer(LogProperties propertyUpdates) {
    order = new AppendOrder(null, order.streamSequence());
    updates = propertyUpdates;
    start();
  }

  /**
   * A log whose properties are full has no room for the position, which an update does not need.
   */
  @Override
  void handleFailure(Throwable failure) {
    if (failure instanceof RejectedException rejection
        && rejection.getReason() == RejectedException.Reason.INVALID
        && (order.producer() != null || !updates.equals(requestedUpdates))) {
      appendWithoutProducer(requestedUpdates);
    } else {
      super.handleFailure(failure);
    }
  }
}
