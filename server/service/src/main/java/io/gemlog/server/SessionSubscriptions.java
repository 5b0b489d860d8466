package io.gemlog.server;

import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.message.ClientMessage.GrantCredit;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.protocol.message.RefusalCode;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The subscriptions of one client connection, and their memory. Owned by the loop. */
final class SessionSubscriptions {
  private final ShardServices services;
  private final ClientSession session;
  private final Long2ObjectHashMap<Subscription> subscriptionsById = new Long2ObjectHashMap<>();
  private long chargedBytes;

  SessionSubscriptions(ShardServices services, ClientSession session) {
    this.services = services;
    this.session = session;
  }

  /** Returns a subscription that has yet to start, or refuses {@code request} at a limit. */
  @Nullable Subscription addSubscription(ShardFeeds feeds, Subscribe request) {
    closeEarlierSession();
    Subscription subscription = new Subscription(session, feeds, request);
    int bytes = subscription.estimateBytes();
    if (!services.subscriptionQuota.tryAcquire(bytes, chargedBytes)) {
      session.refuseRequest(
          request.requestId(),
          RefusalCode.OVERLOADED,
          services.subscriptionQuota.describeRefusal(bytes));
      return null;
    }
    subscriptionsById.put(request.requestId(), subscription);
    chargedBytes += bytes;
    services.metrics.add(Metric.SUBSCRIPTIONS, 1);
    services.loop.recordLongLivedObject();
    return subscription;
  }

  /** A client has one connection, but TCP can report the end of the previous one much later. */
  void closeEarlierSession() {
    ClientSession earlier = services.subscribersByClientId.put(session.getClientId(), session);
    if (earlier != null && !earlier.equals(session)) {
      earlier.onClose(/* refused= */ false, "the client has subscribed on another connection");
    }
  }

  void addCredit(GrantCredit grant) {
    Subscription subscription = subscriptionsById.get(grant.requestId());
    if (subscription != null) {
      subscription.addCredit(grant.creditBytes());
    }
  }

  void removeSubscription(long requestId) {
    Subscription subscription = subscriptionsById.remove(requestId);
    if (subscription != null) {
      releaseSubscription(subscription);
    }
  }

  void close() {
    services.subscribersByClientId.remove(session.getClientId(), session);
    subscriptionsById.values().forEach(this::releaseSubscription);
    subscriptionsById.clear();
  }

  private void releaseSubscription(Subscription subscription) {
    services.subscriptionQuota.release(1, subscription.estimateBytes());
    chargedBytes -= subscription.estimateBytes();
    services.metrics.add(Metric.SUBSCRIPTIONS, -1);
    subscription.markEnded();
  }
}
