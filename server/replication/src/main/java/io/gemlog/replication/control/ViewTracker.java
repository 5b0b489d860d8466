package io.gemlog.replication.control;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ControlMessage.StoredView;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.runtime.Connection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A server's view of the cluster: applies changes from any source, and passes them on. */
public final class ViewTracker {
  /** A follower with more unsent bytes than this is skipped, and gets a larger delta later. */
  private static final long MAX_QUEUED_BYTES = 16 << 20;

  private final ClusterView view = new ClusterView();
  private final List<Consumer<ClusterDelta>> listeners = new ArrayList<>();
  private final Map<Connection, Long> followerIndexes = new LinkedHashMap<>();
  private final List<Address> configuredControllers;

  /** Returns the stored view after an index. It is null once this process is ready. */
  private @Nullable LongFunction<StoredView> storedView;

  public ViewTracker(List<Address> configuredControllers) {
    this.configuredControllers = configuredControllers;
  }

  public ClusterView getView() {
    return view;
  }

  /** Returns the published and the configured controllers. */
  public List<Address> listControllers() {
    return Stream.concat(view.getControllers().stream(), configuredControllers.stream())
        .distinct()
        .toList();
  }

  void setStoredView(@Nullable LongFunction<StoredView> stored) {
    storedView = stored;
  }

  /** Adds a listener, which runs after each change and before any other event. */
  public void addListener(Consumer<ClusterDelta> listener) {
    listeners.add(listener);
  }

  public void applyDelta(ClusterDelta delta) {
    boolean reroutes = changesRoutes(delta);
    if (view.applyDelta(delta)) {
      List.copyOf(listeners).forEach(listener -> listener.accept(delta));
      if (reroutes) {
        pushChanges();
      }
    }
  }

  /** Applies only the changed shards of {@code whole}, so that followers receive no others. */
  void applyWholeView(ClusterDelta whole) {
    applyDelta(
        !whole.applyTo(ShardMap.EMPTY).equals(view.getShardMap())
            ? whole
            : new ClusterDelta(
                view.getIndex(),
                whole.index(),
                whole.metadata(),
                whole.shardCount(),
                whole.controllers(),
                whole.servers(),
                whole.shards().stream()
                    .filter(next -> !next.equals(view.getShard(next.shard())))
                    .toList(),
                /* splitParents= */ List.of(),
                view.getTenantRules().selectChangedBuckets(whole.ruleBuckets())));
  }

  /**
   * Returns whether {@code delta} changes where or whether clients may send requests. The other
   * changes are far more frequent while replicas move, and clients fetch them after their next
   * ping.
   */
  private boolean changesRoutes(ClusterDelta delta) {
    if (delta.shardCount() != view.getShardCount()
        || !delta.servers().isEmpty()
        || delta.metadata().awaitsCursorReset() != view.getMetadata().awaitsCursorReset()) {
      return true;
    }
    for (ShardConfiguration configuration : delta.shards()) {
      ShardConfiguration previous = view.getShard(configuration.shard());
      if (configuration.epoch() != previous.epoch()
          || !configuration.members().equals(previous.members())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns an update that changes no view, and shows a peer the controllers and the process of
   * {@code serverId}.
   */
  public ViewUpdate createIntroduction(int serverId) {
    return new ViewUpdate(
        new ClusterDelta(
            view.getIndex(),
            view.getIndex(),
            view.getMetadata(),
            view.getShardCount(),
            view.getControllers(),
            List.of(view.getServer(serverId)),
            List.of()));
  }

  /**
   * Returns whether {@code delta} shows that {@code senderId} may belong to a copy of the cluster:
   * its process is unknown here, and so are all of its controllers.
   */
  public boolean isFromOtherControllers(int senderId, ClusterDelta delta) {
    ServerInfo known = view.findServer(senderId);
    return Collections.disjoint(delta.controllers(), view.getControllers())
        && Collections.disjoint(delta.controllers(), configuredControllers)
        && delta.servers().stream()
            .filter(server -> server.id() == senderId)
            .anyMatch(sender -> known == null || known.processId() != sender.processId());
  }

  /** Returns whether {@code delta} and this view are from different sides of a rollback. */
  public boolean hasDivergentHistory(ClusterDelta delta) {
    return RollbackCheck.hasDivergentHistory(view, delta);
  }

  /** Answers a server or a controller: with the stored view, until this process is ready. */
  public void respondToNode(Connection connection, FetchView request) {
    if (storedView != null) {
      connection.send(storedView.apply(request.afterIndex()));
    } else {
      connection.send(
          new ViewUpdate(view.getDeltaAfter(request.afterIndex(), configuredControllers)));
    }
  }

  /** Answers a client. Only clients follow a server. */
  public void respondToFetch(Connection connection, FetchView request) {
    ClusterDelta delta = view.getDeltaAfter(request.afterIndex(), configuredControllers);
    connection.send(new ViewUpdate(delta.withoutRules()));
    if (request.follow()) {
      followerIndexes.put(connection, Math.max(request.afterIndex(), view.getIndex()));
    } else {
      removeFollower(connection);
    }
  }

  public void removeFollower(Connection connection) {
    followerIndexes.remove(connection);
  }

  private void pushChanges() {
    Map<Long, ViewUpdate> updates = new HashMap<>();
    followerIndexes.replaceAll(
        (connection, index) -> {
          if (index >= view.getIndex() || connection.getQueuedBytes() > MAX_QUEUED_BYTES) {
            return index;
          }
          connection.sendBatched(
              updates.computeIfAbsent(
                  index, _ -> new ViewUpdate(view.getDeltaAfter(index).withoutRules())));
          return view.getIndex();
        });
  }
}
