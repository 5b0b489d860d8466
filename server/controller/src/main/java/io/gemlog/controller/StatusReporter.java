package io.gemlog.controller;

import io.gemlog.controller.raft.RaftGroup;
import io.gemlog.controller.state.ClusterState;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.ClusterStatus.ServerStatus;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.message.AdminMessage.StatusResult;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Answers requests for the status. In a large cluster, a scan of all shards on the event loop could
 * outlast the election timeout, so a worker runs it, for all waiting requests at once. Owned by the
 * loop.
 */
final class StatusReporter {
  private final EventLoop loop;
  private final Executor worker;
  private final ClusterState state;
  private final Liveness liveness;

  private final RaftGroup group;
  private final SplitManager splits;
  private final List<Connection> waiting = new ArrayList<>();
  private boolean scanning;

  StatusReporter(
      EventLoop loop,
      Executor worker,
      ClusterState state,
      Liveness liveness,
      RaftGroup group,
      SplitManager splits) {
    this.splits = splits;
    this.loop = loop;
    this.worker = worker;
    this.state = state;
    this.liveness = liveness;

    this.group = group;
  }

  /** Sends {@code connection} a status that is at least as new as the current state. */
  void requestStatus(Connection connection) {
    waiting.add(connection);
    startScan();
  }

  Set<Member> selectRunningMembers() {
    return state.getView().getServers().stream()
        .map(ServerInfo::toMember)
        .filter(liveness::isRunning)
        .collect(Collectors.toSet());
  }

  private void startScan() {
    if (scanning || waiting.isEmpty()) {
      return;
    }
    scanning = true;
    List<Connection> recipients = List.copyOf(waiting);
    waiting.clear();
    ClusterView view = state.getView().copy();
    Set<Member> runningMembers = selectRunningMembers();
    BlockedShardSearch search = new BlockedShardSearch(view, runningMembers, state, liveness);
    worker.execute(
        () -> {
          ShardCounts counts = new ShardCounts(view, runningMembers);
          List<BlockedShard> blocked = search.findBlockedShards(counts);
          loop.execute(() -> finishScan(counts, blocked, recipients));
        });
  }

  private void finishScan(
      ShardCounts counts, List<BlockedShard> blocked, List<Connection> recipients) {
    StatusResult result = new StatusResult(buildStatus(counts, blocked));
    recipients.forEach(connection -> connection.send(result));
    scanning = false;
    startScan();
  }

  private ClusterStatus buildStatus(ShardCounts counts, List<BlockedShard> blocked) {
    return new ClusterStatus(
        counts.view.getIndex(),
        counts.view.getShardCount(),
        state.getExpectedServerCount(),
        counts.servingCount,
        counts.movingCount,
        group.getMemberStatuses(),
        group.getArbiters(),
        counts.view.getServers().stream()
            .collect(
                Collectors.groupingBy(
                    server -> Partitions.getServerId(server.id()),
                    TreeMap::new,
                    Collectors.toList()))
            .values()
            .stream()
            .map(partitions -> describeServer(partitions, counts))
            .toList(),
        counts.degraded,
        Stream.concat(blocked.stream(), liveness.getAlerts().stream()).toList(),
        state.getHistory(),
        splits.getStatus());
  }

  /** A server is live if all partitions of its latest process are. */
  private ServerStatus describeServer(List<ServerInfo> partitions, ShardCounts counts) {
    ServerInfo first = partitions.getFirst();
    List<ServerInfo> current =
        partitions.subList(0, Math.min(partitions.size(), first.location().partitionCount()));
    return new ServerStatus(
        first,
        current.size() == first.location().partitionCount()
            && current.stream().allMatch(info -> counts.runningMembers.contains(info.toMember())),
        current.stream().anyMatch(info -> state.getServerDetails(info.id()).isQuarantined()),
        state.getServerDetails(first.id()).getDrainState(),
        sumCounts(counts.primaryCounts, partitions),
        sumCounts(counts.memberCounts, partitions),
        sumCounts(counts.learnerCounts, partitions),
        sumCounts(counts.witnessCounts, partitions),
        current.stream()
            .map(info -> liveness.findSlowCause(info.id()))
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null));
  }

  private static int sumCounts(Map<Integer, Integer> countsById, List<ServerInfo> partitions) {
    return partitions.stream().mapToInt(info -> countsById.getOrDefault(info.id(), 0)).sum();
  }
}
