package io.gemlog.controller;

import io.gemlog.controller.state.ClusterState;
import io.gemlog.controller.state.OperatorRules;
import io.gemlog.controller.state.ServerDetails;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerStatus;
import io.gemlog.protocol.cluster.ClusterStatus.DegradedShard;
import io.gemlog.protocol.cluster.ClusterStatus.ServerStatus;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Builds one {@link ClusterStatus} from the replicated state and the leader's liveness. */
final class StatusBuilder {
  private final ClusterState state;
  private final ClusterView view;
  private final Liveness liveness;
  private final Map<Integer, Integer> primaryCounts = new HashMap<>();
  private final Map<Integer, Integer> memberCounts = new HashMap<>();
  private final Map<Integer, Integer> learnerCounts = new HashMap<>();
  private final List<DegradedShard> degraded = new ArrayList<>();
  private final List<BlockedShard> blocked = new ArrayList<>();
  private int servingCount;
  private int movingCount;

  StatusBuilder(ClusterState state, Liveness liveness) {
    this.state = state;
    this.view = state.getView();
    this.liveness = liveness;
  }

  ClusterStatus buildStatus(List<ControllerStatus> controllers) {
    IntStream.range(0, view.getShardCount()).mapToObj(view::getShard).forEach(this::addShard);
    blocked.addAll(liveness.getAlerts());
    degraded.sort(Comparator.comparingInt(DegradedShard::runningMemberCount));
    return new ClusterStatus(
        view.getIndex(),
        view.getShardCount(),
        state.getExpectedServerCount(),
        servingCount,
        movingCount,
        controllers,
        view.getServers().stream().map(this::describeServer).toList(),
        degraded,
        blocked,
        state.getHistory());
  }

  private ServerStatus describeServer(ServerInfo server) {
    ServerDetails details = state.getServerDetails(server.id());
    return new ServerStatus(
        server,
        liveness.isRunning(server.toMember()),
        details.isQuarantined(),
        details.getDrainState(),
        primaryCounts.getOrDefault(server.id(), 0),
        memberCounts.getOrDefault(server.id(), 0),
        learnerCounts.getOrDefault(server.id(), 0));
  }

  private void addShard(ShardConfiguration shard) {
    primaryCounts.merge(shard.getPrimary().serverId(), 1, Integer::sum);
    shard.members().forEach(member -> memberCounts.merge(member.serverId(), 1, Integer::sum));
    shard.getLearners().forEach(serverId -> learnerCounts.merge(serverId, 1, Integer::sum));
    int runningCount = (int) shard.members().stream().filter(liveness::isRunning).count();
    servingCount += runningCount == shard.members().size() ? 1 : 0;
    boolean atTargets =
        shard.getLearners().isEmpty()
            && shard.members().size() == shard.targets().size()
            && shard.getPrimary().serverId() == shard.targets().getFirst();
    movingCount += atTargets ? 0 : 1;
    if (runningCount < shard.targets().size()) {
      degraded.add(new DegradedShard(shard.shard(), runningCount, shard.targets().size()));
    }
    if (runningCount == 0) {
      addIfBlocked(shard);
    }
  }

  /** Reports a shard that has no running member, unless a cold recovery can proceed. */
  private void addIfBlocked(ShardConfiguration shard) {
    String salvageReason = OperatorRules.findSalvageReason(state, shard);
    if (salvageReason != null) {
      blocked.add(
          new BlockedShard(shard.shard(), salvageReason, "gemlog admin salvage " + shard.shard()));
      return;
    }
    List<Member> restarted = new ArrayList<>();
    List<String> absent = new ArrayList<>();
    for (Member member : shard.members()) {
      ServerInfo server = view.getServer(member.serverId());
      if (server.hasDiskOf(member) && liveness.isRunning(server.toMember())) {
        restarted.add(member);
      } else if (server.hasDiskOf(member)) {
        absent.add(ServerInfo.formatId(server.id()));
      }
    }
    boolean recoverable =
        restarted.size() > 1
            || restarted.stream()
                .anyMatch(member -> OperatorRules.canRecoverAlone(state, shard, member));
    if (!recoverable && !absent.isEmpty()) {
      blocked.add(
          new BlockedShard(
              shard.shard(),
              "waiting for the disk of " + String.join(" or ", absent),
              "gemlog admin declare-lost " + absent.getFirst()));
    }
  }
}
