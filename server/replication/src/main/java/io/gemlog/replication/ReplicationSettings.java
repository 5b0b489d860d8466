package io.gemlog.replication;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.Limits;
import io.gemlog.runtime.MemoryShare;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Setting;
import io.gemlog.runtime.Settings;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The settings of replication and failure detection, parsed once. */
public record ReplicationSettings(
    long slowPeerDelayNanos,
    long slowPeerTimeoutNanos,
    long minSuspensionTimeoutNanos,
    int drillRate,
    long maxHeartbeatIntervalNanos,
    long failureTimeoutNanos,
    long soleFailureTimeoutNanos,
    long stallTimeoutNanos,
    long soleStallTimeoutNanos,
    long quarantineNanos,
    long handoffDelayNanos,
    long coldRecoveryWaitNanos,
    long deduplicationHorizonMillis,
    int minReplicas,
    long maxPendingBytes,
    long transferBytesPerSecond,
    int transferPageBytes) {

  /** The interval of each replica's periodic work. No setting changes it. */
  public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  public static final int TICKS_PER_HEARTBEAT = 4;

  /** Below the silence after which a primary counts as stalled. */
  private static final long MAX_HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A page just below its size takes one more change, which can fill 3/4 of a frame. */
  private static final int MAX_TRANSFER_PAGE_BYTES = Limits.MAX_FRAME_BYTES / 8;

  public static final Setting<String> ZONE =
      Setting.ofText(
          "zone", "", "Failure domain above the host, such as a rack or an availability zone.");
  public static final Setting<String> HOST =
      Setting.ofText(
          "host", "", "Name of the machine, for placement. Empty means the host of the address.");
  public static final Setting<Long> SLOW_PEER_DELAY =
      Setting.ofPositiveNanos(
          "slow-peer-delay",
          "40ms",
          "Delay, beyond three times that of the other peers, from which a peer is overdue.");
  public static final Setting<Long> SLOW_PEER_TIMEOUT =
      Setting.ofPositiveNanos(
          "slow-peer-timeout",
          "3s",
          "Overdue time after which a peer is removed. An eighth suffices if a spare server replaces it.");
  public static final Setting<Long> MIN_SUSPENSION_TIMEOUT =
      Setting.ofPositiveNanos(
          "min-suspension-timeout",
          "15ms",
          "Least silence after which a spare server takes a member's place. Noise raises it.");
  public static final Setting<Integer> DRILL_RATE =
      Setting.ofCount(
          "drill-rate",
          "1000",
          "Writes, or reads and deliveries, per second from which a new process rehearses failovers.");
  public static final Setting<Long> HEARTBEAT_INTERVAL =
      Setting.ofPositiveNanos(
          "heartbeat-interval",
          "100ms",
          "Time between heartbeats and probes, up to 250 ms and a quarter of failure-timeout. Equal on all servers.");
  public static final Setting<Long> FAILURE_TIMEOUT =
      Setting.ofPositiveNanos(
          "failure-timeout", "400ms", "Silence after which a member is removed.");
  public static final Setting<Long> SOLE_FAILURE_TIMEOUT =
      Setting.ofPositiveNanos(
          "sole-failure-timeout",
          "1500ms",
          "The same, if one member would remain or most peers are silent. At least failure-timeout.");
  public static final Setting<Long> STALL_TIMEOUT =
      Setting.ofPositiveNanos(
          "stall-timeout",
          "300ms",
          "Time for which a disk may stall alone before its server is quarantined.");
  public static final Setting<Long> SOLE_STALL_TIMEOUT =
      Setting.ofPositiveNanos(
          "sole-stall-timeout",
          "5s",
          "Stall after which a member is removed even if one member would remain. At least stall-timeout.");
  public static final Setting<Long> QUARANTINE_TIME =
      Setting.ofPositiveNanos(
          "quarantine-time",
          "10s",
          "Time of healthy probe writes that ends a quarantine. It doubles with each relapse.");
  public static final Setting<Long> HANDOFF_DELAY =
      Setting.ofNanos(
          "handoff-delay",
          "3s",
          "Time for which a configuration must be stable before a planned change of primary.");

  public static final Setting<Long> READ_LEASE =
      Setting.ofNanos(
          "read-lease",
          "0ms",
          "Ignored. It is accepted so that configurations of earlier releases stay valid.");

  public static final Setting<Long> DEDUPLICATION_HORIZON =
      Setting.ofPositiveNanos(
          "deduplication-horizon",
          "2m",
          "Age up to which a retried write learns its original outcome.");
  private static final int MAX_MIN_REPLICAS = 3;
  public static final Setting<Integer> MIN_REPLICAS =
      Setting.ofCount(
          "min-replicas",
          "1",
          "A shard with fewer members and witnesses commits nothing, and rejects writes.");
  public static final Setting<Long> MAX_PENDING_BYTES =
      Setting.ofPositiveBytes(
              "max-pending-bytes",
              Setting.AUTOMATIC,
              "Uncommitted writes that a server accepts as primary; a quarter of it per shard.")
          .withAutomaticValue(MemoryShare.PENDING_WRITES.toSize());
  public static final Setting<Long> WRITE_WINDOW =
      Setting.ofPositiveBytes(
              "write-window",
              Setting.AUTOMATIC,
              "Uncommitted writes above which busy clients wait. Keep it above write throughput times commit latency.")
          .withAutomaticValue(MemoryShare.WRITE_WINDOW.toSize(8 << 20));

  public static final Setting<Long> TRANSFER_RATE =
      Setting.ofPositiveBytes(
          "transfer-rate",
          "512MiB",
          "Most bytes per second that a server copies and supplies together, unless writes outrun it.");
  public static final Setting<Long> TRANSFER_PAGE_SIZE =
      Setting.ofPositiveBytes(
          "transfer-page-size",
          "256KiB",
          "Size of one catch-up message, which live traffic may wait behind. Capped at 2 MiB.");

  public static final List<Setting<?>> ALL =
      List.of(
          ZONE,
          HOST,
          SLOW_PEER_DELAY,
          SLOW_PEER_TIMEOUT,
          MIN_SUSPENSION_TIMEOUT,
          DRILL_RATE,
          HEARTBEAT_INTERVAL,
          FAILURE_TIMEOUT,
          SOLE_FAILURE_TIMEOUT,
          STALL_TIMEOUT,
          SOLE_STALL_TIMEOUT,
          QUARANTINE_TIME,
          HANDOFF_DELAY,
          READ_LEASE,
          DEDUPLICATION_HORIZON,
          MIN_REPLICAS,
          MAX_PENDING_BYTES,
          WRITE_WINDOW,
          TRANSFER_RATE,
          TRANSFER_PAGE_SIZE);

  /** Throws {@link IllegalArgumentException} if one setting would make another ineffective. */
  public static void checkConsistency(Settings settings) {
    checkAtMost(settings, FAILURE_TIMEOUT, SOLE_FAILURE_TIMEOUT);
    checkAtMost(settings, STALL_TIMEOUT, SOLE_STALL_TIMEOUT);
    checkArgument(
        settings.get(MIN_REPLICAS) <= MAX_MIN_REPLICAS,
        "setting %s=%d exceeds the %d copies of a shard, so no write could commit",
        MIN_REPLICAS.name(),
        settings.get(MIN_REPLICAS),
        MAX_MIN_REPLICAS);
  }

  public static ReplicationSettings from(Settings settings) {
    checkConsistency(settings);
    return new ReplicationSettings(
        settings.get(SLOW_PEER_DELAY),
        settings.get(SLOW_PEER_TIMEOUT),
        settings.get(MIN_SUSPENSION_TIMEOUT),
        settings.get(DRILL_RATE),
        Math.min(settings.get(HEARTBEAT_INTERVAL), MAX_HEARTBEAT_INTERVAL_NANOS),
        settings.get(FAILURE_TIMEOUT),
        settings.get(SOLE_FAILURE_TIMEOUT),
        settings.get(STALL_TIMEOUT),
        settings.get(SOLE_STALL_TIMEOUT),
        settings.get(QUARANTINE_TIME),
        settings.get(HANDOFF_DELAY),
        settings.get(NodeSettings.COLD_RECOVERY_WAIT),
        TimeUnit.NANOSECONDS.toMillis(settings.get(DEDUPLICATION_HORIZON)),
        settings.get(MIN_REPLICAS),
        settings.get(MAX_PENDING_BYTES),
        Math.max(1, settings.get(TRANSFER_RATE)),
        Math.clamp(settings.get(TRANSFER_PAGE_SIZE), 1, MAX_TRANSFER_PAGE_BYTES));
  }

  private static void checkAtMost(Settings settings, Setting<Long> lower, Setting<Long> upper) {
    checkArgument(
        settings.get(lower) <= settings.get(upper),
        "setting %s=%sms exceeds %s=%sms: raise %s too",
        lower.name(),
        TimeUnit.NANOSECONDS.toMillis(settings.get(lower)),
        upper.name(),
        TimeUnit.NANOSECONDS.toMillis(settings.get(upper)),
        upper.name());
  }

  /**
   * Returns the interval of heartbeats. A long failure timeout does not extend it, because
   * heartbeats also report disk stalls, and a peer's failure timeout may be shorter.
   */
  public long getHeartbeatIntervalNanos() {
    return Math.min(failureTimeoutNanos / 4, maxHeartbeatIntervalNanos);
  }

  public long getDetectorTickNanos() {
    return getHeartbeatIntervalNanos() / TICKS_PER_HEARTBEAT;
  }
}
