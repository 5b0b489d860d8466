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
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Logs the operations on a {@link ShardState}, and tracks which are durable. Owned by the loop. */
final class DiskShard implements ShardStorage {
  /** A listing reads at least this many names at a time, since some may be of deleted logs. */
  private static final int MIN_LISTED_NAMES = 256;

  private final ShardState state;
  private final GroupCommit groupCommit;
  private final QueryExecutor queries;
  private final DamageTracker damage;
  private long loggedCommitSequence;

  /** The sequence that becomes durable with the batch being written. */
  private long submittedSequence;

  private long durableSequence;
  private boolean changed;
  private boolean dropped;

  DiskShard(
      ShardState state, GroupCommit groupCommit, QueryExecutor queries, DamageTracker damage) {
    this.state = state;
    this.groupCommit = groupCommit;
    this.queries = queries;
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
    queries.tailPrefetcher.addLog(state.logs, name);
  }

  @Override
  public LogState getLogState(LogName name) {
    queries.tailPrefetcher.prefetchTails();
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
    List<Entry> entries = findEntriesInMemory(name, fromEntryNumber, throughEntryNumber, maxBytes);
    if (entries != null) {
      callback.onResult(entries);
    } else {
      EntryRequest request = new EntryRequest(name, fromEntryNumber, throughEntryNumber, maxBytes);
      queries.readEntries(getAppliedState().logs, this::isDropped, request, callback);
    }
  }

  @Override
  public @Nullable List<Entry> findEntriesInMemory(
      LogName name, long fromEntryNumber, long throughEntryNumber, int maxBytes) {
    if (fromEntryNumber > throughEntryNumber) {
      return List.of();
    }
    EntryRequest request = new EntryRequest(name, fromEntryNumber, throughEntryNumber, maxBytes);
    List<Entry> tail = getAppliedState().logs.readTail(request);
    return tail != null ? tail : queries.cache.findEntries(getReplicaId(), request);
  }

  @Override
  public void listLogs(
      String prefix, @Nullable LogName afterName, int maxNames, Callback<List<LogName>> callback) {
    continueListing(prefix, afterName, maxNames, new ArrayList<>(), callback);
  }

  @Override
  public void listNames(
      String prefix, @Nullable LogName afterName, int maxNames, Callback<List<LogName>> callback) {
    submitQuery(view -> view.listNames(prefix, afterName, maxNames), callback);
  }

  @Override
  public void readChanges(ChangeRange range, int maxBytes, Callback<ChangePage> callback) {
    queries.pageReader.readPage(getAppliedState().logs, this::isDropped, range, maxBytes, callback);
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
    return dropped;
  }

  void markDropped() {
    dropped = true;
  }

  /** Adds the commit point to the batch that is about to be submitted. */
  void submitChanges() {
    changed = false;
    if (!dropped) {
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
    if (dropped) {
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

  private <T> void submitQuery(QueryExecutor.Query<T> query, Callback<T> callback) {
    queries.submitQuery(getAppliedState().logs, this::isDropped, query, callback);
  }

  /** The runs have the names, and the index knows which of them exist. */
  private void continueListing(
      String prefix,
      @Nullable LogName afterName,
      int maxNames,
      List<LogName> existing,
      Callback<List<LogName>> callback) {
    int limit = Math.max(maxNames - existing.size(), MIN_LISTED_NAMES);
    submitQuery(
        view -> view.listNames(prefix, afterName, limit),
        new Callback<List<LogName>>() {
          @Override
          public void onResult(List<LogName> names) {
            names.stream()
                .filter(name -> getLogState(name).exists())
                .limit(maxNames - existing.size())
                .forEachOrdered(existing::add);
            if (existing.size() == maxNames || names.size() < limit) {
              callback.onResult(existing);
            } else {
              continueListing(prefix, names.getLast(), maxNames, existing, callback);
            }
          }

          @Override
          public void onUnavailable(String reason) {
            callback.onUnavailable(reason);
          }
        });
  }
}
