package io.gemlog.controller;

import io.gemlog.controller.raft.RaftGroup;
import io.gemlog.controller.state.ClusterState;
import io.gemlog.controller.state.OperatorRules;
import io.gemlog.controller.state.ServerDetails;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.ClusterStatus.ServerStatus;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.AdminMessage.StatusResult;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
  private final NodeVersions versions;
  private final RaftGroup<?> group;
  private final List<Connection> waiting = new ArrayList<>();
  private boolean scanning;

  StatusReporter(
      EventLoop loop,
      Executor worker,
      ClusterState state,
      Liveness liveness,
      NodeVersions versions,
      RaftGroup<?> group) {
    this.loop = loop;
    this.worker = worker;
    this.state = state;
    this.liveness = liveness;
    this.versions = versions;
    this.group = group;
  }

  /** Sends {@code connection} a status that is at least as new as the current state. */
  void requestStatus(Connection connection) {
    waiting.add(connection);
    startScan();
  }

  private void startScan() {
    if (scanning || waiting.isEmpty()) {
      return;
    }
    scanning = true;
    List<Connection> recipients = List.copyOf(waiting);
    waiting.clear();
    ClusterView view = state.getView().copy();
    Set<Member> runningMembers =
        view.getServers().stream()
            .map(ServerInfo::toMember)
            .filter(liveness::isRunning)
            .collect(Collectors.toSet());
    worker.execute(
        () -> {
          ShardCounts counts = new ShardCounts(view, runningMembers);
          loop.execute(() -> finishScan(counts, recipients));
        });
  }

  private void finishScan(ShardCounts counts, List<Connection> recipients) {
    StatusResult result = new StatusResult(buildStatus(counts));
    recipients.forEach(connection -> connection.send(result));
    scanning = false;
    startScan();
  }

  private ClusterStatus buildStatus(ShardCounts counts) {
    Stream<BlockedShard> blocked =
        counts.degraded.stream()
            .filter(shard -> shard.runningMemberCount() == 0)
            .map(shard -> findBlockedShard(state.getView().getShard(shard.shard())))
            .filter(Objects::nonNull);
    return new ClusterStatus(
        counts.view.getIndex(),
        state.getView().getFeatureLevel(),
        versions.findOutdatedNodes(state, group.getMemberStatuses()),
        counts.view.getShardCount(),
        state.getExpectedServerCount(),
        counts.servingCount,
        counts.movingCount,
        group.getMemberStatuses(),
        group.getArbiters(),
        counts.view.getServers().stream().map(server -> describeServer(server, counts)).toList(),
        counts.degraded,
        Stream.concat(blocked, liveness.getAlerts().stream()).toList(),
        state.getHistory());
  }

  private ServerStatus describeServer(ServerInfo server, ShardCounts counts) {
    ServerDetails details = state.getServerDetails(server.id());
    return new ServerStatus(
        server,
        counts.runningMembers.contains(server.toMember()),
        details.isQuarantined(),
        details.getDrainState(),
        counts.primaryCounts.getOrDefault(server.id(), 0),
        counts.memberCounts.getOrDefault(server.id(), 0),
        counts.learnerCounts.getOrDefault(server.id(), 0),
        counts.witnessCounts.getOrDefault(server.id(), 0),
        liveness.findSlowCause(server.id()));
  }

  /** Returns null if {@code shard} has a running member by now, or its recovery can proceed. */
  private @Nullable BlockedShard findBlockedShard(ShardConfiguration shard) {
    String salvageReason = OperatorRules.findSalvageReason(state, shard);
    if (salvageReason != null) {
      return BlockedShard.ofSalvage(shard.shard(), salvageReason);
    }
    if (!shard.isFenced() && shard.members().stream().anyMatch(liveness::isRunning)) {
      return null;
    }
    ClusterView view = state.getView();
    long restartedCount =
        shard.members().stream()
            .filter(
                member ->
                    state.hasDiskOf(member)
                        && liveness.isRunning(view.getServer(member.serverId()).toMember()))
            .count();
    List<Integer> absent =
        shard.getHolders().stream()
            .map(serverId -> view.getServer(serverId).toMember())
            .filter(latest -> state.hasDiskOf(latest) && !liveness.isRunning(latest))
            .map(Member::serverId)
            .toList();
    if (view.getFeatureLevel() < 2 && restartedCount < 2 && absent.isEmpty()) {
      return findLevel1Refusal(shard);
    }
    boolean needsAllHolders = shard.fence() != null && !shard.fence().floorExact();
    if ((restartedCount > 1 && !needsAllHolders) || absent.isEmpty()) {
      return null;
    }
    String reason =
        "waiting for the disk of %s: start it"
            .formatted(String.join(" or ", absent.stream().map(ServerInfo::formatId).toList()));
    // After a power cut, the servers return by themselves, and the shard then reopens.
    return absent.stream().allMatch(liveness::isAbsentForRepairDelay)
        ? new BlockedShard(
            shard.shard(),
            reason + ", unless that disk is destroyed",
            "gemlog admin declare-lost " + ServerInfo.formatId(absent.getFirst()))
        : new BlockedShard(shard.shard(), reason, BlockedShard.WAIT_COMMAND);
  }

  /** Feature level 1 recovers a shard only from its members' disks, and has no salvage. */
  private @Nullable BlockedShard findLevel1Refusal(ShardConfiguration shard) {
    String refusal =
        shard.members().stream().anyMatch(state::hasDiskOf)
            ? state.getIncompleteReason(shard.shard())
            : "the disks of all members=" + shard.members() + " are lost";
    return refusal.isEmpty()
        ? null
        : new BlockedShard(
            shard.shard(),
            refusal + ": upgrade every node, since a recovery or salvage needs featureLevel=2",
            "gemlog admin status");
  }
}
