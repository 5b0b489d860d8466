package io.gemlog.storage.merge;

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
 * its condition may have been false. Owned by one worker.
 */
final class Tombstones {
  private record Tombstone(StoreKey key, boolean isDelete) {
    LogChange toChange() {
      return isDelete
          ? LogChange.Reset.ofDelete(key.name(), key.lastEntryNumber())
          : LogChange.Append.ofErasedUpdates(key.name(), key.lastEntryNumber());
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
    return isDelete(change) || marksErasedUpdates(change);
  }

  static boolean isDelete(EncodedChange change) {
    return !change.isAppend()
        && change.decodeChange() instanceof LogChange.Reset reset
        && !reset.state().exists();
  }

  private static boolean marksErasedUpdates(EncodedChange change) {
    return change.isAppend()
        && change.entryCount() == 0
        && change.timestampMillis() == LogChange.Append.ERASED_UPDATES_TIMESTAMP;
  }

  void addObsoleteChange(EncodedChange change) throws IOException {
    boolean isDelete = isDelete(change);
    if (isDelete || marksErasedUpdates(change) || (change.isAppend() && !change.hasOnlyEntries())) {
      if (!pending.isEmpty() && !pending.getFirst().key().name().equals(change.key().name())) {
        writeTombstones();
      }
      pending.removeIf(tombstone -> tombstone.isDelete() == isDelete);
      pending.add(new Tombstone(change.key(), isDelete));
    }
  }

  /** Must precede each change that the merge keeps, and the end of the section. */
  void writeTombstones() throws IOException {
    while (!pending.isEmpty()) {
      Tombstone tombstone = pending.removeFirst();
      writer.addChange(EncodedChange.of(tombstone.key().sequence(), tombstone.toChange()));
    }
  }
}
