package io.gemlog.verification.cluster;

import io.gemlog.controller.ControllerSettings;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.Choices;
import java.time.Duration;
import java.util.List;

/**
 * The shape and settings of one seed's cluster. Sizes are tiny and intervals short, so that a
 * minute of light traffic reaches flushes, merges, paged transfers, overload and session expiry.
 */
public record Topology(
    int serverCount,
    int controllerCount,
    int shardCount,
    Delay networkDelay,
    Delay diskLatency,
    int socketBufferBytes,
    Settings serverSettings,
    Settings controllerSettings) {

  /** The time within which every topology scrubs its disks and repairs what it finds. */
  public static final Duration SCRUB_TIME = Duration.ofSeconds(15);

  public static Topology draw(Choices choices) {
    return new Topology(
        choices.drawElement(List.of(3, 3, 4, 4, 5, 6)),
        choices.drawElement(List.of(1, 3, 3, 3, 3, 5)),
        choices.drawLogUniform(1, 12),
        Delay.ofMicros(20, choices.drawLogUniform(100, 20_000)),
        Delay.ofMicros(50, choices.drawLogUniform(200, 30_000)),
        choices.drawLogUniform(1 << 10, 1 << 20),
        limitUnflushedBytes(drawReplicationSettings(choices, drawStorageSettings(choices)))
            .with(NodeSettings.PARTITIONS, choices.drawElement(List.of(1, 1, 1, 1, 2, 3))),
        drawControllerSettings(choices));
  }

  /** A low limit makes followers discard records and pages. */
  private static Settings limitUnflushedBytes(Settings settings) {
    return settings.with(
        StorageSettings.MAX_UNFLUSHED_BYTES,
        2 * settings.get(ReplicationSettings.MAX_PENDING_BYTES) + "B");
  }

  private static Settings drawStorageSettings(Choices choices) {
    return Settings.DEFAULTS
        .with(StorageSettings.WAL_SEGMENT_SIZE, drawBytes(choices, 4 << 10, 128 << 10))
        .with(StorageSettings.MEMTABLE_SIZE, drawBytes(choices, 2 << 10, 256 << 10))
        .with(StorageSettings.TAIL_CACHE_SIZE, drawBytes(choices, 64, 64 << 10))
        .with(StorageSettings.READ_CACHE_SIZE, drawBytes(choices, 1 << 10, 64 << 10))
        .with(StorageSettings.READ_AHEAD_SIZE, "4KiB")
        .with(StorageSettings.PROPERTY_CACHE_SIZE, "0B")
        .with(StorageSettings.DELETED_NAMES_SIZE, drawBytes(choices, 1, 4 << 10))
        .with(StorageSettings.BLOCK_SIZE, drawBytes(choices, 128, 16 << 10))
        .with(StorageSettings.COMPACTION_FAN_IN, choices.drawInt(2, 6))
        .with(StorageSettings.MAX_RUN_SIZE, drawBytes(choices, 32 << 10, 16 << 20))
        .with(StorageSettings.RECLAIM_INTERVAL, drawMillis(choices, 500, 30_000))
        .with(StorageSettings.SCRUB_INTERVAL, drawMillis(choices, 2_000, 6_000))
        .with(StorageSettings.DISK_RESERVE, drawBytes(choices, 1, 16 << 10))
        .with(StorageSettings.READ_THREADS, choices.drawInt(1, 4));
  }

  private static Settings drawReplicationSettings(Choices choices, Settings base) {
    String failureTimeout = drawMillis(choices, 250, 800);
    String slowPeerLimit = choices.drawLogUniform(500, 25_000) + "us";
    return base.with(ReplicationSettings.FAILURE_TIMEOUT, failureTimeout)
        .with(ReplicationSettings.MIN_SUSPENSION_TIMEOUT, drawMillis(choices, 1, 20))
        .with(ReplicationSettings.DRILL_RATE, choices.drawElement(List.of(5, 1000, 1000)))
        .with(ReplicationSettings.SLOW_PEER_DELAY, slowPeerLimit)
        .with(ReplicationSettings.SLOW_PEER_TIMEOUT, slowPeerLimit)
        .with(ReplicationSettings.SOLE_FAILURE_TIMEOUT, drawMillis(choices, 800, 2_000))
        .with(ReplicationSettings.SOLE_STALL_TIMEOUT, drawMillis(choices, 1_500, 5_000))
        .with(ReplicationSettings.QUARANTINE_TIME, drawMillis(choices, 300, 5_000))
        .with(ReplicationSettings.HANDOFF_DELAY, drawMillis(choices, 50, 3_000))
        .with(ReplicationSettings.DEDUPLICATION_HORIZON, drawMillis(choices, 2_000, 120_000))
        .with(ReplicationSettings.MIN_REPLICAS, choices.drawElement(List.of(1, 1, 1, 1, 2, 3)))
        .with(ReplicationSettings.MAX_PENDING_BYTES, drawBytes(choices, 32 << 10, 64 << 20))
        .with(ReplicationSettings.WRITE_WINDOW, drawBytes(choices, 256, 2 << 20))
        .with(ReplicationSettings.TRANSFER_RATE, drawBytes(choices, 256 << 10, 160 << 20))
        .with(ReplicationSettings.TRANSFER_PAGE_SIZE, drawBytes(choices, 256, 128 << 10));
  }

  private static Settings drawControllerSettings(Choices choices) {
    return Settings.DEFAULTS
        .with(ControllerSettings.REPAIR_DELAY, drawMillis(choices, 500, 60_000))
        .with(ControllerSettings.MAX_LEARNERS, choices.drawLogUniform(1, 16));
  }

  private static String drawBytes(Choices choices, int minBytes, int maxBytes) {
    return choices.drawLogUniform(minBytes, maxBytes) + "B";
  }

  private static String drawMillis(Choices choices, int minMillis, int maxMillis) {
    return choices.drawLogUniform(minMillis, maxMillis) + "ms";
  }
}
