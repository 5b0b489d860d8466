package io.gemlog.storage;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.runtime.NodeFailureException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes committed between two checkpoints, encoded in reusable slabs. The loop appends;
 * workers may read what was appended before their task was submitted.
 */
final class Memtable {
  static final int OFFSET_BITS = 18;
  static final int MAX_SLAB_BYTES = 1 << OFFSET_BITS;
  private static final int MAX_SLAB_COUNT = 1 << (Integer.SIZE - OFFSET_BITS);

  private final int slabBytes;
  private final Deque<ByteWriter> freeSlabs;
  private final List<ByteWriter> reusableSlabs = new ArrayList<>();
  private final SortedMap<Long, ChangeBuffer> buffers = new TreeMap<>();
  private byte[][] slabs = new byte[4][];
  private int slabCount;
  private @Nullable ByteWriter currentSlab;
  private int currentSlabIndex;
  private long sizeBytes;
  private boolean hasReset;
  private boolean flushed;

  Memtable(int slabBytes, Deque<ByteWriter> freeSlabs) {
    this.slabBytes = slabBytes;
    this.freeSlabs = freeSlabs;
  }

  static EncodedChange readChange(byte[][] slabs, int address, @Nullable LogName likelyName) {
    return EncodedChange.readAt(
        slabs[address >>> OFFSET_BITS], address & (MAX_SLAB_BYTES - 1), likelyName);
  }

  /** Copies a change and returns its address. */
  int addChange(long sequence, LogChange change) {
    int maxBytes = change.estimateBytes() + EncodedChange.MAX_OVERHEAD_BYTES;
    ByteWriter slab = currentSlab;
    int slabIndex = currentSlabIndex;
    if (maxBytes > slabBytes) {
      slab = new ByteWriter(maxBytes);
      slabIndex = addSlab(slab);
    } else if (slab == null || slab.getSize() + maxBytes > slabBytes) {
      slab = currentSlab = freeSlabs.isEmpty() ? new ByteWriter(slabBytes) : freeSlabs.pop();
      slabIndex = currentSlabIndex = addSlab(slab);
      reusableSlabs.add(slab);
    }
    int offset = slab.getSize();
    EncodedChange.writeChange(sequence, change, slab);
    sizeBytes += slab.getSize() - offset;
    hasReset |= change instanceof LogChange.Reset;
    return slabIndex << OFFSET_BITS | offset;
  }

  /** Counts memory that a buffer holds outside the slabs. */
  void addOverhead(int bytes) {
    sizeBytes += bytes;
  }

  void addBuffer(long replicaId, ChangeBuffer buffer) {
    buffers.put(replicaId, buffer);
  }

  /** Returns the buffers by replica id. */
  SortedMap<Long, ChangeBuffer> getBuffers() {
    return buffers;
  }

  byte[][] getSlabs() {
    return slabs;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  boolean hasReset() {
    return hasReset;
  }

  boolean isFlushed() {
    return flushed;
  }

  void markFlushed() {
    flushed = true;
    buffers.values().forEach(ChangeBuffer::discardIndexUpdates);
  }

  /** Makes the buffers unreachable from their shards. */
  void evictBuffers() {
    buffers.values().forEach(ChangeBuffer::evict);
  }

  /** Returns the slabs for reuse. No worker may be reading them. */
  void recycleSlabs() {
    for (ByteWriter slab : reusableSlabs) {
      slab.truncate(0);
      freeSlabs.push(slab);
    }
  }

  private int addSlab(ByteWriter slab) {
    if (slabCount == MAX_SLAB_COUNT) {
      throw new NodeFailureException("memtable exceeds the limit of " + slabCount + " slabs");
    }
    if (slabCount == slabs.length) {
      slabs = Arrays.copyOf(slabs, 2 * slabCount);
    }
    slabs[slabCount] = slab.getArray();
    return slabCount++;
  }
}
