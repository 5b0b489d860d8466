package io.gemlog.backup;

import io.gemlog.client.IncompleteLogException;
import io.gemlog.client.LogSlice;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Counts what an operation has processed. Thread-safe. */
public final class Progress {
  private final LongAdder logCount = new LongAdder();
  private final LongAdder entryCount = new LongAdder();
  private final LongAdder dataBytes = new LongAdder();
  private final LongAdder finishedShardCount = new LongAdder();
  private final Set<String> sealedLogs = ConcurrentHashMap.newKeySet();
  private final Set<String> partNames = new ConcurrentSkipListSet<>();
  private final LongAdder missingSnapshotCount = new LongAdder();
  private volatile String missingSnapshotExample = "";
  private volatile int shardCount;

  /** Runs and counts {@code task} for each of {@code count} shards. */
  void runShards(int count, ShardTasks.Task task) throws IOException, InterruptedException {
    shardCount = count;
    ShardTasks.runAll(
        count,
        shard -> {
          task.run(shard);
          finishedShardCount.increment();
        });
  }

  /**
   * Returns a future with the result of {@code read} or, if {@code log} is sealed, what survives.
   */
  CompletableFuture<LogSlice> acceptSealed(String log, CompletableFuture<LogSlice> read) {
    return IncompleteLogException.acceptSurviving(read, _ -> sealedLogs.add(log));
  }

  boolean isSealed(String log) {
    return sealedLogs.contains(log);
  }

  /** Returns {@link LogImage#splitAtGaps}, and records the names of the additional logs. */
  Map<String, LogImage> splitLog(LogImage log, Snapshot snapshot) {
    Map<String, LogImage> parts = log.splitAtGaps(snapshot.clusterId());
    parts.keySet().stream().skip(1).forEach(partNames::add);
    return parts;
  }

  /** Returns the names of the restored logs that hold the entries after a gap in another. */
  public Set<String> getPartNames() {
    return partNames;
  }

  /** Returns the number of logs read that may have lost entries in the cluster. */
  public int getSealedLogCount() {
    return sealedLogs.size();
  }

  void addMissingSnapshot(LogName log, SnapshotInfo info) {
    missingSnapshotExample = "the %s of log=%s".formatted(info.getId(), log);
    missingSnapshotCount.increment();
  }

  /**
   * Describes the snapshots that a log lists without their bytes, or returns null if there is none.
   */
  public @Nullable String describeMissingSnapshots() {
    return missingSnapshotCount.sum() == 0
        ? null
        : "snapshotCount=%d, such as %s"
            .formatted(missingSnapshotCount.sum(), missingSnapshotExample);
  }

  /** Throws if the backup that was read lacks the bytes of a snapshot. */
  void checkSnapshotsExported(String consequence) throws IOException {
    String missing = describeMissingSnapshots();
    if (missing != null) {
      throw new IOException(
          "the backup lacks %s, which the command of release 0.2.0 did not export; %s"
              .formatted(missing, consequence));
    }
  }

  void addLog() {
    logCount.increment();
  }

  void addEntries(List<Entry> entries) {
    entryCount.add(entries.size());
    dataBytes.add(entries.stream().mapToLong(entry -> entry.data().length).sum());
  }

  @Override
  public String toString() {
    return "shards=%d/%d logs=%d entries=%d bytes=%d"
        .formatted(
            finishedShardCount.sum(),
            shardCount,
            logCount.sum(),
            entryCount.sum(),
            dataBytes.sum());
  }
}
