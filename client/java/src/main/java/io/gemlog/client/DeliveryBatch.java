package io.gemlog.client;

import io.gemlog.protocol.message.ClientMessage.Delivery;
import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Dispatches the deliveries of one iteration together, after its other responses. Each finds its
 * subscription through a chain of cache misses, which overlap in a short loop over the batch. Owned
 * by the loop. See journal/client-cpu.md.
 */
final class DeliveryBatch {
  /** What a batch loads stays in the CPU's first cache. */
  private static final int MAX_DELIVERY_COUNT = 64;

  private final RequestTable table;
  private final DeferredTask dispatchTask;
  private final List<ServerConnection> sources = new ArrayList<>();
  private final List<Delivery> deliveries = new ArrayList<>();
  private final List<Subscription> subscriptions = new ArrayList<>();

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  DeliveryBatch(EventLoop loop, RequestTable table) {
    this.table = table;
    this.dispatchTask = new DeferredTask(loop, this::dispatchDeliveries);
  }

  void addDelivery(ServerConnection source, Delivery delivery) {
    sources.add(source);
    deliveries.add(delivery);
    if (deliveries.size() == MAX_DELIVERY_COUNT) {
      dispatchDeliveries();
    } else {
      dispatchTask.request();
    }
  }

  /** Must precede any other event of a subscription or of a connection. */
  void dispatchDeliveries() {
    for (Delivery delivery : deliveries) {
      if (table.findSubscription(delivery.requestId()) instanceof Subscription subscription) {
        subscriptions.add(subscription);
      }
    }
    for (Subscription subscription : subscriptions) {
      loadedSum += subscription.prefetchState();
    }
    subscriptions.clear();
    for (int index = 0; index < deliveries.size(); index++) {
      table.dispatchResponse(sources.get(index), deliveries.get(index));
    }
    sources.clear();
    deliveries.clear();
  }
}
