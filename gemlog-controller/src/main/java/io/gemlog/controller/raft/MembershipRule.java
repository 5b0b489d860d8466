package io.gemlog.controller.raft;

import io.gemlog.protocol.cluster.ControllerId;
import io.gemlog.protocol.message.ControllerMessage.ProbeResult;
import io.microraft.MembershipChangeMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the leader's next change to the Raft group. A controller with a new identity is added as
 * a learner and copies the log; then the silent identity with the same number is removed, and the
 * learner is promoted.
 */
final class MembershipRule {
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
      ControllerId predecessor =
          leader.voters().stream()
              .filter(voter -> voter.id() == candidate.id())
              .findFirst()
              .orElse(null);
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
}
