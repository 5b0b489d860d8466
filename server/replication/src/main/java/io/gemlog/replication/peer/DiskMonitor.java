package io.gemlog.replication.peer;

import io.gemlog.protocol.cluster.DiskSpace;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.storage.Storage;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Quarantines this server while its disk is much slower than those of its peers, keeps failing
 * reads, or is full while they have room for its replicas. Heartbeats announce the quarantine, and
 * the other members then remove the server from all of its shards.
 *
 * <p>The server judges itself because it sees the disk directly. A peer that timed acknowledgments
 * could not tell a slow disk from a lost packet or from its own overload.
 */
final class DiskMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);

  /** A sync that has taken this long is a stall, which peers should hear of at once. */
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A disk is slow if its syncs take this long beyond {@link #SLOW_FACTOR} times its peers'. */
  private static final long SLOW_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private static final int SLOW_FACTOR = 3;
  private static final long SLOW_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** After a start, the reports of peers that are full too arrive within this time. */
  private static final long FULL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Storage storage;
  private final ReplicationSettings settings;
  private final ReadmissionBackoff backoff;
  private long stalledAloneNanos;
  private long stalledWhileAnyAdvancesNanos;
  private long slowNanos;
  private long fullAloneNanos;
  private long nextProbeNanos;
  private boolean probing;
  private boolean quarantined;

  DiskMonitor(Storage storage, ReplicationSettings settings) {
    this.storage = storage;
    this.settings = settings;
    this.backoff =
        new ReadmissionBackoff(settings.quarantineNanos(), 2 * settings.quarantineNanos());
  }

  boolean isQuarantined() {
    return quarantined;
  }

  /** Returns whether this server's disk needs a comparison with those of its peers. */
  boolean isInDoubt() {
    long delayNanos = Math.max(storage.getStallNanos(), storage.getSyncLatencyNanos());
    return quarantined || 2 * delayNanos >= settings.slowPeerDelayNanos() || fullAloneNanos > 0;
  }

  boolean isStalled() {
    return storage.getStallNanos() >= STALL_NANOS;
  }

  /** {@code elapsedNanos} is the time since the last tick, less any pause of this process. */
  void onTick(long nowNanos, long elapsedNanos, Peers allPeers) {
    Collection<Peer> peers = allPeers.getRepresentatives();
    int responsiveCount = 0;
    int stalledCount = 0;
    int comparableCount = 0;
    int ampleCount = 0;
    int notFullCount = 0;
    boolean anyPeerAdvances = false;
    boolean anyDiskSlow = storage.getSyncLatencyNanos() >= SLOW_MARGIN_NANOS;
    for (Peer peer : peers) {
      PeerHealth health = peer.getHealth();
      if (health.getSilenceNanos(nowNanos) < settings.failureTimeoutNanos()) {
        responsiveCount++;
        notFullCount += health.getSpace(nowNanos).isFull() ? 0 : 1;
        ampleCount +=
            health.getSpace(nowNanos) == DiskSpace.AMPLE && !allPeers.isDraining(peer) ? 1 : 0;
        stalledCount += health.getStallNanos() >= STALL_NANOS ? 1 : 0;
        anyPeerAdvances |=
            health.getStallNanos() < settings.stallTimeoutNanos() && !health.isQuarantined();
        long slowThresholdNanos = SLOW_MARGIN_NANOS + SLOW_FACTOR * health.getSyncNanos();
        comparableCount += storage.getSyncLatencyNanos() < slowThresholdNanos ? 1 : 0;
        anyDiskSlow |= health.getSyncNanos() >= SLOW_MARGIN_NANOS;
      }
    }
    boolean mostPeersAdvance = 2 * stalledCount < responsiveCount;
    stalledAloneNanos =
        mostPeersAdvance ? Math.min(stalledAloneNanos + elapsedNanos, storage.getStallNanos()) : 0;
    stalledWhileAnyAdvancesNanos =
        anyPeerAdvances
            ? Math.min(stalledWhileAnyAdvancesNanos + elapsedNanos, storage.getStallNanos())
            : 0;
    boolean isSlow = 2 * comparableCount < responsiveCount && !isNeededAsCopy(peers);
    slowNanos = isSlow ? slowNanos + elapsedNanos : 0;
    fullAloneNanos =
        shouldLeaveForSpace(ampleCount, notFullCount, responsiveCount)
            ? fullAloneNanos + elapsedNanos
            : 0;
    updateQuarantine(nowNanos, peers);
    if (quarantined || anyDiskSlow || stalledCount > 0) {
      probeDisk(nowNanos);
    }
  }

  /**
   * A full server leaves only if three peers can take its replicas. Otherwise it stays to receive
   * the deletes that free its space, unless it has too little room even to process them.
   */
  private boolean shouldLeaveForSpace(int ampleCount, int notFullCount, int peerCount) {
    return switch (storage.getDiskSpace()) {
      case AMPLE, LOW -> false;
      case FULL -> ampleCount >= 3 && 2 * ampleCount > peerCount;
      case EXHAUSTED -> 2 * notFullCount > peerCount;
    };
  }

  private void updateQuarantine(long nowNanos, Collection<Peer> peers) {
    if (stalledAloneNanos >= settings.stallTimeoutNanos()
        || stalledWhileAnyAdvancesNanos >= settings.soleStallTimeoutNanos()
        || slowNanos >= SLOW_TIMEOUT_NANOS
        || storage.hasFailingReads()
        || fullAloneNanos >= FULL_TIMEOUT_NANOS) {
      if (!quarantined) {
        LOGGER.warn(
            "Quarantined for a slow, full or failing disk: space={}, stallMillis={}, syncLatencyMillis={},"
                + " failingReads={}",
            storage.getDiskSpace(),
            TimeUnit.NANOSECONDS.toMillis(storage.getStallNanos()),
            TimeUnit.NANOSECONDS.toMillis(storage.getSyncLatencyNanos()),
            storage.hasFailingReads());
      }
      quarantined = true;
      backoff.recordFailing(nowNanos);
    } else if (quarantined && backoff.isAdmitted(nowNanos)) {
      LOGGER.info("Quarantine ended after sustained healthy probe writes");
      quarantined = false;
    } else if (quarantined && !isStalled() && slowNanos == 0 && isNeededAsCopy(peers)) {
      LOGGER.info("Quarantine ended early, since too few other servers are available");
      quarantined = false;
    }
  }

  /**
   * Returns whether other faults have left too few servers for all copies. In a cluster of three
   * without another fault, a disk that keeps stalling stays out.
   */
  private static boolean isNeededAsCopy(Collection<Peer> peers) {
    long availableCount =
        peers.stream().filter(peer -> !peer.getStatus().isAtLeast(PeerStatus.SUSPECTED)).count();
    return availableCount < Math.min(ShardConfiguration.REPLICATION_FACTOR, peers.size());
  }

  /** An idle disk has no latency to compare, so it is synced whenever any disk is in doubt. */
  private void probeDisk(long nowNanos) {
    if (!probing && nowNanos >= nextProbeNanos && storage.getDiskSpace() != DiskSpace.EXHAUSTED) {
      probing = true;
      nextProbeNanos = nowNanos + ReplicationSettings.TICK_NANOS;
      storage.sync(() -> probing = false);
    }
  }
}
