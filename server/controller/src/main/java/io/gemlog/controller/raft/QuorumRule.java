package io.gemlog.controller.raft;

import io.gemlog.protocol.cluster.ArbiterId;
import io.gemlog.protocol.cluster.ControllerId;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Decides who suffices for an election or a commit: a majority plus one of the voters, or a
 * majority of the voters and a majority of the arbiters.
 *
 * <p>Two such quorums share at least two nodes, so one old disk cannot make the second forget the
 * first. A voter that has returned with an empty disk is that one disk, and counts as the "plus
 * one". Without arbiters a majority suffices, and {@link RecoveryRule} guards against the old disk.
 */
record QuorumRule(LogImage log, PeerDirectory peers) {
  static int getMajority(int count) {
    return count / 2 + 1;
  }

  static int getMajorityPlusOne(int count) {
    return Math.min(count, getMajority(count) + 1);
  }

  boolean hasMajority(Predicate<ControllerId> grants) {
    return getVoters().filter(grants).count() >= getMajority(getVoterCount());
  }

  boolean hasQuorum(Predicate<ControllerId> grants, Predicate<ArbiterId> arbiterGrants) {
    List<ArbiterId> arbiters = log.getArbiters();
    return hasMajority(grants)
        && (arbiters.isEmpty()
            || getVoters().filter(grants).count() >= getMajorityPlusOne(getVoterCount())
            || arbiters.stream().filter(arbiterGrants).count() >= getMajority(arbiters.size())
            || getVoters().filter(grants.negate()).anyMatch(this::hasNewDisk));
  }

  private boolean hasNewDisk(ControllerId voter) {
    return peers.findResult(voter) == null
        && peers.getResults().stream().anyMatch(result -> result.sender().id() == voter.id());
  }

  private Stream<ControllerId> getVoters() {
    return log.getMembers().getVotingMembers().stream().map(Endpoint::toController);
  }

  private int getVoterCount() {
    return log.getMembers().getVotingMembers().size();
  }
}
