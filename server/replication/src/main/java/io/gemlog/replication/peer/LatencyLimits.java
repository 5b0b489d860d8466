package io.gemlog.replication.peer;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.replication.ReplicationSettings;
import java.util.Arrays;
import java.util.Collection;

/**
 * The limits on a peer's delay. Its <i>timeout</i> follows the delays of the other peers. The
 * <i>removal delay</i> is the budget for removals, and rises while they cost more than they gain.
 * Owned by the loop.
 */
final class LatencyLimits {
  private static final double PEAK_FACTOR = 1.5;
  private static final int MEAN_FACTOR = 3;
  private static final int MAX_PEERS_WITHOUT_SPARE = 2;

  /** A removal gains nothing if the peer responds within this multiple of the wait for it. */
  private static final int BREAK_EVEN_FACTOR = 3;

  /** A removal makes the remaining servers this many times slower for a moment. */
  private static final int FAILOVER_FACTOR = 5;

  /**
   * Each verdict that is soon undone multiplies the removal delay by this; twice if it cost a copy.
   */
  private static final int UNDONE_FACTOR = 3;

  /** The removal delay for each change of the view, times the servers that receive it. */
  private static final long NANOS_PER_DELIVERED_CHANGE = 400;

  // The work of a failover. A peer has about as many replicas and subscriptions as this server.
  private static final long NANOS_PER_REPLICA = 25_000;
  private static final long NANOS_PER_SUBSCRIPTION = 500;

  // In multiples of min-failure-timeout: 3 s, 0.4 s, 10 s and 30 s by default.
  private static final int HALF_LIFE = 150;
  private static final int FAILOVER_HALF_LIFE = 20;
  private static final int SHORT_STALL_HALF_LIFE = 500;
  private static final int UNDONE_HALF_LIFE = 1500;

  private final ReplicationSettings settings;
  private final ClusterView view;
  private long[] sortedPeaks = new long[0];
  private long[] sortedMeans = new long[0];
  private long viewIndex;
  private long failoverWorkNanos;

  /** Falls from {@code failure-timeout} while records flow, and rises again while none do. */
  private long baseTimeoutNanos;

  private long clusterDelayNanos;
  private long failoverDelayNanos;
  private long shortStallDelayNanos;
  private long undoneDelayNanos;

  LatencyLimits(ReplicationSettings settings, ClusterView view) {
    this.settings = settings;
    this.view = view;
    this.viewIndex = view.getIndex();
    this.baseTimeoutNanos = settings.failureTimeoutNanos();
  }

  void update(Collection<Peer> peers, long elapsedNanos, boolean recordsFlowing) {
    long maxNanos = settings.failureTimeoutNanos();
    double decay = computeDecay(elapsedNanos, HALF_LIFE);
    double changeNanos =
        (double) (view.getIndex() - viewIndex) * view.getServerCount() * NANOS_PER_DELIVERED_CHANGE;
    viewIndex = view.getIndex();

    baseTimeoutNanos =
        Math.clamp(
            (long) (recordsFlowing ? baseTimeoutNanos * decay : baseTimeoutNanos / decay),
            Math.min(settings.minFailureTimeoutNanos(), maxNanos),
            maxNanos);
    undoneDelayNanos = (long) (computeDecay(elapsedNanos, UNDONE_HALF_LIFE) * undoneDelayNanos);
    clusterDelayNanos = (long) (decay * Math.min(clusterDelayNanos + changeNanos, 2.0 * maxNanos));
    failoverDelayNanos =
        (long) (computeDecay(elapsedNanos, FAILOVER_HALF_LIFE) * failoverDelayNanos);
    shortStallDelayNanos =
        (long) (computeDecay(elapsedNanos, SHORT_STALL_HALF_LIFE) * shortStallDelayNanos);
    if (sortedPeaks.length != peers.size()) {
      sortedPeaks = new long[peers.size()];
      sortedMeans = new long[peers.size()];
    }
    int index = 0;
    for (Peer peer : peers) {
      peer.getLatency().decayPeak(decay, maxNanos);
      sortedPeaks[index] = peer.getLatency().getPeakNanos();
      sortedMeans[index++] = peer.getLatency().getMeanNanos();
    }
    Arrays.sort(sortedPeaks);
    Arrays.sort(sortedMeans);
  }

  long getTimeoutNanos(PeerLatency peer) {
    long peakNanos = getUpperQuartile(sortedPeaks, peer.getPeakNanos());
    return Math.max(
        Math.max(baseTimeoutNanos, getMeanAllowanceNanos(peer)), (long) (PEAK_FACTOR * peakNanos));
  }

  /**
   * Without a spare server, a removal costs a copy, which a delay below the timeout does not
   * justify.
   */
  long getMeanLimitNanos(PeerLatency peer) {
    return !hasSpareServer()
        ? Long.MAX_VALUE
        : getTimeoutNanos(peer) / 4 + getMeanAllowanceNanos(peer);
  }

  /** A peer that stays slow is worth a removal unless the whole cluster is busy. */
  boolean justifyRemoval(PeerLatency peer) {
    long maxNanos = settings.failureTimeoutNanos();
    long timeoutNanos = getTimeoutNanos(peer);
    long thresholdNanos = Math.max(timeoutNanos, getRemovalDelayNanos());
    if (thresholdNanos < maxNanos && peer.getDelayNanos() >= thresholdNanos) {
      return true;
    }
    return peer.isChronicallySlow()
        && peer.getPeakNanos() >= getRemovalCostNanos()
        && Math.max(hasSpareServer() ? timeoutNanos : thresholdNanos, 2 * clusterDelayNanos)
            < maxNanos;
  }

  /**
   * Returns how long a removal is expected to delay clients. No shorter stall is worth one. Without
   * a spare server it counts twice, since it also costs a copy.
   */
  private long getRemovalCostNanos() {
    return failoverWorkNanos * (hasSpareServer() ? 1 : 2);
  }

  /** Returns the least delay for which a single incident justifies a removal. */
  private long getRemovalDelayNanos() {
    return Math.max(
        Math.max(clusterDelayNanos, undoneDelayNanos),
        Math.max(failoverDelayNanos, getToleratedStallNanos()));
  }

  private long getToleratedStallNanos() {
    return Math.max(shortStallDelayNanos, getRemovalCostNanos());
  }

  /** A server whose clients are {@code backlogged} has no capacity for the work of another. */
  void recordLoad(int replicaCount, long subscriptionCount, boolean backlogged) {
    failoverWorkNanos =
        replicaCount * NANOS_PER_REPLICA + subscriptionCount * NANOS_PER_SUBSCRIPTION;
    if (backlogged) {
      clusterDelayNanos = 2 * settings.failureTimeoutNanos();
    }
  }

  void recordFailover(long timeoutNanos) {
    failoverDelayNanos = FAILOVER_FACTOR * timeoutNanos;
  }

  void recordUndoneVerdict() {
    int factor = hasSpareServer() ? UNDONE_FACTOR : UNDONE_FACTOR * UNDONE_FACTOR;
    undoneDelayNanos =
        Math.min(
            factor * Math.max(undoneDelayNanos, settings.minFailureTimeoutNanos() / 2),
            2 * settings.failureTimeoutNanos());
  }

  /** Records a stall that ended by itself. If it was short, a removal would have cost more. */
  void recordStall(long stallNanos) {
    long minNanos = settings.minFailureTimeoutNanos();
    // The stalls of the first seconds of load, while the JVMs compile, predict nothing.
    if (baseTimeoutNanos < 2 * minNanos
        && stallNanos < BREAK_EVEN_FACTOR * Math.max(minNanos, getToleratedStallNanos())) {
      shortStallDelayNanos =
          Math.clamp(
              (long) (PEAK_FACTOR * stallNanos),
              shortStallDelayNanos,
              settings.failureTimeoutNanos() / 2);
    }
  }

  private boolean hasSpareServer() {
    return sortedMeans.length > MAX_PEERS_WITHOUT_SPARE;
  }

  private double computeDecay(long elapsedNanos, int halfLife) {
    return Math.pow(0.5, (double) elapsedNanos / halfLife / settings.minFailureTimeoutNanos());
  }

  private long getMeanAllowanceNanos(PeerLatency peer) {
    return MEAN_FACTOR * getUpperQuartile(sortedMeans, peer.getMeanNanos());
  }

  /** Returns the upper quartile of {@code sorted} without one element that is {@code excluded}. */
  private static long getUpperQuartile(long[] sorted, long excluded) {
    int index = sorted.length - 1 - (sorted.length + 1) / 4;
    index -= excluded >= sorted[index] ? 1 : 0;
    return index < 0 ? 0 : sorted[index];
  }
}
