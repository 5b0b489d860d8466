package io.gemlog.controller;

import io.gemlog.protocol.cluster.ClusterDelta;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The views that one attempt at a forced recovery has received from the servers. */
final class ViewCollection {
  /** Stands for the disk's incarnation of a server that has not restarted since it was ready. */
  static final long RUNNING = Long.MAX_VALUE;

  private final ClusterView logView;

  private final List<Integer> lostServerIds;

  private final ClusterView serverView = new ClusterView();
  private final Map<Integer, Long> diskIncarnationsByServerId = new HashMap<>();
  private final Set<Integer> runningServerIds = new HashSet<>();
  private final Set<Integer> serverIdsWithView = new HashSet<>();

  private final SortedSet<Integer> foreignServerIds = new TreeSet<>();

  ViewCollection(ClusterView logView, List<Integer> lostServerIds) {
    this.logView = logView;
    this.lostServerIds = lostServerIds;
  }

  /** Returns the index after which a server's view is of interest. */
  long getCollectedIndex() {
    return serverView.getIndex();
  }

  /** Adds a server's response, with the last incarnation on its disk or {@link #RUNNING}. */
  void addView(int serverId, ClusterDelta delta, long diskIncarnation) {
    long bootstrapId = delta.metadata().bootstrapId();
    if (delta.shardCount() > 0
        && (isOtherBootstrap(logView, bootstrapId) || isOtherBootstrap(serverView, bootstrapId))) {
      foreignServerIds.add(serverId);
    } else if (delta.afterIndex() <= serverView.getIndex()) {
      if (delta.shardCount() > 0) {
        serverView.applyDelta(delta);
        serverIdsWithView.add(serverId);
      }
      diskIncarnationsByServerId.put(serverId, diskIncarnation);
      if (diskIncarnation == RUNNING && delta.shardCount() > 0) {
        runningServerIds.add(serverId);
      }
    }
  }

  private static boolean isOtherBootstrap(ClusterView view, long bootstrapId) {
    long knownId = view.getMetadata().bootstrapId();
    return view.getShardCount() > 0 && knownId != 0 && bootstrapId != 0 && knownId != bootstrapId;
  }

  /** Returns the servers that must store the next generation before its group is formed. */
  Set<Integer> selectServerIdsToFence() {
    return new TreeSet<>(serverIdsWithView);
  }

  Set<Integer> getRunningServerIds() {
    return runningServerIds;
  }

  /**
   * Returns the partitions of the servers that were named as lost, apart from those that respond.
   */
  List<Integer> getLostServerIds() {
    ClusterView view = selectLatestView();
    return lostServerIds.stream().flatMap(id -> selectAbsentPartitions(view, id)).toList();
  }

  private Stream<Integer> selectAbsentPartitions(ClusterView view, int serverId) {
    return view.getPartitions(serverId).stream()
        .map(ServerInfo::id)
        .filter(id -> !hasRespondedFromDisk(view, id));
  }

  /**
   * Returns the latest view. The log may end in a decision that never committed, and whose index
   * exceeds that of the decisions which replaced it.
   */
  ClusterView selectLatestView() {
    boolean serversAreLater =
        serverView.getIndex() >= logView.getIndex()
            || (serverView.getMetadata().hasBootstrapId()
                && serverView.getMetadata().decisionCount() >= logView.getMetadata().decisionCount()
                && serverView.getIndex() / ClusterView.GENERATION_STEP
                    == logView.getIndex() / ClusterView.GENERATION_STEP);
    return serverView.getShardCount() > 0 && (serversAreLater || logView.getShardCount() == 0)
        ? serverView
        : logView;
  }

  /**
   * Returns why the latest view may not be adopted, or null. Each later configuration of a shard
   * was installed by a server of the previous one, so all of those must have responded.
   */
  @Nullable String findBlockingReason() {
    if (!foreignServerIds.isEmpty()) {
      return "the disks of %s are from another bootstrap than those of the other nodes: stop the nodes that do not belong to this cluster"
          .formatted(formatIds(foreignServerIds.stream()));
    }
    ClusterView view = selectLatestView();
    if (!view.getMetadata().hasBootstrapId()) {
      return "the cluster has not been migrated from release 0.1.0, which needs its controllers: start them all. One whose disk is lost may start with an empty data directory";
    }
    String running =
        formatIds(
            lostServerIds.stream()
                .filter(
                    id ->
                        hasRespondedFromDisk(view, id)
                            && selectAbsentPartitions(view, id).findAny().isEmpty()));
    if (!running.isEmpty()) {
      return "--lost names " + running + ", which is running";
    }
    String unknown = formatIds(lostServerIds.stream().filter(id -> view.findServer(id) == null));
    if (!unknown.isEmpty()) {
      return "--lost names " + unknown + ", which has never registered";
    }

    String missing =
        formatIds(
            selectInvolvedServerIds(view)
                .filter(
                    id ->
                        !hasRespondedFromDisk(view, id)
                            && !lostServerIds.contains(Partitions.getServerId(id)))
                .filter(id -> view.getServer(id).hasDiskOf(view.getServer(id).toMember())));
    return missing.isEmpty()
        ? null
        : "waiting for %s, which may know later configurations: start them with their latest disks, or name those whose disks are gone for good in --lost"
            .formatted(missing);
  }

  private static Stream<Integer> selectInvolvedServerIds(ClusterView view) {
    return IntStream.range(0, view.getShardCount())
        .boxed()
        .flatMap(shard -> view.getShard(shard).getServerIds().stream())
        .distinct();
  }

  /**
   * A disk that is empty, predates the latest start or has lost its view cannot show what the
   * server knew.
   */
  private boolean hasRespondedFromDisk(ClusterView view, int serverId) {
    ServerInfo server = view.findServer(serverId);
    long minIncarnation = server != null && server.ready() ? server.incarnation() : 1;
    return diskIncarnationsByServerId.getOrDefault(serverId, 0L) >= minIncarnation
        && serverIdsWithView.contains(serverId);
  }

  static String formatIds(Stream<Integer> serverIds) {
    return String.join(",", serverIds.sorted().map(ServerInfo::formatId).distinct().toList());
  }
}
