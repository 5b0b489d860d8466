package io.gemlog.storage;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.storage.ShardStorage.DamagedRange;
import io.gemlog.storage.property.PropertyLoader;
import io.gemlog.storage.read.EntryReader;
import io.gemlog.storage.read.LogListing;
import io.gemlog.storage.read.NameCache;
import io.gemlog.storage.read.PageReader;
import io.gemlog.storage.read.QueryExecutor;
import io.gemlog.storage.run.Chunk;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.scrub.DamageTracker;
import io.gemlog.storage.scrub.RedundancyCheck;
import io.gemlog.storage.state.ShardLogs;
import io.gemlog.storage.state.ShardState;
import io.gemlog.storage.wal.WalBatch;
import io.gemlog.storage.wal.WalEntryType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Logs the operations on a {@link ShardState}, and tracks which are durable. Owned by the loop. */
final class DiskShard implements ShardStorage {
  private final ShardState state;
  private final GroupCommit groupCommit;
  private final QueryExecutor queries;
  private final EntryReader entryReader;
  private final PageReader pageReader;
  private final NameCache nameCache;
  private final PropertyLoader propertyLoader;
  private final DamageTracker damage;
  private long loggedCommitSequence;

  /** The sequence that becomes durable with the batch being written. */
  private long submittedSequence;

  private long durableSequence;

  /** No file stores this, so a start assumes that all committed changes were copied. */
  private long maxCopiedSequence;

  /**
   * The highest stored sequence when each chunk was first reported, so its range stays the same.
   */
  private final Map<ChunkId, Long> damagedThroughSequences = new HashMap<>();

  private boolean changed;

  DiskShard(
      ShardState state,
      GroupCommit groupCommit,
      QueryExecutor queries,
      EntryReader entryReader,
      PageReader pageReader,
      NameCache nameCache,
      PropertyLoader propertyLoader,
      DamageTracker damage) {
    this.state = state;
    this.groupCommit = groupCommit;
    this.queries = queries;
    this.entryReader = entryReader;
    this.pageReader = pageReader;
    this.nameCache = nameCache;
    this.propertyLoader = propertyLoader;
    this.damage = damage;
    loggedCommitSequence = state.getCommitSequence();
    submittedSequence = durableSequence = state.getLastSequence();
    Transfer transfer = state.getTransfer();
    maxCopiedSequence =
        transfer == null ? state.getCommitSequence() : transfer.snapshot().position().sequence();
  }

  @Override
  public long getCommitSequence() {
    return state.getCommitSequence();
  }

  @Override
  public StorageMemory getMemory() {
    return state.memory;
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
    return state.getPosition(sequence);
  }

  @Override
  public ShardRecord getRecord(long sequence) {
    return state.getRecord(sequence);
  }

  @Override
  public void appendRecord(ShardRecord record) {
    state.appendRecord(record);
    beginEntry(WalEntryType.RECORD).addValue(record, record.estimateBytes(), ShardRecord::writeTo);
  }

  @Override
  public void truncateAfter(long sequence) {
    if (sequence < getLastSequence()) {
      state.truncateAfter(sequence);
      beginEntry(WalEntryType.TRUNCATE).getWriter().writeVarLong(sequence);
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
  public boolean hasLog(LogName name) {
    return getAppliedState().logs.hasLog(name);
  }

  @Override
  public boolean hasExpiringLogs() {
    return getAppliedState().logs.hasExpiringLogs();
  }

  @Override
  public boolean hasUnfinishedForks() {
    return getAppliedState().logs.hasUnfinishedForks();
  }

  @Override
  public long getMinTtlSeconds() {
    return getAppliedState().logs.getMinTtlSeconds();
  }

  @Override
  public @Nullable LogProperties findProperties(LogName name) {
    return getAppliedState().logs.findProperties(name);
  }

  @Override
  public void loadProperties(LogName name, Callback<LogName> callback) {
    propertyLoader.loadProperties(getAppliedState().logs, name, callback);
  }

  @Override
  public void requestPrefetch(LogName name) {
    entryReader.requestPrefetch(state.logs, name);
  }

  @Override
  public long prefetchRecords() {
    return state.prefetchRecords();
  }

  @Override
  public void prefetchRequestedLogs() {
    groupCommit.applyQueue.applyRecords();
    entryReader.prefetchTails();
  }

  @Override
  public LogState getLogState(LogName name) {
    // The commits of other shards stay in their batch.
    return (state.hasUnappliedRecords() ? getAppliedState() : state).logs.getState(name);
  }

  /** A pending commit only adds a name to the memory, so this does not end its batch. */
  @Override
  public boolean tryLoadLogState(LogName name) {
    return state.logs.tryLoadState(name);
  }

  /** Applies the pending commits first, whose reads could displace these states. */
  @Override
  public boolean tryLoadLogStates(List<StoredChange> changes) {
    return getAppliedState().logs.tryLoadStates(changes, stored -> stored.change().name());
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
  public void findTimeRange(
      LogName name, long sinceMillis, long untilMillis, Callback<EntryRange> callback) {
    entryReader.findTimeRange(getAppliedState().logs, name, sinceMillis, untilMillis, callback);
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
    new LogListing(this, name -> getAppliedState().logs.hasLog(name), prefix, maxNames, callback)
        .readNamesAfter(afterName);
  }

  @Override
  public NameRange.@Nullable Page findSortedLogsInMemory(NameRange range) {
    return nameCache.findPage(getAppliedState().logs, range);
  }

  @Override
  public void scanSortedLogs(NameRange range, Callback<NameRange.Page> callback) {
    nameCache.loadPage(this, getAppliedState().logs, range, callback);
  }

  @Override
  public void listNames(
      String prefix, @Nullable LogName afterName, int maxNames, Callback<List<LogName>> callback) {
    queries.submitListing(
        getAppliedState().logs, view -> view.listNames(prefix, afterName, maxNames), callback);
  }

  @Override
  public ChangeSearch.@Nullable Page findChangedLogsInMemory(ChangeSearch search) {
    return getAppliedState().searchTail(search);
  }

  @Override
  public void scanChangedLogs(ChangeSearch search, Callback<ChangeSearch.Page> callback) {
    queries.submitListing(getAppliedState().logs, search::scanView, callback);
  }

  @Override
  public void advanceMeasurement(SizeMeasurement measurement, Callback<SizeMeasurement> callback) {
    queries.submitListing(getAppliedState().logs, measurement::runStep, callback);
  }

  @Override
  public void readChanges(ChangeRange range, int maxBytes, Callback<ChangePage> callback) {
    pageReader.readPage(getAppliedState().logs, range, maxBytes, callback);
  }

  @Override
  public void readIntactChanges(
      ChangeRange range,
      Set<ChunkId> abandonedChunks,
      int maxBytes,
      Callback<ChangePage> callback) {
    pageReader.readIntactPage(
        getAppliedState().logs, range, Set.copyOf(abandonedChunks), maxBytes, callback);
  }

  @Override
  public long getMaxCopiedSequence() {
    return maxCopiedSequence;
  }

  @Override
  public long estimateSizeBytes() {
    long sizeBytes = 0;
    for (Run run : queries.getRuns()) {
      Run.Section section = run.footer().findSection(state.logs.replicaId);
      sizeBytes += section == null ? 0 : section.estimateBytesIn(state.logs.getRange());
    }
    return sizeBytes;
  }

  @Override
  public ShardSnapshot takeSnapshot() {
    return getAppliedState().takeSnapshot();
  }

  @Override
  public void beginTransfer(ShardSnapshot snapshot) {
    logCommit();
    getAppliedState().beginTransfer(snapshot);
    maxCopiedSequence = Math.max(maxCopiedSequence, snapshot.position().sequence());
    beginEntry(WalEntryType.BEGIN_TRANSFER)
        .addValue(snapshot, snapshot.sessions().length, ShardSnapshot::writeTo);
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
    beginEntry(WalEntryType.TRANSFER_PAGE)
        .addValue(page, page.estimateBytes(), ChangePage::writeTo);
    groupCommit.checkMemtableSize();
  }

  @Override
  public List<DamagedRange> getDamagedRanges() {
    // Every replica asks at every heartbeat, and the streams were a tenth of an idle server's CPU.
    return damage.isEmpty()
        ? List.of()
        : damage.getUnrepairedChunks(state.logs).stream().map(this::toDamagedRange).toList();
  }

  /**
   * After a split, a chunk can also have the later sequences of a sibling, which no replica of this
   * shard would supply.
   */
  private DamagedRange toDamagedRange(Chunk chunk) {
    long throughSequence =
        damagedThroughSequences.computeIfAbsent(
            chunk.getId(), _ -> Math.max(getCommitSequence(), maxCopiedSequence));
    return new DamagedRange(chunk.getId(), chunk.getRange().limitToSequences(0, throughSequence));
  }

  @Override
  public boolean hasIndexCapacityFor(ChangePage page) {
    return getAppliedState().logs.hasIndexCapacityFor(page);
  }

  @Override
  public void selectMissingChanges(
      List<StoredChange> changes, Callback<List<StoredChange>> callback) {
    pageReader.selectMissingChanges(getAppliedState().logs, changes, callback);
  }

  @Override
  public void checkRedundancy(List<DamagedRange> ranges, Callback<Boolean> callback) {
    ShardLogs logs = getAppliedState().logs;
    List<ChunkId> chunkIds = ranges.stream().map(DamagedRange::chunkId).toList();
    List<Chunk> chunks =
        damage.getUnrepairedChunks(state.logs).stream()
            .filter(chunk -> chunkIds.contains(chunk.getId()))
            .toList();
    queries.submitListing(
        logs,
        new RedundancyCheck(
            chunks,
            logs.encodeIndex(),
            logs::computeFingerprint,
            propertyLoader.findCompleteRuns()),
        callback);
  }

  @Override
  public void restoreChanges(List<StoredChange> changes) {
    getAppliedState().restoreChanges(changes);
    groupCommit.checkMemtableSize();
  }

  /** Bypasses the write-ahead log: one checkpoint adds the changes and retires the chunk. */
  @Override
  public void repairRange(DamagedRange range, List<StoredChange> changes) {
    for (Chunk chunk : damage.getUnrepairedChunks(state.logs)) {
      if (chunk.getId().equals(range.chunkId())) {
        restoreChanges(changes);
        maxCopiedSequence = Math.max(maxCopiedSequence, range.range().throughSequence());
        damage.markRepaired(chunk, state.logs);
        damagedThroughSequences.remove(chunk.getId());
        if (damage.retireChunks(state.logs)) {
          groupCommit.requestCheckpoint();
        }
      }
    }
  }

  int getShard() {
    return state.shard;
  }

  /** Takes over what {@code parent}, whose records this replica has copied, knows of them. */
  void inheritProgress(DiskShard parent) {
    submittedSequence = durableSequence = parent.durableSequence;
    maxCopiedSequence = parent.maxCopiedSequence;
    markChanged();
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

  private WalBatch beginEntry(WalEntryType type) {
    markChanged();
    groupCommit.beginEntry(type).writeVarLong(state.shard);
    return groupCommit.getOpenBatch();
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

  void logCommit() {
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
