package io.gemlog.storage.memtable;

import io.gemlog.protocol.HeapSize;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.runtime.NodeFailureException;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.index.IndexUpdate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The changes committed between two checkpoints. Everything that grows with them is in reusable
 * slabs, so a collection has nothing to copy. The loop appends; workers may read what was appended
 * before their task was submitted.
 */
public final class Memtable {
  private final int slabBytes;
  private final Deque<ByteWriter> freeSlabs;
  private final List<ByteWriter> reusableSlabs = new ArrayList<>();
  private final SortedMap<Long, ChangeBuffer> buffers = new TreeMap<>();
  private final MemoryAccount account;
  private long chargedBytes;
  private Slabs slabs;
  private int slabCount;
  private ByteWriter currentSlab = new ByteWriter(0);
  private int currentSlabAddress;
  private long sizeBytes;
  private long propertyBytes;
  private boolean hasReset;
  private boolean flushed;

  Memtable(int slabBytes, Deque<ByteWriter> freeSlabs, MemoryAccount account) {
    this.account = account;
    this.slabBytes = slabBytes;
    this.freeSlabs = freeSlabs;
    slabs = new Slabs(new byte[4][], Integer.SIZE - Integer.numberOfLeadingZeros(slabBytes - 1));
  }

  /**
   * Copies a change between its distance from {@code previousSequence} and its index update, and
   * returns its address.
   */
  int addChange(long sequence, long previousSequence, LogChange change, IndexUpdate update) {
    int maxBytes = change.estimateBytes() + EncodedChange.MAX_OVERHEAD_BYTES + update.getMaxBytes();
    ByteWriter slab;
    int address;
    if (maxBytes > slabBytes) {
      slab = new ByteWriter(maxBytes);
      address = addSlab(slab);
    } else {
      address = reserveBytes(maxBytes);
      slab = currentSlab;
    }
    int offset = slab.getSize();
    EncodedChange.writeChange(sequence, change, slab.writeVarLong(sequence - previousSequence));
    update.writeTo(slab);
    int addedBytes = HeapSize.roundLength(slab.getSize() - offset) + ChangeTable.ROW_BYTES;
    sizeBytes += addedBytes;
    chargeUntilFlushed(addedBytes);
    if (update.changesProperties()) {
      propertyBytes +=
          addedBytes
              - (change instanceof LogChange.Append append ? append.entries().encoded().length : 0);
    }
    hasReset |= !(change instanceof LogChange.Append);
    return address;
  }

  /** Returns the address of {@code length} bytes with arbitrary contents. */
  int allocateBytes(int length) {
    int address = reserveBytes(length);
    currentSlab.skipBytes(length);
    return address;
  }

  public void addBuffer(long replicaId, ChangeBuffer buffer) {
    buffers.put(replicaId, buffer);
  }

  /** Returns the buffers by replica id. */
  public SortedMap<Long, ChangeBuffer> getBuffers() {
    return buffers;
  }

  public Slabs getSlabs() {
    return slabs;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns about the size of the property run that its flush writes. */
  public long getPropertyBytes() {
    return propertyBytes;
  }

  public boolean hasReset() {
    return hasReset;
  }

  boolean isFlushed() {
    return flushed;
  }

  long getChargedBytes() {
    return chargedBytes;
  }

  public void chargeUntilFlushed(long bytes) {
    chargedBytes += bytes;
    account.addBytes(bytes);
  }

  void markFlushed() {
    flushed = true;
    account.addBytes(-chargedBytes);
  }

  /** Makes the buffers unreachable from their shards. */
  void evictBuffers() {
    buffers.values().forEach(ChangeBuffer::removeFromShard);
  }

  /** Returns the slabs for reuse. No worker may be reading them. */
  void recycleSlabs() {
    for (ByteWriter slab : reusableSlabs) {
      slab.truncate(0);
      freeSlabs.push(slab);
    }
  }

  /** Makes room for {@code length} bytes in the current slab, and returns their address. */
  private int reserveBytes(int length) {
    if (currentSlab.getSize() + length > currentSlab.getArray().length) {
      currentSlab = freeSlabs.isEmpty() ? new ByteWriter(slabBytes) : freeSlabs.pop();
      currentSlabAddress = addSlab(currentSlab);
      reusableSlabs.add(currentSlab);
    }
    return currentSlabAddress + currentSlab.getSize();
  }

  private int addSlab(ByteWriter slab) {
    if (slabCount == 1 << (Integer.SIZE - slabs.offsetBits())) {
      throw new NodeFailureException("memtable exceeds the limit of " + slabCount + " slabs");
    }
    if (slabCount == slabs.arrays().length) {
      slabs = new Slabs(Arrays.copyOf(slabs.arrays(), 2 * slabCount), slabs.offsetBits());
    }
    slabs.arrays()[slabCount] = slab.getArray();
    return slabCount++ << slabs.offsetBits();
  }
}
