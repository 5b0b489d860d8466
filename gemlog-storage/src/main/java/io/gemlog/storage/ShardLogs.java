package io.gemlog.storage;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.StoredChange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The logs of one replica in memory: their index and their recent changes. Owned by the loop. */
final class ShardLogs {
  /** Limits the work of a read on the loop. A longer one goes to a worker. */
  private static final int MAX_TAIL_CHANGES = 256;

  private static final int MAX_TAIL_BYTES = 1 << 20;

  final long replicaId;

  private final LogIndex index;
  private final NameHasher hasher;
  private final Memtables memtables;
  private @Nullable ChangeBuffer newestBuffer;
  private boolean dropped;

  ShardLogs(long replicaId, LogIndex index, NameHasher hasher, Memtables memtables) {
    this.replicaId = replicaId;
    this.index = index;
    this.hasher = hasher;
    this.memtables = memtables;
  }

  boolean isDropped() {
    return dropped;
  }

  void markDropped() {
    dropped = true;
  }

  LogState getState(LogName name) {
    return index.getState(findSlot(name));
  }

  boolean hasProperties() {
    return index.hasProperties();
  }

  /** Returns the sequence of the log's last change, or 0. */
  long getLastSequence(LogName name) {
    return index.getSequence(findSlot(name));
  }

  /** Applies a committed change, unless the log already has it. */
  void applyChange(long sequence, LogChange change) {
    NameHasher.Fingerprint fingerprint = hasher.computeFingerprint(change.name());
    int slot = index.prepareSlot(fingerprint);
    if (sequence <= index.getSequence(slot)) {
      return;
    }
    LogState previous = index.getState(slot);
    LogState state = change.applyTo(previous);
    ChangeBuffer buffer = getActiveBuffer();
    int pointer = buffer.getNextPointer();
    int previousPointer = index.getTailPointer(slot);
    index.putState(slot, fingerprint, sequence, state, pointer);
    boolean propertiesChanged = !state.properties().equals(previous.properties());
    IndexUpdate update = IndexUpdate.of(fingerprint, sequence, state, propertiesChanged);
    buffer.addChange(sequence, change, previousPointer, update, index.getLogCount());
  }

  /** Stores another copy of a change that has been applied before. */
  void restoreChange(StoredChange stored) {
    ChangeBuffer buffer = getActiveBuffer();
    buffer.addChange(
        stored.sequence(),
        stored.change(),
        buffer.getNextPointer(),
        IndexUpdate.NONE,
        index.getLogCount());
  }

  /** Returns the requested entries if they are among the log's last ones in memory, or null. */
  @Nullable List<Entry> readTail(EntryRequest request) {
    List<EncodedChange> newestFirst = new ArrayList<>();
    int pointer = index.getTailPointer(findSlot(request.name()));
    int stepCount = 0;
    int selectedBytes = 0;
    for (ChangeBuffer buffer = newestBuffer; buffer != null; buffer = buffer.older) {
      for (; buffer.containsPointer(pointer); pointer = buffer.getPreviousPointer(pointer)) {
        EncodedChange change = buffer.readChange(pointer, request.name());
        if (change.key().lastEntryNumber() - change.entryCount() < request.throughEntryNumber()) {
          newestFirst.add(change);
          selectedBytes += change.length();
        }
        if (!change.key().name().equals(request.name())
            || ++stepCount + estimateStepCount(change, request) > MAX_TAIL_CHANGES
            || selectedBytes > MAX_TAIL_BYTES) {
          return null;
        }
        if (change.containsEntry(request.fromEntryNumber())) {
          return collectEntries(request, newestFirst.reversed());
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
      EntryRequest request, List<EncodedChange> changes) {
    EntryCollector collector = new EntryCollector(request);
    try {
      changes.forEach(collector::addChange);
    } catch (MalformedDataException _) {
      return null;
    }
    return collector.getEntries();
  }

  /** Returns the changes that no run holds yet, newest first. */
  List<ChangeBuffer.Snapshot> snapshotUnflushedBuffers() {
    List<ChangeBuffer.Snapshot> snapshots = new ArrayList<>(2);
    for (ChangeBuffer buffer = newestBuffer; buffer != null; buffer = buffer.older) {
      if (buffer.memtable.isFlushed()) {
        break;
      }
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
        + (newestBuffer == null ? 0 : prefetchRow(newestBuffer.getNextPointer() - 1));
  }

  int prefetchRow(int pointer) {
    ChangeBuffer buffer = findBuffer(pointer);
    return buffer == null ? 0 : buffer.getPreviousPointer(pointer);
  }

  int prefetchChange(int pointer) {
    ChangeBuffer buffer = findBuffer(pointer);
    return buffer == null ? 0 : buffer.prefetchChange(pointer);
  }

  private @Nullable ChangeBuffer findBuffer(int pointer) {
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
    if (newer == null) {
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
      newestBuffer = new ChangeBuffer(active, this, newestBuffer);
      active.addBuffer(replicaId, newestBuffer);
    }
    return newestBuffer;
  }
}
