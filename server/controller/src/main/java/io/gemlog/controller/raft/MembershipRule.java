package io.gemlog.controller.raft;

import io.gemlog.protocol.cluster.ControllerId;
import io.gemlog.protocol.message.AdminMessage.AdminResult;
import io.gemlog.protocol.message.ControllerMessage.ProbeResult;
import io.microraft.MembershipChangeMode;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the leader's next change to the Raft group. A controller with a new identity is added as
 * a learner and copies the log; then the silent identity with the same number is removed, and the
 * learner is promoted.
 */
final class MembershipRule {
  private static final int MIN_VOTER_COUNT = 3;

  record Change(ControllerId controller, MembershipChangeMode mode) {}

  private MembershipRule() {}

  /** Returns the next change, or null. {@code results} are those of all responding controllers. */
  static @Nullable Change findChange(ProbeResult leader, List<ProbeResult> results) {
    List<ControllerId> responding = results.stream().map(ProbeResult::sender).toList();
    for (ControllerId learner : leader.learners()) {
      if (!responding.contains(learner)) {
        return new Change(learner, MembershipChangeMode.REMOVE_MEMBER);
      }
    }
    for (ProbeResult result : results) {
      ControllerId candidate = result.sender();
      ControllerId predecessor = findVoter(leader, candidate.id());
      if (predecessor != null && responding.contains(predecessor)) {
        continue;
      }
      if (leader.learners().contains(candidate) && leader.sender().equals(result.leader())) {
        return predecessor == null
            ? new Change(candidate, MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER)
            : new Change(predecessor, MembershipChangeMode.REMOVE_MEMBER);
      }
      if (!result.hasLog() && leader.learners().isEmpty()) {
        return new Change(candidate, MembershipChangeMode.ADD_LEARNER);
      }
    }
    return null;
  }

  /**
   * Passes the voter {@code controllerId} to {@code removal}, if an operator may remove it. {@code
   * results} are those of all responding controllers, the leader's first.
   */
  static AdminResult decideRemoval(
      int controllerId, List<ProbeResult> results, Consumer<ControllerId> removal) {
    String name = ControllerId.formatId(controllerId);
    List<ControllerId> voters = results.getFirst().voters();
    ControllerId voter = findVoter(results.getFirst(), controllerId);
    if (results.stream().anyMatch(result -> result.sender().id() == controllerId)) {
      return AdminResult.ofRefusal(name + " is running: stop it first");
    } else if (voter == null) {
      return AdminResult.ofDone(
          name + " is not in the group, which has voterCount=" + voters.size());
    } else if (voters.size() <= MIN_VOTER_COUNT) {
      return AdminResult.ofRefusal(
          "removing %s would leave fewer than %d controllers: start its replacement first"
              .formatted(name, MIN_VOTER_COUNT));
    }
    removal.accept(voter);
    return AdminResult.ofRetry("removing " + name);
  }

  private static @Nullable ControllerId findVoter(ProbeResult leader, int controllerId) {
    return leader.voters().stream()
        .filter(voter -> voter.id() == controllerId)
        .findFirst()
        .orElse(null);
  }
}
