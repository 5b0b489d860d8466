package io.gemlog.storage.state;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.storage.index.NameHasher;
import io.gemlog.storage.memtable.ChangeBuffer;
import io.gemlog.storage.read.ReadCache;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads what a batch of commits or reads will need into the CPU cache. Each step is a short loop
 * over the batch, in which the processor overlaps the cache misses of different logs. It changes no
 * state. Owned by the loop. See journal/hot-path.md.
 */
public final class Prefetcher {
  /** About 12 cache lines of each log must stay in the core's own cache until they are used. */
  private static final int MAX_LOG_COUNT = 256;

  private static final int CACHE_LINE_BYTES = 64;

  /** Covers a typical change. The processor prefetches the rest of a longer one by itself. */
  private static final int PREFETCH_BYTES = 6 * CACHE_LINE_BYTES;

  // New for each batch: G1 needs a memory fence for each reference stored in an old array.
  private List<ShardLogs> shards = new ArrayList<>();
  private List<LogName> names = new ArrayList<>();

  private final long[] fingerprintHighs = new long[MAX_LOG_COUNT];
  private final int[] fingerprintLows = new int[MAX_LOG_COUNT];
  private final int[] tailPointers = new int[MAX_LOG_COUNT];

  /** Java has no prefetch instruction. Storing this sum makes the compiler keep the loads. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  /** Loads the cache lines from {@code start}, and returns a value that the caller must store. */
  public static int loadLines(byte[] array, int start) {
    int sum = 0;
    int end = Math.min(start + PREFETCH_BYTES, array.length);
    for (int offset = start; offset < end; offset += CACHE_LINE_BYTES) {
      sum += array[offset];
    }
    return sum;
  }

  /** Adds a log to the next batch of {@link #prefetchTails}, or returns false if that is full. */
  public boolean tryAddLog(ShardLogs shard, LogName name) {
    if (names.size() == MAX_LOG_COUNT) {
      return false;
    }
    shards.add(shard);
    names.add(name);
    return true;
  }

  /**
   * Prefetches the index slot of each added log, and its last change or else its result in {@code
   * cache}.
   */
  public void prefetchTails(ReadCache cache) {
    if (names.isEmpty()) {
      return;
    }
    prefetchSlots();
    @Nullable ChangeBuffer[] buffers = new ChangeBuffer[names.size()];
    for (int index = 0; index < buffers.length; index++) {
      ShardLogs shard = shards.get(index);
      tailPointers[index] = shard.findTailPointer(getFingerprint(index));
      buffers[index] = shard.findBuffer(tailPointers[index]);
    }
    for (int index = 0; index < buffers.length; index++) {
      ChangeBuffer buffer = buffers[index];
      loadedSum +=
          buffer == null
              ? cache.prefetchSlot(names.get(index))
              : buffer.getPreviousPointer(tailPointers[index]);
    }
    for (int index = 0; index < buffers.length; index++) {
      ChangeBuffer buffer = buffers[index];
      loadedSum +=
          buffer == null
              ? cache.prefetchResult(names.get(index))
              : buffer.prefetchChange(tailPointers[index]);
    }
    clearLogs();
  }

  private NameHasher.Fingerprint getFingerprint(int index) {
    return new NameHasher.Fingerprint(fingerprintHighs[index], fingerprintLows[index]);
  }

  /** Prefetches each record, and its session and its index slot in the corresponding state. */
  void prefetchCommits(List<ShardState> states, List<ShardRecord> records) {
    for (int index = 0; index < records.size(); index++) {
      if (records.get(index).change() instanceof LogChange.Append append) {
        ShardLogs shard = states.get(index).logs;
        tryAddLog(shard, append.name());
        loadedSum += loadLines(append.entries().encoded(), 0) + shard.prefetchNextRow();
      }
    }
    for (int index = 0; index < records.size(); index++) {
      Receipt receipt = records.get(index).receipt();
      if (receipt != null) {
        loadedSum += states.get(index).getSessions().getLastRequestId(receipt.clientId());
      }
    }
    prefetchSlots();
    clearLogs();
  }

  private void prefetchSlots() {
    for (int index = 0; index < names.size(); index++) {
      loadedSum += names.get(index).getBytes().length;
    }
    for (int index = 0; index < names.size(); index++) {
      NameHasher.Fingerprint fingerprint = shards.get(index).computeFingerprint(names.get(index));
      fingerprintHighs[index] = fingerprint.high();
      fingerprintLows[index] = fingerprint.low();
    }
    for (int index = 0; index < names.size(); index++) {
      loadedSum += shards.get(index).prefetchSlot(fingerprintHighs[index]);
    }
  }

  private void clearLogs() {
    shards = new ArrayList<>(shards.size());
    names = new ArrayList<>(names.size());
  }
}
