package io.gemlog.replication;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.replication.peer.PeerStatus;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Exchanges a healthy member of one shard for a witness, a few times after this process first gets
 * busy. The member rejoins as after any suspension. The JVM compiles a branch that has never run as
 * a trap, so the first real failover would otherwise discard the compiled request path of every
 * server and client. Owned by the loop. See journal/failover-drills.md.
 */
final class FailoverDrills {
  /** Per kind of load. Half of them are takeovers, and half exchange a backup. */
  static final int DRILL_COUNT = 4;

  private static final long RATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A load counts once it has reached the rate in this many consecutive intervals. */
  private static final int MIN_BUSY_INTERVALS = 2;

  /** The mean time between a server's drills is at least this much for each server. */
  private static final long INTERVAL_NANOS_PER_SERVER = TimeUnit.MILLISECONDS.toNanos(60);

  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** One kind of requests. A drill runs the branches of only those that are under way. */
  private final class Load {
    private final LongSupplier totalCount;
    private long previousCount;
    private int busyIntervalCount;
    private int remainingDrills = DRILL_COUNT;

    Load(LongSupplier totalCount) {
      this.totalCount = totalCount;
    }

    void endInterval(long elapsedNanos) {
      long count = totalCount.getAsLong();
      double rate = (count - previousCount) * 1e9 / elapsedNanos;
      busyIntervalCount = rate >= context.settings().drillRate() ? busyIntervalCount + 1 : 0;
      previousCount = count;
    }

    boolean needsDrill() {
      return remainingDrills > 0 && busyIntervalCount >= MIN_BUSY_INTERVALS;
    }
  }

  private final ReplicationContext context;
  private final List<Load> loads;
  private long intervalStartNanos;
  private long nextDrillNanos;
  private boolean takeoverIsNext = true;

  FailoverDrills(ReplicationContext context) {
    this.context = context;
    ServerMetrics metrics = context.metrics();
    this.loads =
        List.of(
            new Load(metrics::getCommitCount),
            new Load(
                () ->
                    metrics.get(Metric.READS_TOTAL) + metrics.get(Metric.DELIVERED_ENTRIES_TOTAL)));
    this.intervalStartNanos = context.loop().getNanoTime();
  }

  void onTick(List<Replica> replicas, long nowNanos) {
    if (nowNanos - intervalStartNanos >= RATE_INTERVAL_NANOS) {
      loads.forEach(load -> load.endInterval(nowNanos - intervalStartNanos));
      intervalStartNanos = nowNanos;
    }
    if (nowNanos >= nextDrillNanos
        && loads.stream().anyMatch(Load::needsDrill)
        && isClusterHealthy()
        && tryStartDrill(replicas)) {
      loads.stream().filter(Load::needsDrill).forEach(load -> load.remainingDrills--);
      takeoverIsNext = !takeoverIsNext;
      long meanNanos =
          Math.max(
              MIN_INTERVAL_NANOS, INTERVAL_NANOS_PER_SERVER * context.view().getServers().size());
      nextDrillNanos = nowNanos + meanNanos / 2 + context.loop().getRandom().nextLong(meanNanos);
    }
  }

  private boolean isClusterHealthy() {
    // A drill must not give data to a drained server.
    return context.view().hasSpareServer(/* countsDrained= */ false)
        && context.controllers().hasResponsiveLeader()
        && context.peers().countPeers(PeerStatus.LATE) == 0
        && !context.detector().isQuarantined()
        && !context.gracefulShutdown().hasStarted()
        && !context.listeners().isBacklogged();
  }

  /** Selects a shard with uncommitted records, which a real failover also finds. */
  private boolean tryStartDrill(List<Replica> replicas) {
    int firstIndex = replicas.isEmpty() ? 0 : context.loop().getRandom().nextInt(replicas.size());
    for (int offset = 0; offset < replicas.size(); offset++) {
      Replica replica = replicas.get((firstIndex + offset) % replicas.size());
      if (replica.getStorage().getLastSequence() > replica.getStorage().getCommitSequence()
          && isCandidate(replica)) {
        ShardConfiguration configuration = replica.getConfiguration();
        Member exchanged =
            takeoverIsNext ? configuration.getPrimary() : configuration.members().getLast();
        replica.proposeRemoval(List.of(exchanged), "failover drill without " + exchanged);
        return true;
      }
    }
    return false;
  }

  /** The shard has exactly its targets as members, and a witness would keep the copy count. */
  private boolean isCandidate(Replica replica) {
    ShardConfiguration configuration = replica.getConfiguration();
    return replica.isRunningMember()
        && replica.getUndecidedProposal() == null
        && configuration.members().size() == ShardConfiguration.REPLICATION_FACTOR
        && configuration.getLearners().isEmpty()
        && configuration.formerCopySets().isEmpty()
        && configuration.getPrimary().serverId() == configuration.targets().getFirst()
        && context
            .self()
            .equals(takeoverIsNext ? configuration.selectSuccessor() : configuration.getPrimary())
        && new WitnessSelector(context, configuration).hasCandidate();
  }
}
