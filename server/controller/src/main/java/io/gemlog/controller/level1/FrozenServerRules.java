package io.gemlog.controller.level1;

import io.gemlog.controller.level1.FrozenRequests.DiskState;
import io.gemlog.controller.level1.FrozenRequests.Register;
import io.gemlog.controller.level1.FrozenRequests.Report;
import io.gemlog.controller.level1.FrozenRequests.ShardValue;
import io.gemlog.controller.level1.FrozenState.MembersRecord;
import io.gemlog.controller.level1.FrozenState.ServerRecord;
import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.stream.IntStream;

/** The requests that concern one server. */
record FrozenServerRules(FrozenState state) {
  void applyRegistration(Register request) {
    DiskState disk = request.disk();
    ServerInfo previous = state.view.findServer(request.serverId());
    if (request.expectedIncarnation() != (previous == null ? 0 : previous.incarnation())
        || (previous == null && disk.incarnation() > 0 && state.view.getShardCount() == 0)) {
      return;
    }
    ServerRecord known = state.getServerRecord(request.serverId());
    long incarnation = Math.max(request.expectedIncarnation(), disk.incarnation()) + 1;
    long trustedSince = incarnation;
    known.cleanIncarnation = 0;
    if (previous == null
        || !state.isTrusted(previous.toMember())
        || disk.damaged()
        || (known.diskId == null ? disk.incarnation() == 0 : known.diskId != disk.diskId())
        || disk.incarnation() < known.incarnation
        || disk.logPosition() < known.logPosition) {
      known.incarnation = 0;
      known.logPosition = 0;
    } else {
      trustedSince = previous.trustedSinceIncarnation();
      if (disk.cleanShutdown()) {
        known.incarnation = disk.incarnation();
        known.logPosition = disk.logPosition();
        known.cleanIncarnation = disk.incarnation();
      }
    }
    known.diskId = disk.diskId();
    state.publishServer(
        new Member(request.serverId(), incarnation),
        request.location(),
        request.processId(),
        false,
        trustedSince);
  }

  void applyReport(Report report) {
    Member sender = report.sender();
    if (!state.isCurrent(sender)) {
      return;
    }
    ServerRecord known = state.getServerRecord(sender.serverId());
    known.incarnation = sender.incarnation();
    known.logPosition = Math.max(known.logPosition, report.logPosition());
    known.quarantined = report.quarantined();
    if (!state.isReady(sender)) {
      ServerInfo info = state.view.getServer(sender.serverId());
      state.publishServer(
          sender, info.location(), info.processId(), true, info.trustedSinceIncarnation());
    }
    for (ShardValue settled : report.settledVersions()) {
      ShardConfiguration current = state.findShard(settled.shard());
      if (current != null
          && current.members().contains(sender)
          && settled.value() <= current.version()) {
        MembersRecord members = state.getMembersRecord(settled.shard());
        if (settled.value() >= members.firstVersion
            && !members.settledIds.contains(sender.serverId())) {
          members.settledIds.add(sender.serverId());
        }
      }
    }
  }

  void setDrainState(int serverId, DrainState requested) {
    if (state.view.findServer(serverId) == null) {
      return;
    }
    long replicaCount =
        IntStream.range(0, state.view.getShardCount())
            .mapToObj(state.view::getShard)
            .filter(
                shard -> shard.findMember(serverId) != null || shard.targets().contains(serverId))
            .count();
    DrainState granted =
        requested == DrainState.DECOMMISSIONED && replicaCount > 0
            ? DrainState.DRAINING
            : requested;
    state.getServerRecord(serverId).drainState = granted;
  }

  void declareLost(Member member) {
    ServerInfo info = state.view.findServer(member.serverId());
    if (info != null && info.toMember().equals(member) && state.isTrusted(member)) {
      state.publishServer(
          member, info.location(), info.processId(), false, member.incarnation() + 1);
    }
  }
}
