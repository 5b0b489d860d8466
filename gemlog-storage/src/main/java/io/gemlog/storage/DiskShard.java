package io.gemlog.storage;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.protocol.shard.StoredChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Logs the operations on a {@link ShardState}, and tracks which are durable. Owned by the loop. */
final class DiskShard implements ShardStorage {
  private final ShardState state;
  private final GroupCommit groupCommit;
  private final QueryExecutor queries;
  private final EntryReader entryReader;
  private final PageReader pageReader;
  private final DamageTracker damage;
  private long loggedCommitSequence;

  /** The sequence that becomes durable with the batch being written. */
  private long submittedSequence;

  private long durableSequence;
  private boolean changed;

  DiskShard(
      ShardState state,
      GroupCommit groupCommit,
      QueryExecutor queries,
      EntryReader entryReader,
      PageReader pageReader,
      DamageTracker damage) {
    this.state = state;
    this.groupCommit = groupCommit;
    this.queries = queries;
    this.entryReader = entryReader;
    this.pageReader = pageReader;
    this.damage = damage;
    loggedCommitSequence = state.getCommitSequence();
    submittedSequence = durableSequence = state.getLastSequence();
  }

  @Override
  public long getCommitSequence() {
    return state.getCommitSequence();
  }

  @Override
  public long getLastSequence() {
    return state.getLastSequence();
  }

  @Override
  public long getDurableSequence() {
    return durableSequence;
  }

  @Override
  public Position getPosition(long sequence) {
    return getAppliedState().getPosition(sequence);
  }

  @Override
  public ShardRecord getRecord(long sequence) {
    return state.getRecord(sequence);
  }

  @Override
  public void appendRecord(ShardRecord record) {
    state.appendRecord(record);
    record.writeTo(beginEntry(WalEntryType.RECORD));
  }

  @Override
  public void truncateAfter(long sequence) {
    if (sequence < getLastSequence()) {
      state.truncateAfter(sequence);
      beginEntry(WalEntryType.TRUNCATE).writeVarLong(sequence);
      lowerDurableSequence(sequence);
    }
  }

  @Override
  public ShardRecord commitNextRecord() {
    markChanged();
    ShardRecord record = state.commitNextRecord();
    groupCommit.applyQueue.addRecord(state, record);
    return record;
  }

  @Override
  public ClientSessions getSessions() {
    return getAppliedState().getSessions();
  }

  @Override
  public boolean hasLogProperties() {
    return getAppliedState().logs.hasProperties();
  }

  @Override
  public void prefetchLog(LogName name) {
    entryReader.tailPrefetcher.addLog(state.logs, name);
  }

  @Override
  public LogState getLogState(LogName name) {
    entryReader.tailPrefetcher.prefetchTails();
    return getAppliedState().logs.getState(name);
  }

  @Override
  public long getLogSequence(LogName name) {
    return getAppliedState().logs.getLastSequence(name);
  }

  @Override
  public void readEntries(
      LogName name,
      long fromEntryNumber,
      long throughEntryNumber,
      int maxBytes,
      Callback<List<Entry>> callback) {
    EntryRequest request = new EntryRequest(name, fromEntryNumber, throughEntryNumber, maxBytes);
    entryReader.readEntries(getAppliedState().logs, request, callback);
  }

  @Override
  public @Nullable List<Entry> findEntriesInMemory(
      LogName name, long fromEntryNumber, long throughEntryNumber, int maxBytes) {
    EntryRequest request = new EntryRequest(name, fromEntryNumber, throughEntryNumber, maxBytes);
    return entryReader.findEntriesInMemory(getAppliedState().logs, request);
  }

  @Override
  public void listLogs(
      String prefix, @Nullable LogName afterName, int maxNames, Callback<List<LogName>> callback) {
    new LogListing(this, prefix, maxNames, callback).readNamesAfter(afterName);
  }

  @Override
  public void listNames(
      String prefix, @Nullable LogName afterName, int maxNames, Callback<List<LogName>> callback) {
    queries.submitQuery(
        getAppliedState().logs, view -> view.listNames(prefix, afterName, maxNames), callback);
  }

  @Override
  public void readChanges(ChangeRange range, int maxBytes, Callback<ChangePage> callback) {
    pageReader.readPage(getAppliedState().logs, range, maxBytes, callback);
  }

  @Override
  public ShardSnapshot takeSnapshot() {
    return getAppliedState().takeSnapshot();
  }

  @Override
  public void beginTransfer(ShardSnapshot snapshot) {
    logCommit();
    getAppliedState().beginTransfer(snapshot);
    snapshot.writeTo(beginEntry(WalEntryType.BEGIN_TRANSFER));
  }

  @Override
  public @Nullable Transfer getTransfer() {
    return state.getTransfer();
  }

  @Override
  public void addTransferPage(ChangePage page) {
    // Replayed after the page, a commit would be skipped as a change that its log already has.
    logCommit();
    lowerDurableSequence(getAppliedState().addTransferPage(page));
    loggedCommitSequence = getCommitSequence();
    page.writeTo(beginEntry(WalEntryType.TRANSFER_PAGE));
    groupCommit.checkMemtableSize();
  }

  @Override
  public List<ChangeRange> getDamagedRanges() {
    // Every replica asks at every heartbeat, and the streams were a tenth of an idle server's CPU.
    return damage.isEmpty()
        ? List.of()
        : damage.getUnrepairedChunks(getReplicaId()).stream().map(Chunk::getRange).toList();
  }

  /** Bypasses the write-ahead log: one checkpoint adds the changes and retires the chunk. */
  @Override
  public void repairRange(ChangeRange range, List<StoredChange> changes) {
    for (Chunk chunk : damage.getUnrepairedChunks(getReplicaId())) {
      if (chunk.getRange().equals(range)) {
        changes.forEach(getAppliedState().logs::restoreChange);
        damage.markRepaired(chunk);
        groupCommit.requestCheckpoint();
      }
    }
  }

  int getShard() {
    return state.shard;
  }

  long getReplicaId() {
    return state.logs.replicaId;
  }

  boolean isDropped() {
    return state.logs.isDropped();
  }

  /** Adds the commit point to the batch that is about to be submitted. */
  void submitChanges() {
    changed = false;
    if (!isDropped()) {
      logCommit();
      submittedSequence = getLastSequence();
    }
  }

  /** Returns whether the durable sequence has risen. */
  boolean markSubmittedChangesDurable() {
    boolean risen = submittedSequence > durableSequence;
    durableSequence = submittedSequence;
    return risen;
  }

  private ShardState getAppliedState() {
    groupCommit.applyQueue.applyRecords();
    return state;
  }

  private ByteWriter beginEntry(WalEntryType type) {
    markChanged();
    return groupCommit.beginEntry(type).writeVarLong(state.shard);
  }

  private void markChanged() {
    if (isDropped()) {
      throw new IllegalStateException("shard=" + state.shard + " was dropped");
    }
    if (!changed) {
      changed = true;
      groupCommit.addChangedShard(this);
    }
  }

  private void logCommit() {
    if (loggedCommitSequence < getCommitSequence()) {
      loggedCommitSequence = getCommitSequence();
      groupCommit.logCommit(state.shard, loggedCommitSequence);
    }
  }

  private void lowerDurableSequence(long sequence) {
    submittedSequence = Math.min(submittedSequence, sequence);
    durableSequence = Math.min(durableSequence, sequence);
  }
}
