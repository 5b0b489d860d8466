package io.gemlog.storage.state;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.runtime.NodeFailureException;
import io.gemlog.storage.ChangeSearch;
import io.gemlog.storage.EntryRequest;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.index.DeletedNames;
import io.gemlog.storage.index.IndexCompactor;
import io.gemlog.storage.index.IndexUpdate;
import io.gemlog.storage.index.LogIndex;
import io.gemlog.storage.index.NameHasher;
import io.gemlog.storage.memtable.ChangeBuffer;
import io.gemlog.storage.memtable.Memtable;
import io.gemlog.storage.memtable.Memtables;
import io.gemlog.storage.property.PropertyCache;
import io.gemlog.storage.read.EntryCollector;
import io.gemlog.storage.read.EntrySearch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The logs of one replica in memory: their index and their recent changes. The replicas that splits
 * have made of one replica keep its id, and so share its index, its buffers and its sections of the
 * runs. Each changes and scans only the names in its own hash range. Owned by the loop.
 */
public final class ShardLogs {
  /**
   * Each change costs dependent cache misses. Beyond this many, a worker is cheaper for the loop.
   */
  private static final int MAX_TAIL_CHANGES = 32;

  private static final int MAX_TAIL_BYTES = 1 << 20;

  /** Learns of each committed creation and deletion of a log. */
  public interface ExistenceListener {
    void onExistenceChanged(LogName name, boolean exists);
  }

  public final long replicaId;

  private final LogMemory memory;
  private final LogIndex index;
  private final NameHasher hasher;
  private final Memtables memtables;
  private final SharedLogs shared;
  private HashRange range;

  private @Nullable ExistenceListener existenceListener;
  private boolean dropped;

  ShardLogs(
      long replicaId,
      HashRange range,
      LogIndex index,
      NameHasher hasher,
      Memtables memtables,
      LogMemory memory) {
    this.replicaId = replicaId;
    this.index = index;
    this.hasher = hasher;
    this.memtables = memtables;
    this.memory = memory;
    this.range = range;
    shared = new SharedLogs();
    shared.owners.add(this);
    chargeIndex();
  }

  /** Shares the data of {@code sibling}, which must no longer hold the names in {@code range}. */
  ShardLogs(ShardLogs sibling, HashRange range) {
    replicaId = sibling.replicaId;
    index = sibling.index;
    hasher = sibling.hasher;
    memtables = sibling.memtables;
    memory = sibling.memory;
    this.range = range;
    shared = sibling.shared;
    shared.owners.add(this);
  }

  public HashRange getRange() {
    return range;
  }

  void setRange(HashRange range) {
    this.range = range;
  }

  /** Returns the logs with this replica id that are not dropped. */
  public List<ShardLogs> getOwners() {
    return Collections.unmodifiableList(shared.owners);
  }

  public void setExistenceListener(ExistenceListener listener) {
    existenceListener = listener;
  }

  public boolean isDropped() {
    return dropped;
  }

  void markDropped() {
    dropped = true;
    shared.owners.remove(this);
    if (shared.owners.isEmpty()) {
      shared.deletedNames = null;
    }
    chargeIndex();
  }

  public LogState getState(LogName name) {
    return getState(hasher.computeFingerprint(name));
  }

  /** Unlike {@link #getState}, this reads no file, since only a deleted name leaves the heap. */
  public boolean hasLog(LogName name) {
    return index.getState(index.findSlot(hasher.computeFingerprint(name))).exists();
  }

  private LogState getState(NameHasher.Fingerprint fingerprint) {
    int slot = index.findSlot(fingerprint);
    IndexUpdate evicted = findEvictedRow(fingerprint, slot);
    return evicted == null ? index.getState(slot) : evicted.toState(LogProperties.EMPTY);
  }

  /** Returns null unless {@code slot} is free, and the name is among the {@link DeletedNames}. */
  private @Nullable IndexUpdate findEvictedRow(NameHasher.Fingerprint fingerprint, int slot) {
    DeletedNames deletedNames = shared.deletedNames;
    if (deletedNames == null || index.getSequence(slot) != 0) {
      return null;
    }
    try {
      return readEvictedRow(deletedNames, fingerprint);
    } catch (IOException e) {
      throw new NodeFailureException(
          "can read neither copy of a page of file=" + deletedNames.fileName(), e);
    }
  }

  private @Nullable IndexUpdate readEvictedRow(
      DeletedNames deletedNames, NameHasher.Fingerprint fingerprint) throws IOException {
    Optional<IndexUpdate> pinned = shared.pinnedRows.get(fingerprint);
    return pinned == null
        ? memory.evictedRows.findRow(replicaId, deletedNames, fingerprint)
        : pinned.orElse(null);
  }

  boolean hasEvictedNames() {
    return shared.deletedNames != null;
  }

  /** Keeps the state of {@code name} in memory until its next change, or {@link #unpinState}. */
  void pinState(LogName name) {
    NameHasher.Fingerprint fingerprint = hasher.computeFingerprint(name);
    int slot = index.findSlot(fingerprint);
    LogState state = index.getState(slot);
    if (state.exists() || !range.containsName(name)) {
      return;
    }
    long sequence = index.getSequence(slot);
    DeletedNames deletedNames = shared.deletedNames;
    IndexUpdate row = null;
    if (sequence != 0) {
      row =
          IndexUpdate.of(
              fingerprint,
              sequence,
              state,
              /* withSummary= */ true,
              /* changesProperties= */ false);
    } else if (deletedNames != null) {
      try {
        row = readEvictedRow(deletedNames, fingerprint);
      } catch (IOException _) {
        return; // Only a replay has not loaded the row. Its commit reads again.
      }
    }
    shared.pinnedRows.put(fingerprint, Optional.ofNullable(row));
  }

  void unpinState(LogName name) {
    if (!shared.pinnedRows.isEmpty() && range.containsName(name)) {
      shared.pinnedRows.remove(hasher.computeFingerprint(name));
    }
  }

  /** Implements {@link ShardStorage#tryLoadLogState}. */
  public boolean tryLoadState(LogName name) {
    hasher.cacheFingerprint(name);
    return shared.deletedNames == null || tryLoadStates(List.of(name), Function.identity());
  }

  /** Reads the states of the evicted names of {@code items}. Returns false if the disk fails. */
  public <T> boolean tryLoadStates(List<T> items, Function<T, LogName> getName) {
    DeletedNames deletedNames = shared.deletedNames;
    if (deletedNames == null) {
      return true;
    }
    List<NameHasher.Fingerprint> unindexed = new ArrayList<>(0);
    for (T item : items) {
      NameHasher.Fingerprint fingerprint = hasher.computeFingerprint(getName.apply(item));
      if (index.getSequence(index.findSlot(fingerprint)) == 0) {
        unindexed.add(fingerprint);
      }
    }
    try {
      memory.evictedRows.loadRows(replicaId, deletedNames, unindexed);
      return true;
    } catch (IOException _) {
      memory.reportUnreadableNames(deletedNames.fileName());
      return false;
    }
  }

  public void setDeletedNames(@Nullable DeletedNames deletedNames) {
    shared.deletedNames = deletedNames;
  }

  /** Frees the slot of a {@code row} of the {@link DeletedNames}, unless the log has changed. */
  public void evictLog(IndexUpdate row) {
    if (index.getSequence(index.findSlot(row.fingerprint())) == row.sequence()) {
      removeLog(row.fingerprint());
    }
  }

  /** Implements {@link ShardStorage#findProperties}. */
  public @Nullable LogProperties findProperties(LogName name) {
    NameHasher.Fingerprint fingerprint = hasher.computeFingerprint(name);
    LogProperties properties = addCachedProperties(fingerprint, getState(fingerprint)).properties();
    return PropertySummary.isPartial(properties) ? null : properties;
  }

  public IndexCompactor.Replacement encodeIndex() {
    return new IndexCompactor.Replacement(
        index.getLogCount(), ByteWriter.encode(index::writeAllUpdates), shared.deletedNames);
  }

  public boolean hasExpiringLogs() {
    return index.hasExpiringLogs();
  }

  public boolean hasUnfinishedForks() {
    return index.hasUnfinishedForks();
  }

  public long getMinTtlSeconds() {
    return index.getMinTtlSeconds();
  }

  /** Returns the sequence of the log's last change, or 0. */
  public long getLastSequence(LogName name) {
    NameHasher.Fingerprint fingerprint = hasher.computeFingerprint(name);
    int slot = index.findSlot(fingerprint);
    IndexUpdate evicted = findEvictedRow(fingerprint, slot);
    return evicted == null ? index.getSequence(slot) : evicted.sequence();
  }

  public EntrySearch.LastChange getLastChange(LogName name) {
    int slot = findSlot(name);
    return new EntrySearch.LastChange(index.getSequence(slot), index.getTailPointer(slot));
  }

  /** Implements {@link ShardStorage#hasIndexCapacityFor}. */
  public boolean hasIndexCapacityFor(ChangePage page) {
    return !memory.exceedsTransferReserve()
        || page.changes().stream().map(StoredChange::change).noneMatch(this::mayEnlargeIndex);
  }

  private boolean mayEnlargeIndex(LogChange change) {
    LogState previous = getState(change.name());
    LogProperties summary =
        PropertySummary.summarizeProperties(change.applyTo(previous).properties());
    return index.getSequence(findSlot(change.name())) == 0
        || !(summary.isEmpty() || summary.equals(previous.properties()));
  }

  /**
   * Applies a committed change, unless the log already has it. One from before a split may belong
   * to a sibling, which decides by itself whether that record commits.
   */
  void applyChange(long sequence, LogChange change) {
    if (!range.containsName(change.name())) {
      return;
    }
    NameHasher.Fingerprint fingerprint = hasher.computeFingerprint(change.name());
    int slot = index.prepareSlot(fingerprint);
    IndexUpdate evicted = findEvictedRow(fingerprint, slot);
    if (!shared.pinnedRows.isEmpty()) {
      shared.pinnedRows.remove(fingerprint);
    }
    long previousSequence = evicted == null ? index.getSequence(slot) : evicted.sequence();
    if (sequence <= previousSequence) {
      return;
    }
    LogState previous =
        evicted == null ? index.getState(slot) : evicted.toState(LogProperties.EMPTY);
    boolean changesProperties = change.changesProperties(previous);
    LogState state =
        changesProperties
            ? applyToProperties(fingerprint, previous, change)
            : change.applyTo(previous);
    ChangeBuffer buffer = getActiveBuffer();
    int pointer = buffer.getNextPointer();
    int previousPointer = index.getTailPointer(slot);
    index.putState(slot, fingerprint, sequence, state, pointer);
    // A start may apply this update to an index that the deleted predecessor has left.
    boolean summaryChanged =
        !state.properties().equals(previous.properties())
            || (!previous.exists() && !state.properties().isEmpty());
    IndexUpdate update =
        IndexUpdate.of(fingerprint, sequence, state, summaryChanged, changesProperties);
    buffer.addChange(
        sequence, previousSequence, change, previousPointer, update, index.getLogCount());
    if (existenceListener != null && state.exists() != previous.exists()) {
      existenceListener.onExistenceChanged(change.name(), state.exists());
    }
    if (!previous.exists() || !state.exists() || summaryChanged || state.createdAfter() > 0) {
      chargeIndex();
    }
  }

  /** Updates the cached properties, and returns the state after {@code change}, summarized. */
  private LogState applyToProperties(
      NameHasher.Fingerprint fingerprint, LogState previous, LogChange change) {
    LogState state = change.applyTo(addCachedProperties(fingerprint, previous));
    LogProperties summary = PropertySummary.summarizeProperties(state.properties());
    boolean cacheable =
        PropertySummary.isPartial(summary) && !PropertySummary.isPartial(state.properties());
    PropertyCache.Key key = new PropertyCache.Key(replicaId, fingerprint);
    memory.properties().applyChange(key, change, cacheable ? state.properties() : null);
    return state.withProperties(summary);
  }

  private LogState addCachedProperties(NameHasher.Fingerprint fingerprint, LogState state) {
    LogProperties cached =
        PropertySummary.isPartial(state.properties())
            ? memory.properties().findProperties(new PropertyCache.Key(replicaId, fingerprint))
            : null;
    return cached == null ? state : state.withProperties(cached);
  }

  /** Removes an evicted log, or one of a dropped sibling, from the shared index. */
  public void removeLog(NameHasher.Fingerprint fingerprint) {
    index.removeLog(fingerprint);
    chargeIndex();
  }

  private void chargeIndex() {
    long heapBytes = shared.owners.isEmpty() ? 0 : index.estimateHeapBytes();
    memory.index().addBytes(heapBytes - shared.chargedIndexBytes);
    shared.chargedIndexBytes = heapBytes;
    int deletedLogCount = shared.owners.isEmpty() ? 0 : index.getDeletedLogCount();
    memory.addDeletedLogs(deletedLogCount - shared.chargedDeletedLogCount);
    shared.chargedDeletedLogCount = deletedLogCount;
  }

  /** Stores another copy of a change that has been applied before. */
  void restoreChange(StoredChange stored) {
    if (!range.containsName(stored.change().name())) {
      return;
    }
    ChangeBuffer buffer = getActiveBuffer();
    buffer.addChange(
        stored.sequence(),
        stored.sequence() - 1,
        stored.change(),
        buffer.getNextPointer(),
        IndexUpdate.NONE,
        index.getLogCount());
  }

  /** Returns the requested entries if they are among the log's last ones in memory, or null. */
  public @Nullable List<Entry> readTail(EntryRequest request) {
    int pointer = index.getTailPointer(findSlot(request.name()));
    ChangeBuffer buffer = findBuffer(pointer);
    if (buffer == null) {
      return null;
    }
    List<Entry> lastEntry =
        request.fromEntryNumber() == request.throughEntryNumber()
            ? buffer.findOnlyEntry(pointer, request.name(), request.fromEntryNumber())
            : null;
    return lastEntry != null ? lastEntry : readChain(request, buffer, pointer);
  }

  private static @Nullable List<Entry> readChain(
      EntryRequest request, ChangeBuffer lastBuffer, int lastPointer) {
    List<EncodedChange> newestFirst = new ArrayList<>();
    int pointer = lastPointer;
    int stepCount = 0;
    long selectedBytes = 0;
    for (ChangeBuffer buffer = lastBuffer; buffer != null; buffer = buffer.older) {
      for (; buffer.containsPointer(pointer); pointer = buffer.getPreviousPointer(pointer)) {
        EncodedChange change = buffer.readChange(pointer, request.name());
        if (change.key().lastEntryNumber() - change.entryCount() < request.throughEntryNumber()) {
          newestFirst.add(change);
          selectedBytes += change.length() + (long) Entry.OVERHEAD_BYTES * change.entryCount();
        }
        if (!change.key().name().equals(request.name())
            || ++stepCount + estimateStepCount(change, request) > MAX_TAIL_CHANGES
            || selectedBytes > MAX_TAIL_BYTES) {
          return null;
        }
        if (change.containsEntry(request.fromEntryNumber())) {
          return collectEntries(request, newestFirst);
        }
      }
    }
    return null;
  }

  /** Assumes that the changes before {@code change} have as many entries as it has. */
  private static long estimateStepCount(EncodedChange change, EntryRequest request) {
    long entryCount = change.key().lastEntryNumber() - request.fromEntryNumber();
    return Math.max(0, entryCount) / Math.max(1, change.entryCount());
  }

  /** Leaves a malformed change to the worker's read, which reports it. */
  private static @Nullable List<Entry> collectEntries(
      EntryRequest request, List<EncodedChange> newestFirst) {
    EntryCollector collector = new EntryCollector(request);
    try {
      for (int index = newestFirst.size() - 1; index >= 0; index--) {
        collector.addChange(newestFirst.get(index));
      }
    } catch (MalformedDataException _) {
      return null;
    }
    return collector.getEntries();
  }

  ChangeSearch.@Nullable Page searchTail(ChangeSearch search) {
    return search.searchTail(shared.newestBuffer, shared.maxEvictedSequence);
  }

  /** Returns the changes in memory, newest first. */
  public List<ChangeBuffer.Snapshot> snapshotBuffers() {
    List<ChangeBuffer.Snapshot> snapshots = new ArrayList<>();
    for (ChangeBuffer buffer = shared.newestBuffer; buffer != null; buffer = buffer.older) {
      snapshots.add(buffer.takeSnapshot());
    }
    return snapshots;
  }

  public NameHasher.Fingerprint computeFingerprint(LogName name) {
    return hasher.computeFingerprint(name);
  }

  int findTailPointer(NameHasher.Fingerprint fingerprint) {
    return index.getTailPointer(index.findSlot(fingerprint));
  }

  // The steps of the Prefetcher, each of which returns an arbitrary loaded value.

  long prefetchSlot(long fingerprintHigh) {
    return index.prefetchSlot(fingerprintHigh);
  }

  int prefetchNextRow() {
    return index.getLogCount()
        + (shared.newestBuffer == null
            ? 0
            : shared.newestBuffer.getPreviousPointer(shared.newestBuffer.getNextPointer() - 1));
  }

  @Nullable ChangeBuffer findBuffer(int pointer) {
    ChangeBuffer buffer = shared.newestBuffer;
    while (buffer != null && !buffer.containsPointer(pointer)) {
      buffer = buffer.older;
    }
    return buffer;
  }

  public void removeOldestBuffer() {
    ChangeBuffer newer = null;
    for (ChangeBuffer buffer = requireNonNull(shared.newestBuffer);
        buffer.older != null;
        buffer = buffer.older) {
      newer = buffer;
    }
    ChangeBuffer oldest = newer == null ? shared.newestBuffer : requireNonNull(newer.older);
    shared.maxEvictedSequence =
        Math.max(shared.maxEvictedSequence, oldest.takeSnapshot().maxSequence());
    if (newer == null) {
      shared.nextChangeNumber = shared.newestBuffer.getNextNumber();
      shared.newestBuffer = null;
    } else {
      newer.older = null;
    }
  }

  private int findSlot(LogName name) {
    return index.findSlot(hasher.computeFingerprint(name));
  }

  private ChangeBuffer getActiveBuffer() {
    Memtable active = memtables.getActive();
    if (shared.newestBuffer == null || !shared.newestBuffer.memtable.equals(active)) {
      long firstNumber =
          shared.newestBuffer == null
              ? shared.nextChangeNumber
              : shared.newestBuffer.getNextNumber();
      shared.newestBuffer = new ChangeBuffer(active, this, shared.newestBuffer, firstNumber);
      active.addBuffer(replicaId, shared.newestBuffer);
    }
    return shared.newestBuffer;
  }
}
