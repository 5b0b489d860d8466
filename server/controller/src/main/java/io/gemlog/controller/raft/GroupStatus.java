package io.gemlog.controller.raft;

import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerStatus;
import io.gemlog.protocol.cluster.ControllerId;
import io.gemlog.protocol.message.ArbiterMessage.ArbiterState;
import io.gemlog.protocol.message.ControllerMessage.ProbeResult;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes the Raft group to operators, as the controller {@code self} sees it. */
record GroupStatus(ProbeResult self, PeerDirectory peers) {
  /** Returns the members in id order. */
  List<ControllerStatus> getMemberStatuses() {
    return Stream.concat(self.voters().stream(), self.learners().stream())
        .sorted(Comparator.comparingInt(ControllerId::id))
        .map(this::getMemberStatus)
        .toList();
  }

  /** Says what an election lacks. */
  String explainMissingLeader(List<ArbiterId> arbiters, ArbiterDirectory directory) {
    List<ControllerId> missing =
        self.voters().stream().filter(voter -> findResult(voter) == null).toList();
    int voterCount = self.voters().size();
    String advice;
    if (arbiters.isEmpty()
        || missing.isEmpty()
        || voterCount - missing.size() < QuorumRule.getMajority(voterCount)) {
      advice = "start a majority of the controllers";
    } else if (arbiters.stream()
        .anyMatch(arbiter -> isAhead(directory.findState(arbiter.serverId())))) {
      advice =
          "an old disk has lost entries that only %s can supply: start them".formatted(missing);
    } else {
      advice = "start %s, or a majority of arbiters=%s".formatted(missing, arbiters);
    }
    return "no leader is elected: " + advice + ", or run `gemlog admin force-recovery`";
  }

  private boolean isAhead(@Nullable ArbiterState arbiter) {
    return arbiter != null
        && Stream.concat(Stream.of(self), peers.getResults().stream())
            .allMatch(result -> result.logEnd().compareTo(arbiter.logEnd()) < 0);
  }

  private ControllerStatus getMemberStatus(ControllerId member) {
    ProbeResult result = findResult(member);
    return result == null
        ? new ControllerStatus(
            member.id(), peers.findAddress(member), ControllerRole.UNREACHABLE, null)
        : new ControllerStatus(
            member.id(),
            result.address(),
            getRole(result),
            Math.max(0, self.logEnd().index() - result.logEnd().index()));
  }

  private ControllerRole getRole(ProbeResult member) {
    if (self.learners().contains(member.sender())) {
      return ControllerRole.LEARNER;
    } else if (member.sender().equals(self.leader())) {
      return ControllerRole.LEADER;
    }
    return member.leader() == null ? ControllerRole.RECOVERING : ControllerRole.FOLLOWER;
  }

  private @Nullable ProbeResult findResult(ControllerId member) {
    return member.equals(self.sender()) ? self : peers.findResult(member);
  }
}
