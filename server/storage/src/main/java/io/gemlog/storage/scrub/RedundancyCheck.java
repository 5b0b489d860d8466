package io.gemlog.storage.scrub;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.LostEntries;
import io.gemlog.storage.ChunkId;
import io.gemlog.storage.change.ChangeCursor;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.StoreKey;
import io.gemlog.storage.index.DeletedNames;
import io.gemlog.storage.index.IndexCompactor;
import io.gemlog.storage.index.IndexUpdate;
import io.gemlog.storage.index.LogIndex;
import io.gemlog.storage.index.NameHasher;
import io.gemlog.storage.property.PropertyLoader;
import io.gemlog.storage.read.QueryExecutor;
import io.gemlog.storage.read.ShardView;
import io.gemlog.storage.run.Chunk;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.ResetTable;
import io.gemlog.storage.run.Run;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/**
 * Tests whether a replica needs nothing of its damaged chunks. It applies all other changes as a
 * learner would, and compares each log with the index, the reset tables and the property runs,
 * which are stored apart from the blocks. Runs on a worker, and reads the whole replica. See
 * journal/overlapping-corrupt-blocks.md.
 *
 * @param encodedIndex the index at the instant of the query's view
 * @param propertyRuns null if they are incomplete, which fails the check of a log that needs them
 */
public record RedundancyCheck(
    List<Chunk> damagedChunks,
    IndexCompactor.Replacement encodedIndex,
    Function<LogName, NameHasher.Fingerprint> fingerprints,
    @Nullable List<Run> propertyRuns)
    implements QueryExecutor.Query<Boolean> {

  private record IndexedLog(long sequence, LogState state) {}

  /** The result of applying the changes of one log. */
  private static final class Replay {
    final LogName name;
    LogState state = LogState.NEVER_WRITTEN;
    long lastSequence;
    long resetSequence;

    /** The highest first entry number that a trim or delete has set. */
    long trimEntryNumber = 1;

    Replay(LogName name) {
      this.name = name;
    }

    void applyChange(long sequence, LogChange change) {
      if (change instanceof LogChange.Append append && append.marksLostEntries()) {
        // The marker of a salvage would hide a gap that precedes it.
        long firstLost = LostEntries.decodeEntry(append.toEntries().getFirst()).firstEntryNumber();
        state =
            firstLost == state.lastEntryNumber() + 1
                ? state
                : state.withEntryRange(firstLost, firstLost - 1);
      }
      state = change.applyTo(state);
      lastSequence = sequence;
      switch (change) {
        case LogChange.Reset reset -> {
          resetSequence = sequence;
          trimEntryNumber = Math.max(trimEntryNumber, reset.state().firstEntryNumber());
        }
        case LogChange.Trim trim -> trimEntryNumber = trim.firstEntryNumber();
        case LogChange.Append _ -> {}
      }
    }

    /** Without the trimmed entries, the state alone would not show that a trim is missing. */
    boolean includesResets(ResetTable resets) {
      return !resets.isObsolete(new StoreKey(name, resetSequence, 0), /* hasEntries= */ false)
          && !resets.isTrimmed(new StoreKey(name, lastSequence, trimEntryNumber));
    }
  }

  @Override
  public Boolean run(ShardView view) throws DamagedChunkException {
    try {
      return compareLogs(view);
    } catch (IOException _) {
      return false;
    }
  }

  private boolean compareLogs(ShardView view) throws DamagedChunkException, IOException {
    LogIndex index = new LogIndex();
    index.reserveCapacity(encodedIndex.logCount());
    index.applyUpdates(new ByteReader(encodedIndex.updates()), /* onRemoval= */ _ -> {});
    ResetTable resets = ResetTable.load(view.runs(), view.replicaId());
    Set<ChunkId> skippedChunks = new HashSet<>(view.repairedChunks());
    damagedChunks.forEach(chunk -> skippedChunks.add(chunk.getId()));
    ChangeCursor cursor = view.skipChunks(skippedChunks).includeSiblings().openFullCursor();
    long logCount = 0;
    for (EncodedChange change = cursor.seekFirst(); change != null; ) {
      Replay replay = new Replay(change.key().name());
      for (; change != null && change.key().name().equals(replay.name); change = cursor.next()) {
        replay.applyChange(change.key().sequence(), change.decodeChange());
      }
      // The index also has the siblings' logs, and may have removed those of a dropped sibling.
      IndexedLog indexed = findLog(index, replay.name);
      logCount += indexed.sequence() > 0 ? 1 : 0;
      if (view.range().containsName(replay.name)
          && mayBeDamaged(replay.name)
          && !(matchesIndex(replay, indexed, view) && replay.includesResets(resets))) {
        return false;
      }
    }
    return logCount == countLogs(index) && resets.getUnreadableRuns().isEmpty();
  }

  /** The evicted names stay on the disk, since they may not fit the heap. */
  private IndexedLog findLog(LogIndex index, LogName name) throws IOException {
    NameHasher.Fingerprint fingerprint = fingerprints.apply(name);
    int slot = index.findSlot(fingerprint);
    DeletedNames deleted = encodedIndex.deletedNames();
    IndexUpdate evicted =
        deleted == null || index.getSequence(slot) > 0 ? null : deleted.findRow(fingerprint);
    return evicted == null
        ? new IndexedLog(index.getSequence(slot), index.getState(slot))
        : new IndexedLog(evicted.sequence(), evicted.toState(LogProperties.EMPTY));
  }

  private long countLogs(LogIndex index) throws IOException {
    MutableLong count = new MutableLong(index.getLogCount());
    DeletedNames deleted = encodedIndex.deletedNames();
    if (deleted != null) {
      deleted.forEachRow(row -> count.addAndGet(index.containsLog(row.fingerprint()) ? 0 : 1));
    }
    return count.get();
  }

  private boolean mayBeDamaged(LogName name) {
    return damagedChunks.stream().anyMatch(chunk -> chunk.getRange().includesName(name));
  }

  /** A gap in the entries raises the replayed first entry number. */
  private boolean matchesIndex(Replay replay, IndexedLog indexed, ShardView view) {
    LogState expected = indexed.state();
    return replay.lastSequence == indexed.sequence()
        && replay.state.withoutProperties().equals(expected.withoutProperties())
        && replay.state.properties().equals(findProperties(replay.name, expected, view));
  }

  private @Nullable LogProperties findProperties(LogName name, LogState summary, ShardView view) {
    if (!PropertySummary.isPartial(summary.properties())) {
      return summary.properties();
    }
    try {
      return propertyRuns == null ? null : PropertyLoader.readPatches(view, propertyRuns, name);
    } catch (DamagedChunkException _) {
      return null;
    }
  }
}
