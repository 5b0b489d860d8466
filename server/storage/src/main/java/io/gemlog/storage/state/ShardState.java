package io.gemlog.storage.state;

import static io.gemlog.protocol.Checks.checkState;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.storage.ChangeSearch;
import io.gemlog.storage.ClientSessions;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.StorageMemory;
import io.gemlog.storage.checkpoint.ShardImage;
import io.gemlog.storage.memtable.Memtables;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one replica. Live operations and the replay of the write-ahead log make the
 * same calls on it. Owned by the loop.
 */
public final class ShardState {
  public final int shard;
  public ShardLogs logs;

  public final StorageMemory memory;
  private final Memtables memtables;
  private final RecordQueue suffix;
  private long commitEpoch;
  private long commitSequence;
  private int unappliedCount;
  private ClientSessions sessions;
  private long chargedSessionBytes;

  /** The latest checkpoint references the records through this sequence, until the next one. */
  private long checkpointedSequence;

  private ShardStorage.@Nullable Transfer transfer;

  /** The changes above this sequence were added to {@link #logs} last, and in commit order. */
  private long orderedAfterSequence;

  ShardState(ShardImage image, ShardLogs logs, Memtables memtables) {
    this.shard = image.shard();
    this.logs = logs;
    this.memtables = memtables;
    memory = memtables.memory;
    suffix = new RecordQueue(memory.writes());
    commitEpoch = image.committed().position().epoch();
    commitSequence = image.committed().position().sequence();
    sessions = ClientSessions.decode(image.committed().sessions());
    transfer = image.transfer();
    orderedAfterSequence =
        transfer == null ? commitSequence : transfer.snapshot().position().sequence();
    image.suffix().forEach(suffix::addLast);
    chargeSessions();
  }

  /** Ends the replica, and releases its memory. */
  void markDropped() {
    visitNamesAfter(commitSequence, logs::unpinState);
    logs.markDropped();
    suffix.truncate(0);
    chargeSessions();
  }

  /** Returns a replica of {@code child} with the same records, sessions and transfer. */
  ShardState createChild(int child, HashRange range) {
    return new ShardState(
        new ShardImage(child, logs.replicaId, takeSnapshot(), transfer, suffix.copyRecords()),
        new ShardLogs(logs, range),
        memtables);
  }

  public void swapLogs(ShardState other) {
    ShardLogs previous = logs;
    logs = other.logs;
    other.logs = previous;
    HashRange range = previous.getRange();
    previous.setRange(logs.getRange());
    logs.setRange(range);
    orderedAfterSequence = commitSequence;
    other.orderedAfterSequence = other.commitSequence;
  }

  public void restoreChanges(List<StoredChange> changes) {
    changes.forEach(logs::restoreChange);
    orderedAfterSequence = Math.max(orderedAfterSequence, commitSequence);
  }

  /** Implements {@link ShardStorage#findChangedLogsInMemory}. */
  public ChangeSearch.@Nullable Page searchTail(ChangeSearch search) {
    if (search.afterSequence() >= commitSequence) {
      return search.createLastPage(List.of());
    }
    return search.afterSequence() >= orderedAfterSequence ? logs.searchTail(search) : null;
  }

  private void chargeSessions() {
    long chargedBytes = logs.isDropped() ? 0 : sessions.getSizeBytes();
    memory.sessions().addBytes(chargedBytes - chargedSessionBytes);
    chargedSessionBytes = chargedBytes;
  }

  public long getCommitSequence() {
    return commitSequence;
  }

  public long prefetchRecords() {
    return suffix.prefetchSlots();
  }

  public long getLastSequence() {
    return commitSequence + suffix.getSize();
  }

  public Position getPosition(long sequence) {
    return sequence == commitSequence
        ? new Position(commitEpoch, commitSequence)
        : getRecord(sequence).getPosition();
  }

  public ShardRecord getRecord(long sequence) {
    return suffix.getRecord(sequence - commitSequence - 1);
  }

  public ClientSessions getSessions() {
    return sessions;
  }

  public ShardStorage.@Nullable Transfer getTransfer() {
    return transfer;
  }

  public void appendRecord(ShardRecord record) {
    if (record.sequence() != getLastSequence() + 1) {
      throw new IllegalStateException(
          "sequence=%d does not follow lastSequence=%d of shard=%d"
              .formatted(record.sequence(), getLastSequence(), shard));
    }
    suffix.addLast(record);
    if (logs.hasEvictedNames()) {
      visitNames(record, logs::pinState);
    }
  }

  /** Lets the uncommitted records commit without a read, whatever leaves the memory from now on. */
  void pinUncommittedStates() {
    visitNamesAfter(commitSequence, logs::pinState);
  }

  private void visitNamesAfter(long afterSequence, Consumer<LogName> visitor) {
    for (long sequence = afterSequence + 1; sequence <= getLastSequence(); sequence++) {
      visitNames(getRecord(sequence), visitor);
    }
  }

  private static void visitNames(ShardRecord record, Consumer<LogName> visitor) {
    if (record.change() instanceof LogChange change) {
      visitor.accept(change.name());
      record.slotChanges().forEach(slotChange -> visitor.accept(slotChange.name()));
    }
  }

  public void truncateAfter(long sequence) {
    checkState(
        sequence >= commitSequence,
        "truncation at sequence=%d is below commitSequence=%d of shard=%d",
        sequence,
        commitSequence,
        shard);
    if (logs.hasEvictedNames()) {
      visitNamesAfter(sequence, logs::unpinState);
    }
    suffix.truncate(sequence - commitSequence);
    if (logs.hasEvictedNames()) {
      pinUncommittedStates();
    }
  }

  /** Advances the commit position. The caller must pass the result to {@link #applyRecord}. */
  public ShardRecord commitNextRecord() {
    commitSequence++;
    if (transfer != null && commitSequence >= transfer.snapshot().position().sequence()) {
      transfer = null;
    }
    commitEpoch = suffix.getFirstEpoch();
    unappliedCount++;
    return suffix.removeFirst();
  }

  /** Returns whether a committed record has yet to be passed to {@link #applyRecord}. */
  public boolean hasUnappliedRecords() {
    return unappliedCount > 0;
  }

  /** Updates the sessions and the logs, in commit order. */
  public void applyRecord(ShardRecord record) {
    unappliedCount--;
    if (record.sequence() <= checkpointedSequence) {
      memtables.getActive().chargeUntilFlushed(record.estimateBytes());
    }
    sessions.applyRecord(record);
    chargeSessions();
    if (record.change() instanceof LogChange change) {
      logs.applyChange(record.sequence(), change);
      for (int index = 0; index < record.slotChanges().size(); index++) {
        logs.applyChange(record.sequence(), record.slotChanges().get(index));
      }
    }
  }

  public void beginTransfer(ShardSnapshot snapshot) {
    long sequence = snapshot.position().sequence();
    checkState(
        sequence > commitSequence,
        "snapshot at sequence=%d is not ahead of commitSequence=%d of shard=%d",
        sequence,
        commitSequence,
        shard);
    transfer =
        new ShardStorage.Transfer(snapshot, new ChangeRange(commitSequence, sequence, null, null));
  }

  /** Returns the highest sequence whose record is the same before and after the page. */
  public long addTransferPage(ChangePage page) {
    if (transfer == null) {
      throw new IllegalStateException("shard=" + shard + " has no transfer in progress");
    }
    for (StoredChange stored : page.changes()) {
      logs.applyChange(stored.sequence(), stored.change());
    }
    orderedAfterSequence =
        Math.max(orderedAfterSequence, transfer.snapshot().position().sequence());
    if (page.last()) {
      return installSnapshot(transfer.snapshot());
    }
    ChangeRange remaining = transfer.remaining().resumeAfter(page.changes().getLast().getKey());
    transfer = new ShardStorage.Transfer(transfer.snapshot(), remaining);
    return getLastSequence();
  }

  public ShardSnapshot takeSnapshot() {
    return new ShardSnapshot(getPosition(commitSequence), sessions.encode());
  }

  ShardImage takeImageWithoutSessions() {
    checkpointedSequence = getLastSequence();
    ShardSnapshot committed = new ShardSnapshot(getPosition(commitSequence), new byte[0]);
    return new ShardImage(shard, logs.replicaId, committed, transfer, suffix.copyRecords());
  }

  private long installSnapshot(ShardSnapshot snapshot) {
    Position position = snapshot.position();
    if (position.sequence() > getLastSequence()
        || !getPosition(position.sequence()).equals(position)) {
      truncateAfter(commitSequence);
    }
    long unchangedSequence = getLastSequence();
    while (suffix.getSize() > 0 && suffix.getRecord(0).sequence() <= position.sequence()) {
      suffix.removeFirst();
    }
    commitEpoch = position.epoch();
    commitSequence = position.sequence();
    sessions = ClientSessions.decode(snapshot.sessions());
    chargeSessions();
    transfer = null;
    return unchangedSequence;
  }
}
