package io.gemlog.storage;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.runtime.MemoryShare;
import io.gemlog.runtime.Setting;
import io.gemlog.storage.memtable.Memtables;
import java.util.List;
import java.util.function.Function;

/** The settings of {@link DiskStorage}. Each may change between restarts. */
public final class StorageSettings {
  public static final Setting<Long> WAL_SEGMENT_SIZE =
      declareSize("wal-segment-size", "16MiB", "Size to which write-ahead log segments grow.");
  public static final Setting<Long> MEMTABLE_SIZE =
      declareSize(
              "memtable-size", Setting.AUTOMATIC, "Committed changes that are flushed as one run.")
          .withAutomaticValue(MemoryShare.MEMTABLE.toSize(256 << 20));
  public static final Setting<Long> MAX_UNFLUSHED_BYTES =
      Setting.ofPositiveBytes(
              "max-unflushed-bytes",
              Setting.AUTOMATIC,
              "Uncommitted records and unflushed changes of all replicas. Beyond it, writes wait.")
          .withAutomaticValue(
              settings ->
                  Math.max(
                          MemoryShare.WRITES.getBytes(settings),
                          Memtables.MIN_MEMTABLES_PER_LIMIT * settings.get(MEMTABLE_SIZE))
                      + "B");
  public static final Setting<Long> TAIL_CACHE_SIZE =
      Setting.ofBytes(
              "tail-cache-size",
              Setting.AUTOMATIC,
              "Flushed changes kept in memory for tail reads.")
          .withAutomaticValue(MemoryShare.TAIL_CACHE.toSize());
  public static final Setting<Long> READ_CACHE_SIZE =
      Setting.ofBytes(
              "read-cache-size",
              Setting.AUTOMATIC,
              "Results of small reads from runs that are kept in memory.")
          .withAutomaticValue(MemoryShare.READ_CACHE.toSize());
  public static final Setting<Long> READ_AHEAD_SIZE =
      declareSize(
              "read-ahead-size",
              Setting.AUTOMATIC,
              "Entries read ahead of each of up to 8 long reads.")
          .withAutomaticValue(MemoryShare.READ_AHEAD.toSize(4 << 20));
  public static final Setting<Long> LOG_INDEX_SIZE =
      Setting.ofPositiveBytes(
              "log-index-size",
              Setting.AUTOMATIC,
              "Memory for log replicas, at 64 bytes each, beyond which no log is created.")
          .withAutomaticValue(MemoryShare.LOG_INDEX.toSize());
  public static final Setting<Long> DELETED_NAMES_SIZE =
      Setting.ofBytes(
              "deleted-names-size",
              Setting.AUTOMATIC,
              "The part of log-index-size above which the names of deleted logs move to the disk.")
          .withAutomaticValue(settings -> settings.get(LOG_INDEX_SIZE) / 8 + "B");
  public static final Setting<Long> PROPERTY_CACHE_SIZE =
      Setting.ofBytes(
              "property-cache-size",
              Setting.AUTOMATIC,
              "Properties and producers of active logs that are kept in memory.")
          .withAutomaticValue(MemoryShare.PROPERTY_CACHE.toSize());
  public static final Setting<Long> BLOCK_SIZE =
      declareSize("block-size", "16KiB", "Unit in which runs are read and checksummed.");
  public static final Setting<Integer> COMPACTION_FAN_IN =
      Setting.ofCount("compaction-fan-in", "16", "Runs of one level that are merged at once.");
  public static final Setting<Long> MAX_RUN_SIZE =
      Setting.ofPositiveBytes("max-run-size", "8GiB", "Largest run that a merge may write.");
  public static final Setting<Long> RECLAIM_INTERVAL =
      Setting.ofPositiveNanos(
          "reclaim-interval", "30s", "Time between searches for trimmed and deleted data.");
  public static final Setting<Long> SCRUB_INTERVAL =
      Setting.ofPositiveNanos("scrub-interval", "1h", "Pause between passes that verify all runs.");
  public static final Setting<Long> SCRUB_RATE =
      declareSize("scrub-rate", "8MiB", "Bytes that a scrub pass reads per second.");
  public static final Setting<Long> DISK_RESERVE =
      Setting.ofBytes(
          "disk-reserve",
          "256MiB",
          "Free space that appends may not use, besides the size of the largest run.");
  public static final Setting<Long> ERASURE_TIME =
      Setting.ofPositiveNanos(
          "erasure-time",
          "24h",
          "Time within which trimmed and deleted entries leave the server's files.");
  public static final Setting<Integer> READ_THREADS =
      Setting.ofCount("read-threads", "4", "Threads that read runs for queries.");

  public static final List<Setting<?>> ALL =
      List.of(
          WAL_SEGMENT_SIZE,
          MEMTABLE_SIZE,
          TAIL_CACHE_SIZE,
          READ_CACHE_SIZE,
          READ_AHEAD_SIZE,
          LOG_INDEX_SIZE,
          DELETED_NAMES_SIZE,
          PROPERTY_CACHE_SIZE,
          BLOCK_SIZE,
          COMPACTION_FAN_IN,
          MAX_RUN_SIZE,
          RECLAIM_INTERVAL,
          SCRUB_INTERVAL,
          SCRUB_RATE,
          DISK_RESERVE,
          ERASURE_TIME,
          READ_THREADS);

  private static final long MAX_SIZE_BYTES = 512L << 20;

  private StorageSettings() {}

  private static Setting<Long> declareSize(String name, String defaultValue, String description) {
    Function<String, Long> parser = Setting.ofBytes(name, defaultValue, description).parser();
    return new Setting<>(
        name,
        defaultValue,
        description,
        text -> {
          long bytes = parser.apply(text);
          checkArgument(bytes > 0 && bytes <= MAX_SIZE_BYTES, "expected 1B to 512MiB");
          return bytes;
        });
  }
}
