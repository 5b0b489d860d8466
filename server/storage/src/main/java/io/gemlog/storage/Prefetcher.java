package io.gemlog.storage;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.ShardRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Loads what a batch of commits or reads will need into the CPU cache. Each step is a short loop
 * over the batch, in which the processor overlaps the cache misses of different logs. It changes no
 * state. Owned by the loop. See journal/hot-path.md.
 */
final class Prefetcher {
  /** The largest batch of a caller. */
  private static final int MAX_LOG_COUNT = 64;

  private static final int CACHE_LINE_BYTES = 64;

  /** Covers a typical change. The processor prefetches the rest of a longer one by itself. */
  private static final int PREFETCH_BYTES = 6 * CACHE_LINE_BYTES;

  private final List<ShardLogs> shards = new ArrayList<>();
  private final List<LogName> names = new ArrayList<>();
  private final long[] fingerprintHighs = new long[MAX_LOG_COUNT];
  private final int[] fingerprintLows = new int[MAX_LOG_COUNT];
  private final int[] tailPointers = new int[MAX_LOG_COUNT];

  /** Java has no prefetch instruction. Storing this sum makes the compiler keep the loads. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  /** Loads the cache lines from {@code start}, and returns a value that the caller must store. */
  static int loadLines(byte[] array, int start) {
    int sum = 0;
    int end = Math.min(start + PREFETCH_BYTES, array.length);
    for (int offset = start; offset < end; offset += CACHE_LINE_BYTES) {
      sum += array[offset];
    }
    return sum;
  }

  /** Adds a log to the next batch of {@link #prefetchTails}, unless that is full. */
  void addLog(ShardLogs shard, LogName name) {
    if (names.size() < MAX_LOG_COUNT) {
      shards.add(shard);
      names.add(name);
    }
  }

  /** Prefetches the index slot and the last change of each added log. */
  void prefetchTails() {
    if (!names.isEmpty()) {
      prefetchSlots();
      for (int index = 0; index < names.size(); index++) {
        tailPointers[index] =
            shards
                .get(index)
                .findTailPointer(
                    new NameHasher.Fingerprint(fingerprintHighs[index], fingerprintLows[index]));
      }
      for (int index = 0; index < names.size(); index++) {
        loadedSum += shards.get(index).prefetchRow(tailPointers[index]);
      }
      for (int index = 0; index < names.size(); index++) {
        loadedSum += shards.get(index).prefetchChange(tailPointers[index]);
      }
      clearLogs();
    }
  }

  /** Prefetches each record, and its session and its index slot in the corresponding state. */
  void prefetchCommits(List<ShardState> states, List<ShardRecord> records) {
    for (int index = 0; index < records.size(); index++) {
      if (records.get(index).change() instanceof LogChange.Append append) {
        addLog(states.get(index).logs, append.name());
        loadedSum += loadLines(append.entries().encoded(), 0);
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
      loadedSum += names.get(index).getBytes().length + shards.get(index).prefetchNextRow();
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
    shards.clear();
    names.clear();
  }
}
