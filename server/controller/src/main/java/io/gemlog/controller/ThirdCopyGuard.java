package io.gemlog.controller;

import io.gemlog.controller.state.ClusterState;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ControlMessage.Propose;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Keeps a server that reaches only one peer from continuing a shard on two copies, while another
 * server could keep three. Local to one term of a leader.
 */
final class ThirdCopyGuard {
  /** Outdated observations must not pass a shard back and forth for longer than one handoff. */
  private static final long HANDOFF_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** By then, a holder has found the members failed, and has recovered the shard if it can. */
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long DELAY_INTERVAL_NANOS = 2 * MAX_DELAY_NANOS;

  /** {@code version} is that of the last proposal that was delayed. */
  private record Delay(long startNanos, long version) {}

  private final ClusterState state;
  private final Supplier<SuspensionPlanner> planners;
  private final Consumer<Propose> submitter;
  private final Map<Integer, Long> handoffNanosByShard = new HashMap<>();
  private final Map<Integer, Delay> delaysByShard = new HashMap<>();

  ThirdCopyGuard(
      ClusterState state, Supplier<SuspensionPlanner> planners, Consumer<Propose> submitter) {
    this.state = state;
    this.planners = planners;
    this.submitter = submitter;
  }

  /**
   * Returns {@code proposal} of the current version, an invalid one in its place, or nothing if it
   * is delayed or replaced by a handoff.
   */
  Optional<Proposal> filterProposal(Member proposer, Proposal proposal, long nowNanos) {
    if (proposal.members().size() + proposal.witnesses().size() != 2
        || proposal.isDryRun()
        || !state.getView().hasSpareServer()) {
      return Optional.of(proposal);
    }
    ShardConfiguration current = state.getView().getShard(proposal.shard());
    if (Math.min(current.getCopyCount(), current.targets().size()) <= 2) {
      return Optional.of(proposal);
    }
    SuspensionPlanner planner = planners.get();
    if (tryHandOff(planner, current, proposer, nowNanos)) {
      return Optional.empty();
    }
    Delay last = delaysByShard.get(current.shard());
    long startNanos =
        last == null || nowNanos - last.startNanos() > DELAY_INTERVAL_NANOS
            ? nowNanos
            : last.startNanos();
    if (nowNanos - startNanos < MAX_DELAY_NANOS && planner.hasConnectedHolder(current, proposer)) {
      delaysByShard.put(current.shard(), new Delay(startNanos, current.version()));
      return Optional.empty();
    }
    // Only a new version lets a server whose links have recovered make a better proposal.
    return Optional.of(
        last != null && last.version() == current.version()
            ? proposal.toDryRun(proposer + " may reach more servers by now")
            : proposal);
  }

  private boolean tryHandOff(
      SuspensionPlanner planner, ShardConfiguration current, Member proposer, long nowNanos) {
    Long lastNanos = handoffNanosByShard.get(current.shard());
    Proposal handoff =
        current.isFenced() || (lastNanos != null && nowNanos - lastNanos < HANDOFF_INTERVAL_NANOS)
            ? null
            : planner.planAlternative(current, proposer);
    if (handoff != null) {
      handoffNanosByShard.put(current.shard(), nowNanos);
      submitter.accept(new Propose(handoff.members().getFirst(), List.of(handoff)));
    }
    return handoff != null;
  }
}
