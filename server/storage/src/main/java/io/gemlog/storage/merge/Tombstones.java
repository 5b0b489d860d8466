package io.gemlog.storage.merge;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.StoreKey;
import io.gemlog.storage.run.RunWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * What a merge keeps of the consecutive obsolete changes of a log: the last delete, and the last
 * property update without its keys and values. An interrupted subscription needs them to learn that
 * its condition may have been false. Of a trimmed log it also keeps the key of the append with the
 * last trimmed entry, which proves that a cursor there is older than a recovery. Owned by one
 * worker.
 */
final class Tombstones {
  private static final long TRIM_END_TIMESTAMP = LogChange.Append.ERASED_UPDATES_TIMESTAMP + 1;

  private enum Kind {
    DELETE,
    UPDATE,
    TRIM_END
  }

  private record Tombstone(StoreKey key, Kind kind, boolean erasesUpdates) {
    LogChange toChange() {
      long last = key.lastEntryNumber();
      if (kind == Kind.DELETE) {
        return LogChange.Reset.ofDelete(key.name(), last);
      }
      return erasesUpdates
          ? LogChange.Append.ofErasedUpdates(key.name(), last)
          : new LogChange.Append(
              key.name(), last + 1, TRIM_END_TIMESTAMP, EntryBatch.EMPTY, LogProperties.EMPTY);
    }
  }

  private final RunWriter writer;

  /** At most one of each kind, of one log, in key order. */
  private final List<Tombstone> pending = new ArrayList<>();

  Tombstones(RunWriter writer) {
    this.writer = writer;
  }

  /** Returns whether a merge may keep {@code change} although it is obsolete. */
  static boolean isTombstone(EncodedChange change) {
    return isDelete(change) || marksErasedUpdates(change) || isMarker(change, TRIM_END_TIMESTAMP);
  }

  static boolean isDelete(EncodedChange change) {
    return !change.isAppend()
        && change.decodeChange() instanceof LogChange.Reset reset
        && !reset.state().exists();
  }

  private static boolean marksErasedUpdates(EncodedChange change) {
    return isMarker(change, LogChange.Append.ERASED_UPDATES_TIMESTAMP);
  }

  private static boolean isMarker(EncodedChange change, long timestampMillis) {
    return change.isAppend()
        && change.entryCount() == 0
        && change.timestampMillis() == timestampMillis;
  }

  /** {@code endsTrim} is whether the log's retained entries directly follow {@code change}. */
  void addObsoleteChange(EncodedChange change, boolean endsTrim) throws IOException {
    if (!pending.isEmpty() && !pending.getFirst().key().name().equals(change.key().name())) {
      writeTombstones();
    }
    boolean hasUpdates =
        marksErasedUpdates(change) || (change.isAppend() && !change.hasOnlyEntries());
    if (isDelete(change)) {
      addTombstone(new Tombstone(change.key(), Kind.DELETE, /* erasesUpdates= */ false));
    } else if (endsTrim
        && (change.entryCount() > 0 || isTombstone(change))
        && pending.stream().noneMatch(tombstone -> tombstone.kind() == Kind.TRIM_END)) {
      pending.removeIf(tombstone -> hasUpdates && tombstone.kind() == Kind.UPDATE);
      addTombstone(new Tombstone(change.key(), Kind.TRIM_END, hasUpdates));
    } else if (hasUpdates) {
      addTombstone(new Tombstone(change.key(), Kind.UPDATE, /* erasesUpdates= */ true));
    }
  }

  private void addTombstone(Tombstone added) {
    pending.removeIf(tombstone -> tombstone.kind() == added.kind());
    pending.add(added);
  }

  /** Must precede each change that the merge keeps, and the end of the section. */
  void writeTombstones() throws IOException {
    while (!pending.isEmpty()) {
      Tombstone tombstone = pending.removeFirst();
      writer.addChange(EncodedChange.of(tombstone.key().sequence(), tombstone.toChange()));
    }
  }
}
