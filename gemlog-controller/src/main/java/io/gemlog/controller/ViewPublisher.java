package io.gemlog.controller;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.EventLoop;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Answers {@link FetchView} from the applied state, and pushes changes. Owned by the event loop.
 */
final class ViewPublisher {
  /** Pushes are this far apart per follower, so a large cluster gets fewer and larger deltas. */
  private static final long PUSH_INTERVAL_NANOS_PER_FOLLOWER = 20_000;

  /** A follower with more unsent bytes gets one combined delta when it has drained. */
  private static final int MAX_QUEUED_BYTES = 64 << 10;

  private final EventLoop loop;
  private final Supplier<ClusterView> views;
  private final List<Address> configuredControllers;

  /** The index up to which each follower is known to be current. */
  private final Map<Connection, Long> followers = new LinkedHashMap<>();

  private boolean pushScheduled;
  private long nextPushNanos;

  ViewPublisher(EventLoop loop, Supplier<ClusterView> views, List<Address> configuredControllers) {
    this.loop = loop;
    this.views = views;
    this.configuredControllers = configuredControllers;
  }

  void handleFetch(FetchView request, Connection connection) {
    ClusterView view = views.get();
    connection.send(
        new ViewUpdate(
            view.getIndex() > 0
                ? view.getDeltaAfter(request.afterIndex())
                : new ClusterDelta(
                    request.afterIndex(), 0, 0, configuredControllers, List.of(), List.of())));
    if (request.follow()) {
      followers.put(connection, Math.max(request.afterIndex(), view.getIndex()));
    } else {
      removeFollower(connection);
    }
  }

  void removeFollower(Connection connection) {
    followers.remove(connection);
  }

  /** Sends what each follower lacks, soon. */
  void requestPush() {
    if (pushScheduled) {
      return;
    }
    pushScheduled = true;
    long delayNanos = nextPushNanos - loop.getNanoTime();
    if (delayNanos > 0) {
      loop.schedule(delayNanos, this::pushChanges);
    } else {
      loop.execute(this::pushChanges);
    }
  }

  private void pushChanges() {
    pushScheduled = false;
    ClusterView view = views.get();
    Map<Long, ViewUpdate> updates = new HashMap<>();
    for (Map.Entry<Connection, Long> follower : followers.entrySet()) {
      if (follower.getValue() < view.getIndex()
          && follower.getKey().getQueuedBytes() <= MAX_QUEUED_BYTES) {
        follower
            .getKey()
            .send(
                updates.computeIfAbsent(
                    follower.getValue(), index -> new ViewUpdate(view.getDeltaAfter(index))));
        follower.setValue(view.getIndex());
      }
    }
    if (!updates.isEmpty()) {
      nextPushNanos = loop.getNanoTime() + followers.size() * PUSH_INTERVAL_NANOS_PER_FOLLOWER;
    }
  }
}
