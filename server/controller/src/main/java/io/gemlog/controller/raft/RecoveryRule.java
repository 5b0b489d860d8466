package io.gemlog.controller.raft;

import io.gemlog.protocol.cluster.ControllerId;
import io.gemlog.protocol.message.ControllerMessage.ProbeResult;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Decides when a starting controller may take part in Raft.
 *
 * <p>It cannot tell whether its disk is old, so it copies the highest term and log of the voters
 * that respond, itself included. With arbiters, a majority of them suffices, since {@link
 * QuorumRule} tolerates the old disk.
 *
 * <p>Without arbiters it hears from a majority plus one. Any majority shares two controllers with
 * that set, so the set covers everything decided even if one disk is old. A controller that has
 * returned with an empty disk may count as that one. A learner needs only a majority: had it been
 * part of a quorum as a voter, one of those would show that term or log.
 */
final class RecoveryRule {
  /** A log with two arbiters proves that the first was committed, and so binds every leader. */
  private static final int MIN_ARBITER_COUNT = 2;

  sealed interface Decision {}

  /** Nothing is safe yet, for a {@code reason} that operators see. */
  record Wait(String reason) implements Decision {}

  /** Start with {@code term} and the log of {@code source}, or a later one. */
  record Adopt(ProbeResult source, int term) implements Decision {}

  /** The group has removed this identity. */
  record Reformat() implements Decision {}

  private RecoveryRule() {}

  /** Decides from {@code results}, which are those of the responding controllers, its own first. */
  static Decision decideRecovery(List<ProbeResult> results) {
    ProbeResult self = results.getFirst();
    ProbeResult best = Collections.max(results, Comparator.comparing(ProbeResult::logEnd));
    if (!best.hasLog()) {
      return new Wait(
          "the cluster is not bootstrapped: run `gemlog admin bootstrap`, or, if the controllers of"
              + " an existing cluster have lost their disks, `gemlog admin force-recovery`");
    }
    if (!best.hasMember(self.sender())) {
      boolean removed =
          self.hasLog()
              && results.stream()
                  .anyMatch(
                      result ->
                          result.sender().equals(result.leader())
                              && !result.hasMember(self.sender())
                              && result.logEnd().compareTo(self.logEnd()) >= 0);
      return removed ? new Reformat() : new Wait("waiting for a leader to add " + self.sender());
    }
    List<ControllerId> responding = results.stream().map(ProbeResult::sender).toList();
    List<ControllerId> missing =
        best.voters().stream().filter(voter -> !responding.contains(voter)).toList();
    boolean hasReplacement =
        missing.stream()
            .anyMatch(voter -> responding.stream().anyMatch(other -> other.id() == voter.id()));
    int voterCount = best.voters().size();
    int responseCount = voterCount - missing.size() + (hasReplacement ? 1 : 0);
    int requiredCount =
        best.arbiterCount() >= MIN_ARBITER_COUNT || best.learners().contains(self.sender())
            ? QuorumRule.getMajority(voterCount)
            : QuorumRule.getMajorityPlusOne(voterCount);
    if (responseCount < requiredCount) {
      return new Wait(
          ("recovery needs %d of %d controllers, and is missing %s: start them, or run"
                  + " `gemlog admin force-recovery`")
              .formatted(requiredCount, voterCount, missing));
    }
    for (ProbeResult result : results) {
      // A leader may still count on entries that this controller acknowledged before it restarted.
      if (result.leader() != null && !responding.contains(result.leader())) {
        return new Wait("waiting for an answer from leader=" + result.leader());
      }
    }
    return new Adopt(best, results.stream().mapToInt(ProbeResult::term).max().orElseThrow());
  }
}
