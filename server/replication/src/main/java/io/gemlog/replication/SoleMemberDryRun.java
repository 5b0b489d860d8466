package io.gemlog.replication;

import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.concurrent.TimeUnit;

/**
 * Precedes a proposal to continue alone, which stops the shard's commits until it is decided. A dry
 * run stops nothing, and its decision shows that the controllers work and would not delay the
 * proposal. Owned by the loop. See journal/E7-undecided-proposal-to-continue-alone.md.
 */
final class SoleMemberDryRun {
  private static final long MIN_INTERVAL_NANOS = ReplicationSettings.TICK_NANOS;
  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RESULT_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ReplicationContext context;
  private final Replica replica;
  private long sentVersion = -1;
  private long sentNanos;
  private long intervalNanos;

  SoleMemberDryRun(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
  }

  /** Returns whether {@code proposal} may be sent. Otherwise, sends its dry run if that is due. */
  boolean tryComplete(Proposal proposal) {
    long nowNanos = context.loop().getNanoTime();
    if (!isRequired() || hasSucceeded(nowNanos)) {
      return true;
    }
    boolean repeated =
        sentVersion == proposal.expectedVersion() && nowNanos - sentNanos < 2 * MAX_INTERVAL_NANOS;
    if (!repeated || nowNanos - sentNanos >= intervalNanos) {
      intervalNanos =
          repeated ? Math.min(2 * intervalNanos, MAX_INTERVAL_NANOS) : MIN_INTERVAL_NANOS;
      sentVersion = proposal.expectedVersion();
      sentNanos = nowNanos;
      context.proposals().sendOnce(proposal.toDryRun("dry run of continuing alone"));
    }
    return false;
  }

  /** A fenced shard waits for the controllers anyway. */
  private boolean isRequired() {
    return !replica.getConfiguration().isFenced();
  }

  private boolean hasSucceeded(long nowNanos) {
    ShardConfiguration predecessor = replica.getPredecessor();
    return predecessor != null
        && predecessor.version() == sentVersion
        && predecessor.withTargets(predecessor.targets()).equals(replica.getConfiguration())
        && nowNanos - replica.getInstalledNanos() < RESULT_LIFETIME_NANOS;
  }
}
