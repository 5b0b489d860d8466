package io.gemlog.storage;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.storage.index.LogIndex;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a shard: committed state, followed by a suffix of uncommitted records.
 *
 * <p>Queries see committed state only. A restart may move the commit point back, turning committed
 * records into uncommitted ones again, but it keeps every record through the durable sequence.
 */
public interface ShardStorage extends RecordLog {
  /** What each log counts against {@code log-index-size}. */
  int INDEX_BYTES_PER_LOG = LogIndex.MAX_BYTES_PER_LOG;

  /** What a TTL, an expiry time or a retention adds to that. */
  int INDEX_BYTES_PER_TIMER = LogIndex.TIMER_BYTES;

  /** Receives the result of a query on the event loop; at once, if memory suffices to serve it. */
  interface Callback<T> {
    void onResult(T result);

    /** The data is damaged, or the shard was dropped meanwhile. */
    void onUnavailable(String reason);

    /** Returns a callback that passes its result to {@code handler}, and a failure to this one. */
    default <R> Callback<R> withResultHandler(Consumer<R> handler) {
      return new Callback<>() {
        @Override
        public void onResult(R result) {
          handler.accept(result);
        }

        @Override
        public void onUnavailable(String reason) {
          Callback.this.onUnavailable(reason);
        }
      };
    }
  }

  /**
   * A transfer in progress, which survives restarts.
   *
   * @param remaining the changes still to be fetched
   */
  record Transfer(ShardSnapshot snapshot, ChangeRange remaining) {}

  /** Returns the committed sessions, which the caller must not modify. */
  ClientSessions getSessions();

  /** Returns whether any log can expire or has a retention, without reading the disk. */
  boolean hasExpiringLogs();

  /** Returns whether this replica or a sibling has the copy of a fork, without reading the disk. */
  boolean hasUnfinishedForks();

  /** Returns the shortest TTL of any log, or -1 if none has one, without reading the disk. */
  long getMinTtlSeconds();

  /** Loads the queue of uncommitted records into the CPU cache, and returns an arbitrary value. */
  long prefetchRecords();

  /** Hints that the log's state and last entry are about to be read, together with other logs. */
  void requestPrefetch(LogName name);

  /** Loads the logs of {@link #requestPrefetch} into the CPU cache, those of other shards too. */
  void prefetchRequestedLogs();

  /** Returns the state of a log, with a {@link PropertySummary}, without reading the disk. */
  LogState getLogState(LogName name);

  /** Returns whether a log exists. Unlike its state, that takes no file read for a deleted name. */
  boolean hasLog(LogName name);

  /** Like {@link #getLogState}, but every absent log counts as unwritten, which takes no read. */
  default LogState getLiveLogState(LogName name) {
    return hasLog(name) ? getLogState(name) : LogState.NEVER_WRITTEN;
  }

  /**
   * Reads the state of a deleted name that has left the memory, and returns false if the disk
   * fails. Any other use of that state would then stop the server. The state stays in memory while
   * the name has an uncommitted record. Otherwise each task of the loop must load it again.
   */
  boolean tryLoadLogState(LogName name);

  /** Like {@link #tryLoadLogState}, for the logs of any number of {@code changes}. */
  boolean tryLoadLogStates(List<StoredChange> changes);

  @Override
  default boolean tryPrepareCommit(ShardRecord record) {
    if (record.change() instanceof LogChange change && !tryLoadLogState(change.name())) {
      return false;
    }
    return record.slotChanges().isEmpty()
        || record.slotChanges().stream().allMatch(slot -> tryLoadLogState(slot.name()));
  }

  /** Returns all properties of a log, if memory holds them, or null. */
  @Nullable LogProperties findProperties(LogName name);

  /**
   * Reads the properties of a log into memory, and passes its name to the callback. Of several that
   * wait for one log, at least the first then gets a result from {@link #findProperties}.
   */
  void loadProperties(LogName name, Callback<LogName> callback);

  /** Returns the sequence of a log's last committed change, or 0. */
  long getLogSequence(LogName name);

  /**
   * Reads the entries from {@code fromEntryNumber} through {@code throughEntryNumber}, all of which
   * exist now. The result ends early with the entry at which its cost reaches {@code maxBytes}, or
   * with the last that has been read ahead. A later trim or delete does not affect it.
   */
  void readEntries(
      LogName name,
      long fromEntryNumber,
      long throughEntryNumber,
      int maxBytes,
      Callback<List<Entry>> callback);

  /**
   * Finds the log's retained entries from the first whose timestamp is at least {@code
   * sinceMillis}, up to and excluding the first whose timestamp is at least {@code untilMillis}.
   * {@link Long#MIN_VALUE} and {@link Long#MAX_VALUE} respectively need no search.
   */
  void findTimeRange(
      LogName name, long sinceMillis, long untilMillis, Callback<EntryRange> callback);

  /** Returns what {@link #readEntries} would, if memory holds it, or null. */
  @Nullable List<Entry> findEntriesInMemory(
      LogName name, long fromEntryNumber, long throughEntryNumber, int maxBytes);

  /**
   * Lists, in order, the first {@code maxNames} existing logs with {@code prefix} after {@code
   * afterName}.
   */
  void listLogs(
      String prefix, @Nullable LogName afterName, int maxNames, Callback<List<LogName>> callback);

  /** Returns the first names of {@code range} if memory holds them, or null. */
  NameRange.@Nullable Page findSortedLogsInMemory(NameRange range);

  /**
   * Reads all names for {@link #findSortedLogsInMemory}, and returns the first of {@code range}. It
   * makes an earlier scan of this shard that is still running unavailable.
   */
  void scanSortedLogs(NameRange range, Callback<NameRange.Page> callback);

  /** Runs the next step of {@code measurement}, in turn with the scans of listings. */
  void advanceMeasurement(SizeMeasurement measurement, Callback<SizeMeasurement> callback);

  /** Lists like {@link #listLogs}, and includes the names of deleted logs. */
  void listNames(
      String prefix, @Nullable LogName afterName, int maxNames, Callback<List<LogName>> callback);

  /** Returns all names of {@code search} if a short search of memory finds them, or null. */
  ChangeSearch.@Nullable Page findChangedLogsInMemory(ChangeSearch search);

  /** Reads the first names of {@code search}, among the changes that are committed now. */
  void scanChangedLogs(ChangeSearch search, Callback<ChangeSearch.Page> callback);

  /**
   * Reads the first changes of {@code range}, which ends at or below the commit sequence, until
   * they reach {@code maxBytes}. Changes that a committed reset has made obsolete may be missing.
   * Once the callback has returned, the next call for any shard may reuse the page's memory.
   */
  void readChanges(ChangeRange range, int maxBytes, Callback<ChangePage> callback);

  /** Reads like {@link #readChanges}, but omits the damaged blocks of {@code abandonedChunks}. */
  void readIntactChanges(
      ChangeRange range, Set<ChunkId> abandonedChunks, int maxBytes, Callback<ChangePage> callback);

  /** Reads like {@link #readChanges}, but omits the blocks that are known to be damaged. */
  default void readIntactChanges(ChangeRange range, int maxBytes, Callback<ChangePage> callback) {
    Set<ChunkId> damagedChunks =
        getDamagedRanges().stream().map(DamagedRange::chunkId).collect(Collectors.toSet());
    readIntactChanges(range, damagedChunks, maxBytes, callback);
  }

  /**
   * Returns an upper bound of the sequences whose changes were copied from another replica. Such a
   * copy can omit an obsolete property update whose tombstone has a higher sequence than the copy.
   */
  long getMaxCopiedSequence();

  /** Returns about the size of the shard's changes in the runs, without reading the disk. */
  long estimateSizeBytes();

  /** Returns the commit position and the sessions at it. */
  ShardSnapshot takeSnapshot();

  /**
   * Starts a transfer to {@code snapshot}, which is ahead of the commit point, replacing any other.
   */
  void beginTransfer(ShardSnapshot snapshot);

  /**
   * Returns the transfer in progress, or null. It ends if the commit point reaches its snapshot.
   */
  @Nullable Transfer getTransfer();

  /**
   * Stores the next page of the transfer, skipping the changes that a log already has.
   *
   * <p>The last page moves the commit point to the snapshot and installs its sessions. The records
   * after that point are kept if the suffix holds the snapshot's position, and discarded otherwise.
   */
  void addTransferPage(ChangePage page);

  /** Returns false if {@code page} would enlarge an index that is far beyond its capacity. */
  boolean hasIndexCapacityFor(ChangePage page);

  /** The changes of a damaged chunk. Another chunk may have an equal range. */
  record DamagedRange(ChunkId chunkId, ChangeRange range) {}

  /** Returns the ranges that failed their checksum and are not yet repaired. */
  List<DamagedRange> getDamagedRanges();

  /**
   * Returns {@code changes}, which are in key order, without those that an intact chunk holds. A
   * damaged range can include far more changes than its chunk.
   */
  void selectMissingChanges(List<StoredChange> changes, Callback<List<StoredChange>> callback);

  /**
   * Passes true if the replica provably needs no change of {@code ranges} that it lacks elsewhere.
   * This reads the whole replica.
   */
  void checkRedundancy(List<DamagedRange> ranges, Callback<Boolean> callback);

  /** Stores further copies of {@code changes}, which are part of a damaged range. */
  void restoreChanges(List<StoredChange> changes);

  /**
   * Replaces a damaged {@code range}, given those of its {@code changes} that are not yet restored.
   */
  void repairRange(DamagedRange range, List<StoredChange> changes);
}
