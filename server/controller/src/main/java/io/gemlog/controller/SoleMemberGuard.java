package io.gemlog.controller;

import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Proposal;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Delays the proposals that would leave a shard with one copy for as long as other servers could
 * keep more. Their proposer may be cut off from its peers, and once it has committed alone, no
 * other server can take over. A proposer repeats its proposal, so the guard stores none. Owned by
 * the loop.
 */
final class SoleMemberGuard {
  /** Lets a leader that was paused read the waiting reports before it judges them. */
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** If the other servers have not taken over by then, they do not reach each other either. */
  private static final long ALERT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Exceeds the interval at which a proposer repeats its proposal. */
  private static final long ALERT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Only a new version lets a server whose links have recovered make a better proposal. */
  private static final long REJECTION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A new version restarts a recovery, and with it the wait for further servers. */
  private static final long RECOVERY_REJECTION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** After this long without such a proposal, the next one starts a new delay. */
  private static final long MAX_GAP_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * The successive proposals for one shard.
   *
   * @param blockedNanos for how long other servers have delayed them without interruption
   */
  private record Delay(
      long startNanos, long version, long versionStartNanos, long lastNanos, long blockedNanos) {
    boolean needsAlert(long currentVersion, long nowNanos) {
      return blockedNanos >= ALERT_DELAY_NANOS
          && version == currentVersion
          && nowNanos - lastNanos < ALERT_LIFETIME_NANOS;
    }
  }

  private final Map<Integer, Delay> delaysByShard = new HashMap<>();

  /** Returns {@code proposal} if its delay has ended, an invalid one in its place, or nothing. */
  Optional<Proposal> delayProposal(Proposal proposal, boolean othersCanServe, long nowNanos) {
    Delay delay = recordProposal(proposal, othersCanServe, nowNanos);
    if (!othersCanServe && nowNanos - delay.startNanos() >= MIN_DELAY_NANOS) {
      return Optional.of(proposal);
    }
    long rejectionDelayNanos =
        proposal.kind() == Proposal.Kind.REOPEN
            ? RECOVERY_REJECTION_DELAY_NANOS
            : REJECTION_DELAY_NANOS;
    // A dry run binds its proposer to nothing, so it needs no rejection.
    return !proposal.isDryRun() && nowNanos - delay.versionStartNanos() >= rejectionDelayNanos
        ? Optional.of(
            proposal.toDryRun(
                proposal.members().getFirst() + " would be alone while other servers run"))
        : Optional.empty();
  }

  /** Returns the shards whose proposals have been delayed for long, and still are. */
  Stream<BlockedShard> listBlockedShards(ClusterView view, long nowNanos) {
    return delaysByShard.entrySet().stream()
        .filter(
            entry -> entry.getValue().needsAlert(view.getShard(entry.getKey()).version(), nowNanos))
        .map(
            entry ->
                new BlockedShard(
                    entry.getKey(),
                    "its servers run but do not reach each other: restore the network between them",
                    BlockedShard.WAIT_COMMAND));
  }

  private Delay recordProposal(Proposal proposal, boolean blocked, long nowNanos) {
    long version = proposal.expectedVersion();
    Delay last = delaysByShard.get(proposal.shard());
    Delay next =
        last == null || nowNanos - last.lastNanos() > MAX_GAP_NANOS
            ? new Delay(nowNanos, version, nowNanos, nowNanos, /* blockedNanos= */ 0)
            : new Delay(
                last.startNanos(),
                version,
                last.version() == version ? last.versionStartNanos() : nowNanos,
                nowNanos,
                blocked && nowNanos - last.lastNanos() < ALERT_LIFETIME_NANOS
                    ? last.blockedNanos() + nowNanos - last.lastNanos()
                    : 0);
    delaysByShard.put(proposal.shard(), next);
    return next;
  }
}
