package io.gemlog.storage;

import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.ShardRecord;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.LoggerFactory;

/** The records of a shard: a commit point, followed by a suffix of uncommitted records. */
public interface RecordLog {
  long getCommitSequence();

  long getLastSequence();

  /** Returns the accounts that this log shares with all others of the server. */
  StorageMemory getMemory();

  /** Returns the highest sequence through which the current records survive a power loss. */
  long getDurableSequence();

  /** Returns the position of {@code sequence}, from the commit sequence through the last one. */
  Position getPosition(long sequence);

  /** Returns the uncommitted record at {@code sequence}. */
  ShardRecord getRecord(long sequence);

  /** Adds {@code record}, whose sequence must follow the last one, to the suffix. */
  void appendRecord(ShardRecord record);

  /** Reads what the commit of {@code record} needs, and returns false if the disk fails. */
  default boolean tryPrepareCommit(ShardRecord record) {
    return true;
  }

  /** Discards the uncommitted records above {@code sequence}, and lowers the durable sequence. */
  void truncateAfter(long sequence);

  /**
   * Commits and returns the first uncommitted record, which need not be durable here yet. It
   * updates the sessions and, unless a transfer has already supplied the change, the log.
   */
  ShardRecord commitNextRecord();

  /** Returns the uncommitted records after {@code afterSequence}, up to about {@code maxBytes}. */
  default List<ShardRecord> getRecordsAfter(long afterSequence, int maxBytes) {
    List<ShardRecord> records = new ArrayList<>();
    long sizeBytes = 0;
    for (long sequence = afterSequence + 1;
        sequence <= getLastSequence() && sizeBytes < maxBytes;
        sequence++) {
      records.add(getRecord(sequence));
      sizeBytes += records.getLast().estimateBytes();
    }
    return records;
  }

  default Position getCommitPosition() {
    return getPosition(getCommitSequence());
  }

  default Position getLastPosition() {
    return getPosition(getLastSequence());
  }

  /** Returns whether {@code position} is the commit point or an uncommitted record. */
  default boolean holdsPosition(Position position) {
    long sequence = position.sequence();
    return sequence >= getCommitSequence()
        && sequence <= getLastSequence()
        && getPosition(sequence).equals(position);
  }

  /**
   * Returns whether the records here include {@code committed}, which another log has committed.
   */
  default boolean reachesPosition(Position committed) {
    return committed.sequence() <= getCommitSequence() || holdsPosition(committed);
  }

  /**
   * Stores a record of another log, whose earlier records are known to be here. It truncates only
   * at a record that differs. Returns false if the record was already here.
   */
  default boolean storeRecord(ShardRecord record) {
    long sequence = record.sequence();
    if (sequence <= getLastSequence()) {
      if (reachesPosition(record.getPosition())) {
        return false;
      }
      LoggerFactory.getLogger(RecordLog.class)
          .debug("Truncating a divergent suffix from sequence={}", sequence);
      truncateAfter(sequence - 1);
    }
    appendRecord(record);
    return true;
  }

  /** Raises the commit point to {@code sequence}, unless it is already there. */
  default void commitThrough(long sequence) {
    while (getCommitSequence() < sequence) {
      commitNextRecord();
    }
  }
}
