package io.gemlog.backup;

import io.gemlog.protocol.Entry;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Counts what an operation has processed. Thread-safe. */
public final class Progress {
  private final LongAdder logCount = new LongAdder();
  private final LongAdder entryCount = new LongAdder();
  private final LongAdder dataBytes = new LongAdder();
  private final LongAdder finishedShardCount = new LongAdder();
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
