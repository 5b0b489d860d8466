package io.gemlog.controller;

import io.gemlog.protocol.cluster.Proposal;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Delays the proposals that would leave a shard with one copy while other servers could keep more.
 * Their proposer may be cut off from its peers, and once it has committed alone, no other server
 * can take over. A proposer repeats its proposal, so the guard stores none. Owned by the loop.
 */
final class SoleMemberGuard {
  /** Lets a leader that was paused read the waiting reports before it judges them. */
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** If the other servers have not taken over by then, they do not reach each other either. */
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Only a new version lets a server whose links have recovered make a better proposal. */
  private static final long REJECTION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A new version restarts a recovery, which needs {@code cold-recovery-wait}. */
  private static final long RECOVERY_REJECTION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** After this long without such a proposal, the next one starts a new delay. */
  private static final long MAX_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record Delay(long startNanos, long version, long versionStartNanos, long lastNanos) {}

  private final Map<Integer, Delay> delaysByShard = new HashMap<>();

  /** Returns {@code proposal} if its delay has ended, an invalid one in its place, or nothing. */
  Optional<Proposal> delayProposal(Proposal proposal, boolean othersCanServe, long nowNanos) {
    Delay delay = recordProposal(proposal, nowNanos);
    if (nowNanos - delay.startNanos() >= (othersCanServe ? MAX_DELAY_NANOS : MIN_DELAY_NANOS)) {
      return Optional.of(proposal);
    }
    long rejectionDelayNanos =
        proposal.kind() == Proposal.Kind.REOPEN
            ? RECOVERY_REJECTION_DELAY_NANOS
            : REJECTION_DELAY_NANOS;
    return nowNanos - delay.versionStartNanos() >= rejectionDelayNanos
        ? Optional.of(invalidateProposal(proposal))
        : Optional.empty();
  }

  private Delay recordProposal(Proposal proposal, long nowNanos) {
    long version = proposal.expectedVersion();
    Delay last = delaysByShard.get(proposal.shard());
    Delay next =
        last == null || nowNanos - last.lastNanos() > MAX_GAP_NANOS
            ? new Delay(nowNanos, version, nowNanos, nowNanos)
            : new Delay(
                last.startNanos(),
                version,
                last.version() == version ? last.versionStartNanos() : nowNanos,
                nowNanos);
    delaysByShard.put(proposal.shard(), next);
    return next;
  }

  /** A proposal that names its member as a witness too raises the version and changes nothing. */
  private static Proposal invalidateProposal(Proposal proposal) {
    return new Proposal(
        proposal.shard(),
        proposal.expectedVersion(),
        proposal.members(),
        proposal.durablePosition(),
        proposal.kind(),
        /* comparedMember= */ null,
        proposal.members().getFirst() + " would be alone while other servers run",
        /* witnesses= */ proposal.members(),
        /* recovery= */ null);
  }
}
