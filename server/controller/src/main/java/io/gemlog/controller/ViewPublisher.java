package io.gemlog.controller;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.Goodbye;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Answers {@link FetchView} from the applied state, and pushes changes. Owned by the event loop.
 */
final class ViewPublisher {
  /** Pushes are this far apart per follower, so a large cluster gets fewer and larger deltas. */
  private static final long PUSH_INTERVAL_NANOS_PER_FOLLOWER = 20_000;

  /**
   * A push ends after this many servers and shards, summed over its followers. A change of every
   * shard would otherwise occupy the loop and the network for longer than the election timeout.
   */
  private static final int MAX_CHANGES_PER_PUSH = 20_000;

  /** The further interval for each of them, which limits pushes to 4 million changes per second. */
  private static final long PUSH_INTERVAL_NANOS_PER_CHANGE = 250;

  /** A follower with more unsent bytes gets one combined delta when it has drained. */
  private static final int MAX_QUEUED_BYTES = 64 << 10;

  private final EventLoop loop;
  private final Supplier<ClusterView> views;
  private final Map<Connection, Integer> serverIdsByConnection;
  private final Address ownAddress;
  private final List<Address> configuredControllers;

  /** The index up to which each follower is known to be current, least recently served first. */
  private final SequencedMap<Connection, Long> followers = new LinkedHashMap<>();

  /** The index up to which {@link #promoteAffectedFollowers} has seen the changes. */
  private long promotedIndex;

  private boolean pushScheduled;
  private long nextPushNanos;

  ViewPublisher(
      EventLoop loop,
      Supplier<ClusterView> views,
      Map<Connection, Integer> serverIdsByConnection,
      Address ownAddress,
      List<Address> configuredControllers) {
    this.loop = loop;
    this.views = views;
    this.serverIdsByConnection = serverIdsByConnection;
    this.ownAddress = ownAddress;
    this.configuredControllers = configuredControllers;
  }

  /** Answers a client, which follows only servers. */
  void handleClientFetch(FetchView request, Connection connection) {
    ClusterDelta delta = createUpdate(views.get(), request.afterIndex()).delta();
    String refusal = views.get().getShardMap().findClientRefusal(connection.getVersion());
    connection.send(refusal == null ? new ViewUpdate(delta.withoutRules()) : new Goodbye(refusal));
  }

  void handleFetch(FetchView request, Connection connection) {
    ClusterView view = views.get();
    if (request.follow() && request.afterIndex() < view.getIndex()) {
      followers.put(connection, request.afterIndex());
      requestPush();
      return;
    }
    connection.send(createUpdate(view, request.afterIndex()));
    if (request.follow()) {
      followers.put(connection, request.afterIndex());
    } else {
      removeFollower(connection);
    }
  }

  /**
   * Returns the published controllers if this is one of them, and otherwise the configured ones. A
   * copy of the disks that runs elsewhere must lead nobody to the original cluster.
   */
  List<Address> selectControllers(ClusterView view) {
    return view.getControllers().contains(ownAddress)
        ? view.getControllers()
        : configuredControllers;
  }

  private ViewUpdate createUpdate(ClusterView view, long afterIndex) {
    ClusterDelta delta = view.getDeltaAfter(afterIndex);
    return new ViewUpdate(
        new ClusterDelta(
            delta.afterIndex(),
            delta.index(),
            delta.metadata(),
            delta.shardCount(),
            selectControllers(view),
            delta.servers(),
            delta.shards(),
            delta.splitParents(),
            delta.ruleBuckets()));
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

  /**
   * Puts the servers of the changed shards first if all followers need several pushes, since writes
   * wait for those. They pass the others only if few enough to leave those a part of each push.
   */
  private void promoteAffectedFollowers(ClusterView view) {
    if (promotedIndex == view.getIndex()) {
      return;
    }
    List<ShardConfiguration> shards =
        promotedIndex < view.getIndex() ? view.getDeltaAfter(promotedIndex).shards() : List.of();
    promotedIndex = view.getIndex();
    if ((long) shards.size() * followers.size() <= MAX_CHANGES_PER_PUSH) {
      return;
    }
    Set<Integer> serverIds = new HashSet<>();
    for (ShardConfiguration shard : shards) {
      shard.getCopySet().forEach(copy -> serverIds.add(copy.serverId()));
    }
    if ((long) shards.size() * serverIds.size() <= MAX_CHANGES_PER_PUSH / 2) {
      serverIdsByConnection.forEach(
          (connection, serverId) -> {
            if (serverIds.contains(serverId) && followers.containsKey(connection)) {
              followers.putFirst(connection, followers.get(connection));
            }
          });
    }
  }

  private void pushChanges() {
    pushScheduled = false;
    ClusterView view = views.get();
    promoteAffectedFollowers(view);
    Map<Long, ViewUpdate> updates = new HashMap<>();
    List<Connection> served = new ArrayList<>();
    int changeCount = 0;
    for (Map.Entry<Connection, Long> follower : followers.entrySet()) {
      Connection connection = follower.getKey();
      if (changeCount < MAX_CHANGES_PER_PUSH
          && follower.getValue() < view.getIndex()
          && connection.getQueuedBytes() <= MAX_QUEUED_BYTES) {
        ViewUpdate update =
            updates.computeIfAbsent(follower.getValue(), index -> createUpdate(view, index));
        connection.send(update);
        served.add(connection);
        changeCount += update.delta().servers().size() + update.delta().shards().size();
      }
    }
    served.forEach(connection -> followers.putLast(connection, view.getIndex()));
    nextPushNanos =
        loop.getNanoTime()
            + served.size() * PUSH_INTERVAL_NANOS_PER_FOLLOWER
            + changeCount * PUSH_INTERVAL_NANOS_PER_CHANGE;
    if (changeCount >= MAX_CHANGES_PER_PUSH) {
      requestPush();
    }
  }
}
