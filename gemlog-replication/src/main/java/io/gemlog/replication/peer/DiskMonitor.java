package io.gemlog.replication.peer;

import io.gemlog.replication.ReplicationSettings;
import io.gemlog.storage.Storage;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Quarantines this server while its disk is much slower than those of its peers. Heartbeats
 * announce the quarantine, and the other members then remove the server from all of its shards.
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

  private final Storage storage;
  private final ReplicationSettings settings;
  private final ReadmissionBackoff backoff;
  private long stalledAloneNanos;
  private long slowNanos;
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

  boolean isStalled() {
    return storage.getStallNanos() >= STALL_NANOS;
  }

  /** {@code elapsedNanos} is the time since the last tick, less any pause of this process. */
  void onTick(long nowNanos, long elapsedNanos, Collection<Peer> peers) {
    int responsiveCount = 0;
    int stalledCount = 0;
    int comparableCount = 0;
    boolean anyDiskSlow = storage.getSyncLatencyNanos() >= SLOW_MARGIN_NANOS;
    for (Peer peer : peers) {
      PeerHealth health = peer.getHealth();
      if (health.getSilenceNanos(nowNanos) < settings.failureTimeoutNanos()) {
        responsiveCount++;
        stalledCount += health.getStallNanos() >= STALL_NANOS ? 1 : 0;
        long slowThresholdNanos = SLOW_MARGIN_NANOS + SLOW_FACTOR * health.getSyncNanos();
        comparableCount += storage.getSyncLatencyNanos() < slowThresholdNanos ? 1 : 0;
        anyDiskSlow |= health.getSyncNanos() >= SLOW_MARGIN_NANOS;
      }
    }
    boolean mostPeersAdvance = 2 * stalledCount < responsiveCount;
    stalledAloneNanos =
        mostPeersAdvance ? Math.min(stalledAloneNanos + elapsedNanos, storage.getStallNanos()) : 0;
    slowNanos = 2 * comparableCount < responsiveCount ? slowNanos + elapsedNanos : 0;
    updateQuarantine(nowNanos);
    if (quarantined || anyDiskSlow || stalledCount > 0) {
      probeDisk(nowNanos);
    }
  }

  private void updateQuarantine(long nowNanos) {
    if (stalledAloneNanos >= settings.stallTimeoutNanos() || slowNanos >= SLOW_TIMEOUT_NANOS) {
      if (!quarantined) {
        LOGGER.warn(
            "Quarantined for a slow disk: stallMillis={}, syncLatencyMillis={}",
            TimeUnit.NANOSECONDS.toMillis(storage.getStallNanos()),
            TimeUnit.NANOSECONDS.toMillis(storage.getSyncLatencyNanos()));
      }
      quarantined = true;
      backoff.recordFailing(nowNanos);
    } else if (quarantined && backoff.isAdmitted(nowNanos)) {
      LOGGER.info("Quarantine ended after sustained healthy probe writes");
      quarantined = false;
    }
  }

  /** An idle disk has no latency to compare, so it is synced whenever any disk is in doubt. */
  private void probeDisk(long nowNanos) {
    if (!probing && nowNanos >= nextProbeNanos) {
      probing = true;
      nextProbeNanos = nowNanos + settings.getHeartbeatIntervalNanos();
      storage.sync(() -> probing = false);
    }
  }
}
