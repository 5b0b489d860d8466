package io.gemlog.storage;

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
  private int head;
  private int size;

  RecordQueue(MemoryAccount account) {
    this.account = account;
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
    }
    records[getSlot(size++)] = record;
    account.addBytes(record.estimateBytes());
  }

  ShardRecord removeFirst() {
    ShardRecord record = getRecord(0);
    records[head] = null;
    head = getSlot(1);
    size--;
    account.addBytes(-record.estimateBytes());
    return record;
  }

  void truncate(long newSize) {
    while (size > newSize) {
      account.addBytes(-getRecord(size - 1).estimateBytes());
      records[getSlot(--size)] = null;
    }
  }

  List<ShardRecord> copyRecords() {
    return IntStream.range(0, size).mapToObj(this::getRecord).toList();
  }

  private int getSlot(int index) {
    return (head + index) & (records.length - 1);
  }
}
