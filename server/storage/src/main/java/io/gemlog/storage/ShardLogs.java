package io.gemlog.storage;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.StoredChange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The logs of one replica in memory: their index and their recent changes. Owned by the loop. */
final class ShardLogs {
  /**
   * Each change costs dependent cache misses. Beyond this many, a worker is cheaper for the loop.
   */
  private static final int MAX_TAIL_CHANGES = 32;

  private static final int MAX_TAIL_BYTES = 1 << 20;

  /** Learns of each committed creation and deletion of a log. */
  interface ExistenceListener {
    void onExistenceChanged(LogName name, boolean exists);
  }

  final long replicaId;

  private final LogMemory memory;
  private final LogIndex index;
  private final NameHasher hasher;
  private final Memtables memtables;
  private @Nullable ChangeBuffer newestBuffer;

  /** Continues the numbers of the changes once no buffer is left. */
  private long nextChangeNumber = 1;

  /** The highest sequence in a buffer that has left memory since the start. */
  private long maxEvictedSequence;

  private long chargedIndexBytes;
  private @Nullable ExistenceListener existenceListener;
  private boolean dropped;

  ShardLogs(
      long replicaId, LogIndex index, NameHasher hasher, Memtables memtables, LogMemory memory) {
    this.replicaId = replicaId;
    this.index = index;
    this.hasher = hasher;
    this.memtables = memtables;
    this.memory = memory;
    chargeIndex(index.estimateHeapBytes());
  }

  void setExistenceListener(ExistenceListener listener) {
    existenceListener = listener;
  }

  boolean isDropped() {
    return dropped;
  }

  void markDropped() {
    dropped = true;
    chargeIndex(0);
  }

  LogState getState(LogName name) {
    return index.getState(findSlot(name));
  }

  /** Implements {@link ShardStorage#findProperties}. */
  @Nullable LogProperties findProperties(LogName name) {
    NameHasher.Fingerprint fingerprint = hasher.computeFingerprint(name);
    LogProperties properties =
        addCachedProperties(fingerprint, index.getState(index.findSlot(fingerprint))).properties();
    return PropertySummary.isPartial(properties) ? null : properties;
  }

  IndexCompactor.Replacement encodeIndex() {
    return new IndexCompactor.Replacement(
        index.getLogCount(), ByteWriter.encode(index::writeAllUpdates));
  }

  boolean hasExpiringLogs() {
    return index.hasExpiringLogs();
  }

  long getMinTtlSeconds() {
    return index.getMinTtlSeconds();
  }

  /** Returns the sequence of the log's last change, or 0. */
  long getLastSequence(LogName name) {
    return index.getSequence(findSlot(name));
  }

  EntrySearch.LastChange getLastChange(LogName name) {
    int slot = findSlot(name);
    return new EntrySearch.LastChange(index.getSequence(slot), index.getTailPointer(slot));
  }

  /** Implements {@link ShardStorage#hasIndexCapacityFor}. */
  boolean hasIndexCapacityFor(ChangePage page) {
    return !memory.exceedsTransferReserve()
        || page.changes().stream().map(StoredChange::change).noneMatch(this::mayEnlargeIndex);
  }

  private boolean mayEnlargeIndex(LogChange change) {
    LogState previous = getState(change.name());
    LogProperties summary =
        PropertySummary.summarizeProperties(change.applyTo(previous).properties());
    return getLastSequence(change.name()) == 0
        || !(summary.isEmpty() || summary.equals(previous.properties()));
  }

  /** Applies a committed change, unless the log already has it. */
  void applyChange(long sequence, LogChange change) {
    NameHasher.Fingerprint fingerprint = hasher.computeFingerprint(change.name());
    int slot = index.prepareSlot(fingerprint);
    long previousSequence = index.getSequence(slot);
    if (sequence <= previousSequence) {
      return;
    }
    LogState previous = index.getState(slot);
    boolean changesProperties = change.changesProperties(previous);
    LogState state =
        changesProperties
            ? applyToProperties(fingerprint, previous, change)
            : change.applyTo(previous);
    ChangeBuffer buffer = getActiveBuffer();
    int pointer = buffer.getNextPointer();
    int previousPointer = index.getTailPointer(slot);
    index.putState(slot, fingerprint, sequence, state, pointer);
    boolean summaryChanged = !state.properties().equals(previous.properties());
    IndexUpdate update =
        IndexUpdate.of(fingerprint, sequence, state, summaryChanged, changesProperties);
    buffer.addChange(
        sequence, previousSequence, change, previousPointer, update, index.getLogCount());
    if (existenceListener != null && state.exists() != previous.exists()) {
      existenceListener.onExistenceChanged(change.name(), state.exists());
    }
    if (previousSequence == 0 || summaryChanged || state.createdAfter() > 0) {
      chargeIndex(dropped ? 0 : index.estimateHeapBytes());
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

  private void chargeIndex(long heapBytes) {
    memory.index().addBytes(heapBytes - chargedIndexBytes);
    chargedIndexBytes = heapBytes;
  }

  /** Stores another copy of a change that has been applied before. */
  void restoreChange(StoredChange stored) {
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
  @Nullable List<Entry> readTail(EntryRequest request) {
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
    return search.searchTail(newestBuffer, maxEvictedSequence);
  }

  /** Returns the changes in memory, newest first. */
  List<ChangeBuffer.Snapshot> snapshotBuffers() {
    List<ChangeBuffer.Snapshot> snapshots = new ArrayList<>();
    for (ChangeBuffer buffer = newestBuffer; buffer != null; buffer = buffer.older) {
      snapshots.add(buffer.takeSnapshot());
    }
    return snapshots;
  }

  NameHasher.Fingerprint computeFingerprint(LogName name) {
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
        + (newestBuffer == null
            ? 0
            : newestBuffer.getPreviousPointer(newestBuffer.getNextPointer() - 1));
  }

  @Nullable ChangeBuffer findBuffer(int pointer) {
    ChangeBuffer buffer = newestBuffer;
    while (buffer != null && !buffer.containsPointer(pointer)) {
      buffer = buffer.older;
    }
    return buffer;
  }

  void removeOldestBuffer() {
    ChangeBuffer newer = null;
    for (ChangeBuffer buffer = requireNonNull(newestBuffer);
        buffer.older != null;
        buffer = buffer.older) {
      newer = buffer;
    }
    ChangeBuffer oldest = newer == null ? newestBuffer : requireNonNull(newer.older);
    maxEvictedSequence = Math.max(maxEvictedSequence, oldest.takeSnapshot().maxSequence());
    if (newer == null) {
      nextChangeNumber = newestBuffer.getNextNumber();
      newestBuffer = null;
    } else {
      newer.older = null;
    }
  }

  private int findSlot(LogName name) {
    return index.findSlot(hasher.computeFingerprint(name));
  }

  private ChangeBuffer getActiveBuffer() {
    Memtable active = memtables.getActive();
    if (newestBuffer == null || !newestBuffer.memtable.equals(active)) {
      long firstNumber = newestBuffer == null ? nextChangeNumber : newestBuffer.getNextNumber();
      newestBuffer = new ChangeBuffer(active, this, newestBuffer, firstNumber);
      active.addBuffer(replicaId, newestBuffer);
    }
    return newestBuffer;
  }
}
