package io.gemlog.storage.state;

import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Applies the committed records of all shards in batches, so that their cache misses overlap. A
 * batch ends when it is full, with the loop iteration, or when anything needs the applied state.
 * Owned by the loop.
 */
public final class ApplyQueue {
  private static final int BATCH_SIZE = Prefetcher.MAX_LOG_COUNT;

  private final Prefetcher prefetcher = new Prefetcher();

  // New for each batch, as in the prefetcher.
  private List<ShardState> states = new ArrayList<>();
  private List<ShardRecord> records = new ArrayList<>();

  private final DeferredTask endTask;

  /** {@code onApplied} runs at the end of each loop iteration that has committed a record. */
  public ApplyQueue(EventLoop loop, Runnable onApplied) {
    endTask =
        new DeferredTask(
            loop,
            () -> {
              applyRecords();
              onApplied.run();
            });
  }

  public void addRecord(ShardState state, ShardRecord record) {
    states.add(state);
    records.add(record);
    endTask.request();
    if (records.size() == BATCH_SIZE) {
      applyRecords();
    }
  }

  public void applyRecords() {
    if (records.isEmpty()) {
      return;
    }
    prefetcher.prefetchCommits(states, records);
    for (int index = 0; index < records.size(); index++) {
      states.get(index).applyRecord(records.get(index));
    }
    states = new ArrayList<>(states.size());
    records = new ArrayList<>(records.size());
  }
}
