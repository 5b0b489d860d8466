package io.gemlog.storage.state;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.shard.Change;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Receipt;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.storage.ClientSessions;
import io.gemlog.storage.index.NameHasher;
import io.gemlog.storage.memtable.ChangeBuffer;
import io.gemlog.storage.memtable.ChangeTable;
import io.gemlog.storage.memtable.Slabs;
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
  static final int MAX_LOG_COUNT = 64;

  private static final int CACHE_LINE_BYTES = 64;
  private static final byte[] EMPTY_ROW = new byte[ChangeTable.ROW_BYTES];

  // New for each batch: G1 needs a memory fence for each reference stored in an old array.
  private List<ShardLogs> shards = new ArrayList<>();
  private List<LogName> names = new ArrayList<>();

  private final long[] fingerprintHighs = new long[MAX_LOG_COUNT];
  private final int[] fingerprintLows = new int[MAX_LOG_COUNT];
  private final int[] tailPointers = new int[MAX_LOG_COUNT];
  private final int[] offsets = new int[MAX_LOG_COUNT];
  private final long[] clientIds = new long[MAX_LOG_COUNT];

  /** Java has no prefetch instruction. Storing this sum makes the compiler keep the loads. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  /**
   * Loads the cache lines of a typical change from {@code start}, and returns a value that the
   * caller must store. The processor prefetches the rest of a longer one by itself.
   */
  public static int loadLines(byte[] array, int start) {
    // Without a loop, whose end the processor would mispredict.
    int last = array.length - 1;
    return last < 0
        ? 0
        : array[Math.min(start, last)]
            + array[Math.min(start + CACHE_LINE_BYTES, last)]
            + array[Math.min(start + 2 * CACHE_LINE_BYTES, last)]
            + array[Math.min(start + 3 * CACHE_LINE_BYTES, last)]
            + array[Math.min(start + 4 * CACHE_LINE_BYTES, last)];
  }

  /** Adds a log to the next batch of {@link #prefetchTails}, unless that is full. */
  public void addLog(ShardLogs shard, LogName name) {
    if (names.size() < MAX_LOG_COUNT) {
      shards.add(shard);
      names.add(name);
    }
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
    // The positions are computed apart from the loads, so that more of those are under way at once.
    byte[][] arrays = new byte[buffers.length][];
    for (int index = 0; index < buffers.length; index++) {
      ChangeBuffer buffer = buffers[index];
      if (buffer == null) {
        loadedSum += cache.prefetchSlot(names.get(index));
        arrays[index] = EMPTY_ROW;
        offsets[index] = 0;
      } else {
        locateAddress(arrays, index, buffer, buffer.getRowAddress(tailPointers[index]));
      }
    }
    long sum = 0;
    for (int index = 0; index < arrays.length; index++) {
      sum +=
          arrays[index][offsets[index]] + arrays[index][offsets[index] + ChangeTable.ROW_BYTES - 1];
    }
    for (int index = 0; index < buffers.length; index++) {
      ChangeBuffer buffer = buffers[index];
      if (buffer == null) {
        loadedSum += cache.prefetchResult(names.get(index));
      } else {
        locateAddress(arrays, index, buffer, buffer.getChangeAddress(tailPointers[index]));
      }
    }
    for (int index = 0; index < arrays.length; index++) {
      sum += loadLines(arrays[index], offsets[index]);
    }
    loadedSum += sum;
    clearLogs();
  }

  private void locateAddress(byte[][] arrays, int index, ChangeBuffer buffer, int address) {
    Slabs slabs = buffer.memtable.getSlabs();
    arrays[index] = slabs.getArray(address);
    offsets[index] = slabs.getOffset(address);
  }

  private NameHasher.Fingerprint getFingerprint(int index) {
    return new NameHasher.Fingerprint(fingerprintHighs[index], fingerprintLows[index]);
  }

  /** Prefetches each record, and its session and its index slot in the corresponding state. */
  void prefetchCommits(List<ShardState> states, List<ShardRecord> records) {
    int count = records.size();
    @Nullable Change[] changes = new Change[count];
    @Nullable Receipt[] receipts = new Receipt[count];
    for (int index = 0; index < count; index++) {
      changes[index] = records.get(index).change();
      receipts[index] = records.get(index).receipt();
    }
    byte[][] payloads = new byte[count][];
    int appendCount = 0;
    for (int index = 0; index < count; index++) {
      if (changes[index] instanceof LogChange.Append append) {
        addLog(states.get(index).logs, append.name());
        payloads[appendCount++] = append.entries().encoded();
      }
    }
    ClientSessions[] sessions = new ClientSessions[count];
    int receiptCount = 0;
    for (int index = 0; index < count; index++) {
      Receipt receipt = receipts[index];
      if (receipt != null) {
        sessions[receiptCount] = states.get(index).getSessions();
        clientIds[receiptCount++] = receipt.clientId();
      }
    }
    loadedSum += ClientSessions.prefetchSessions(sessions, clientIds, receiptCount);
    for (int index = 0; index < appendCount; index++) {
      loadedSum += loadLines(payloads[index], 0);
    }
    for (int index = 0; index < appendCount; index++) {
      loadedSum += shards.get(index).prefetchNextRow();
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
