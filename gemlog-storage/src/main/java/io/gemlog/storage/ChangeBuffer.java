package io.gemlog.storage;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.LogChange;
import java.io.IOException;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one replica in one memtable, in commit order. Owned by the loop.
 *
 * <p>A replica numbers its changes with a wrapping 32-bit pointer. The index holds the pointer to
 * each log's last change, and each change the pointer to the log's previous one. A pointer is only
 * a hint: one that has wrapped around, or that predates a restart, leads to another log or nowhere.
 */
final class ChangeBuffer {
  /** Each change has its name hash, then its address above its pointer to the previous change. */
  private static final int CHANGE_WORDS = 2;

  private static final int MIN_CAPACITY = 4;
  private static final int TYPICAL_INDEX_UPDATE_BYTES = 22;

  /** An immutable prefix of a buffer, which a worker may read. */
  record Snapshot(byte[][] slabs, long[] words, int count, long minSequence, long maxSequence) {
    long getHash(int index) {
      return words[index * CHANGE_WORDS];
    }

    EncodedChange readChange(int index, @Nullable LogName likelyName) {
      return Memtable.readChange(slabs, getAddress(words, index), likelyName);
    }
  }

  final Memtable memtable;

  /** The replica's buffers that are in memory, oldest first. */
  private final Deque<ChangeBuffer> replicaBuffers;

  private final int firstPointer;
  private ByteWriter indexUpdates;
  private long[] words;
  private int count;
  private int logCount;
  private long minSequence = Long.MAX_VALUE;
  private long maxSequence;

  /** Creates the next buffer of a replica, and registers it with the memtable and the replica. */
  static ChangeBuffer create(Memtable memtable, long replicaId, Deque<ChangeBuffer> buffers) {
    ChangeBuffer buffer = new ChangeBuffer(memtable, buffers);
    memtable.addBuffer(replicaId, buffer);
    buffers.addLast(buffer);
    return buffer;
  }

  private ChangeBuffer(Memtable memtable, Deque<ChangeBuffer> replicaBuffers) {
    this.memtable = memtable;
    this.replicaBuffers = replicaBuffers;
    ChangeBuffer previous = replicaBuffers.peekLast();
    firstPointer = previous == null ? 1 : previous.getNextPointer();
    // Arrays that grow by doubling would survive young collections, only to be replaced.
    int expectedCount = MIN_CAPACITY + (previous == null ? 0 : previous.count + previous.count / 8);
    words = new long[expectedCount * CHANGE_WORDS];
    indexUpdates = new ByteWriter(expectedCount * TYPICAL_INDEX_UPDATE_BYTES);
  }

  int getNextPointer() {
    return firstPointer + count;
  }

  void addChange(long sequence, LogChange change, int previousPointer) {
    if (count * CHANGE_WORDS == words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
    }
    long address = memtable.addChange(sequence, change);
    words[count * CHANGE_WORDS] = change.name().getHash();
    words[count * CHANGE_WORDS + 1] =
        address << Integer.SIZE | Integer.toUnsignedLong(previousPointer);
    count++;
    minSequence = Math.min(minSequence, sequence);
    maxSequence = Math.max(maxSequence, sequence);
  }

  /** Records the new contents of an index slot for the next checkpoint. */
  void addIndexUpdate(LogIndex index, int slot, boolean propertiesChanged) {
    int start = indexUpdates.getSize();
    index.writeUpdate(slot, propertiesChanged, indexUpdates);
    memtable.addOverhead(indexUpdates.getSize() - start);
    logCount = index.getLogCount();
  }

  /** Runs on a worker, after the memtable is frozen. */
  void writeIndexUpdates(long replicaId, IndexFile.Builder builder) throws IOException {
    if (indexUpdates.getSize() > 0) {
      builder.addSection(
          replicaId,
          logCount,
          writer -> writer.writeRawBytes(indexUpdates.getArray(), 0, indexUpdates.getSize()));
    }
  }

  void discardIndexUpdates() {
    indexUpdates = new ByteWriter(0);
  }

  void evict() {
    replicaBuffers.remove(this);
  }

  boolean containsPointer(int pointer) {
    return Integer.compareUnsigned(pointer - firstPointer, count) < 0;
  }

  EncodedChange readChange(int pointer, LogName likelyName) {
    return Memtable.readChange(
        memtable.getSlabs(), getAddress(words, pointer - firstPointer), likelyName);
  }

  int getPreviousPointer(int pointer) {
    return (int) words[(pointer - firstPointer) * CHANGE_WORDS + 1];
  }

  Snapshot takeSnapshot() {
    return new Snapshot(memtable.getSlabs(), words, count, minSequence, maxSequence);
  }

  private static int getAddress(long[] words, int index) {
    return (int) (words[index * CHANGE_WORDS + 1] >>> Integer.SIZE);
  }
}
