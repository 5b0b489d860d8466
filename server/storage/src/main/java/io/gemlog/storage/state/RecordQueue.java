package io.gemlog.storage.state;

import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.runtime.MemoryAccount;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A ring buffer of records with access by index, which {@link ArrayDeque} lacks. It charges them to
 * an account.
 */
final class RecordQueue {
  private final MemoryAccount account;
  private @Nullable ShardRecord[] records = new ShardRecord[8];

  /** The charge of each record. Estimating it again would be several cache misses. */
  private int[] charges = new int[records.length];

  /** At least this many of the last records have {@link #lastEpoch}. */
  private long lastEpochCount;

  private long lastEpoch;

  private int head;
  private int size;

  RecordQueue(MemoryAccount account) {
    this.account = account;
  }

  int prefetchSlots() {
    return charges[head] + (records[head] == null ? 0 : 1);
  }

  int getSize() {
    return size;
  }

  ShardRecord getRecord(long index) {
    return Objects.requireNonNull(records[getSlot((int) Objects.checkIndex(index, size))]);
  }

  void addLast(ShardRecord record) {
    if (size == records.length) {
      records = Arrays.copyOf(records, 2 * size);
      System.arraycopy(records, 0, records, size, head);
      Arrays.fill(records, 0, head, null);
      charges = Arrays.copyOf(charges, 2 * size);
      System.arraycopy(charges, 0, charges, size, head);
    }
    int slot = getSlot(size++);
    records[slot] = record;
    lastEpochCount = record.epoch() == lastEpoch ? lastEpochCount + 1 : 1;
    lastEpoch = record.epoch();
    charges[slot] = record.estimateBytes();
    account.addBytes(charges[slot]);
  }

  /** Usually avoids the cache miss of the record. */
  long getFirstEpoch() {
    return size <= lastEpochCount ? lastEpoch : getRecord(0).epoch();
  }

  ShardRecord removeFirst() {
    ShardRecord record = getRecord(0);
    records[head] = null;
    account.addBytes(-charges[head]);
    head = getSlot(1);
    size--;
    return record;
  }

  void truncate(long newSize) {
    while (size > newSize) {
      lastEpochCount = 0;
      int slot = getSlot(--size);
      account.addBytes(-charges[slot]);
      records[slot] = null;
    }
  }

  List<ShardRecord> copyRecords() {
    return IntStream.range(0, size).mapToObj(this::getRecord).toList();
  }

  private int getSlot(int index) {
    return (head + index) & (records.length - 1);
  }
}
