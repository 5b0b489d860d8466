package io.gemlog.storage.memtable;

import static io.gemlog.storage.memtable.ChangeTable.PAGE_ROWS;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.index.IndexUpdate;
import io.gemlog.storage.state.ShardLogs;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes of one replica in one memtable, in commit order. Owned by the loop.
 *
 * <p>A replica numbers its changes with a wrapping 32-bit pointer. The index holds the pointer to
 * each log's last change, and each change the pointer to the log's previous one. A pointer is only
 * a hint: one that has wrapped around may lead to another log, and one that predates a restart is
 * 0.
 */
public final class ChangeBuffer {
  /** An immutable prefix of a buffer, which a worker may read. */
  public record Snapshot(
      ChangeTable table,
      long firstNumber,
      int count,
      long minSequence,
      long maxSequence,
      boolean flushed) {
    int getPointer(int row) {
      return (int) firstNumber + row;
    }

    /** Returns the row of {@code pointer}, which may be outside the buffer. */
    int getRow(int pointer) {
      return pointer - (int) firstNumber;
    }

    int getPreviousRow(int row) {
      return getRow(table.getPreviousPointer(row));
    }

    /**
     * Returns true only if {@code row} has the same log as {@code previousRow}, and a higher
     * sequence.
     */
    boolean isSuccessor(int row, int previousRow) {
      boolean hasWrapped = firstNumber + count > 1L << Integer.SIZE;
      return !hasWrapped && getPreviousRow(row) == previousRow;
    }
  }

  public final Memtable memtable;
  private final ShardLogs owner;

  /** The first pointer, before it wraps. */
  private final long firstNumber;

  private int[] pageAddresses = new int[1];
  private int count;
  private int logCount;
  private long minSequence = Long.MAX_VALUE;
  private long maxSequence;
  private long maxTimestampMillis = Long.MIN_VALUE;

  /** The replica's buffer in the next older memtable, while that is in memory. */
  public @Nullable ChangeBuffer older;

  public ChangeBuffer(
      Memtable memtable, ShardLogs owner, @Nullable ChangeBuffer older, long firstNumber) {
    this.memtable = memtable;
    this.owner = owner;
    this.older = older;
    this.firstNumber = firstNumber;
  }

  public long getNextNumber() {
    return firstNumber + count;
  }

  public int getNextPointer() {
    return (int) getNextNumber();
  }

  /** {@code logCount} is the number of logs in the replica's index after {@code update}. */
  public void addChange(
      long sequence,
      long previousSequence,
      LogChange change,
      int previousPointer,
      IndexUpdate update,
      int logCount) {
    if (count % PAGE_ROWS == 0) {
      addPage();
    }
    int address = memtable.addChange(sequence, previousSequence, change, update);
    getTable().putRow(count++, change.name().getHash(), address, previousPointer);
    minSequence = Math.min(minSequence, sequence);
    maxSequence = Math.max(maxSequence, sequence);
    if (change instanceof LogChange.Append append && append.entries().count() > 0) {
      maxTimestampMillis = Math.max(maxTimestampMillis, append.timestampMillis());
    }
    this.logCount = logCount;
  }

  public int getLogCount() {
    return logCount;
  }

  void removeFromShard() {
    owner.removeOldestBuffer();
  }

  public boolean containsPointer(int pointer) {
    return Integer.compareUnsigned(pointer - (int) firstNumber, count) < 0;
  }

  public EncodedChange readChange(int pointer, LogName likelyName) {
    return getTable().readChange(pointer - (int) firstNumber, likelyName);
  }

  /** See {@link EncodedChange#findOnlyEntry}. */
  public @Nullable List<Entry> findOnlyEntry(int pointer, LogName name, long number) {
    return memtable.getSlabs().findOnlyEntry(getChangeAddress(pointer), name, number);
  }

  public int getPreviousPointer(int pointer) {
    return getTable().getPreviousPointer(pointer - (int) firstNumber);
  }

  public int getRowAddress(int pointer) {
    return getTable().getRowAddress(pointer - (int) firstNumber);
  }

  public int getChangeAddress(int pointer) {
    return getTable().getChangeAddress(pointer - (int) firstNumber);
  }

  public Snapshot takeSnapshot() {
    return new Snapshot(
        getTable(), firstNumber, count, minSequence, maxSequence, memtable.isFlushed());
  }

  private ChangeTable getTable() {
    return new ChangeTable(memtable.getSlabs(), pageAddresses);
  }

  private void addPage() {
    int page = count / PAGE_ROWS;
    if (page == pageAddresses.length) {
      pageAddresses = Arrays.copyOf(pageAddresses, 2 * page);
    }
    pageAddresses[page] = memtable.allocateBytes(ChangeTable.PAGE_BYTES);
    getTable().putEarlierMaxTimestamp(page, maxTimestampMillis);
  }
}
