package io.gemlog.server;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.replication.control.ClusterClock;
import io.gemlog.storage.ClientSessions;
import io.gemlog.storage.ShardStorage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Chooses the timestamps of a primary's appends, which never fall within a log. The shard's highest
 * timestamp is replicated, and is the lower bound for every log. If it is far ahead, after a wrong
 * clock or an import, each log's own last entry is the bound, so that the other logs keep the right
 * time. Owned by the loop. See journal/reads-by-time.md.
 */
final class EntryClock {
  /** Two servers' readings of the cluster's clock differ by at most about this much. */
  private static final long MAX_LEAD_MILLIS = 2_000;

  private static final int MAX_LOADED_TIMESTAMPS = 1024;
  private static final long UNKNOWN = Long.MIN_VALUE;

  private record EntryId(LogName name, long entryNumber) {}

  private final ClusterClock clock;
  private final ShardStorage storage;
  private final ClientSessions pendingSessions;
  private final SequencedMap<EntryId, Long> loadedTimestamps = new LinkedHashMap<>();
  private long clockMillis;

  EntryClock(ClusterClock clock, ShardStorage storage, ClientSessions pendingSessions) {
    this.clock = clock;
    this.storage = storage;
    this.pendingSessions = pendingSessions;
  }

  /** Reads the clock for the next append, and returns whether that depends on its log. */
  boolean readClock() {
    clockMillis = clock.getLatestMillis();
    return isShardAhead();
  }

  /** Returns whether {@link #getTimestampMillis} needs {@link #loadLastEntry} first. */
  boolean needsLastEntry(LogName name, LogState pendingState) {
    return findLowerBound(name, pendingState) == UNKNOWN;
  }

  /** Returns the timestamp for an append to a log that is in {@code pendingState}. */
  long getTimestampMillis(LogName name, LogState pendingState) {
    long bound = findLowerBound(name, pendingState);
    return Math.max(
        clockMillis, bound == UNKNOWN ? pendingSessions.getMaxTimestampMillis() : bound);
  }

  /** Reads the log's last entry, which must be committed, and passes on the name. */
  void loadLastEntry(LogName name, ShardStorage.Callback<LogName> callback) {
    long last = storage.getLogState(name).lastEntryNumber();
    storage.readEntries(
        name,
        last,
        last,
        /* maxBytes= */ 1,
        callback.withResultHandler(
            entries -> {
              loadedTimestamps.putLast(new EntryId(name, last), getBound(entries.getFirst()));
              if (loadedTimestamps.size() > MAX_LOADED_TIMESTAMPS) {
                loadedTimestamps.pollFirstEntry();
              }
              callback.onResult(name);
            }));
  }

  private boolean isShardAhead() {
    return pendingSessions.getMaxTimestampMillis() - MAX_LEAD_MILLIS > clockMillis;
  }

  private long findLowerBound(LogName name, LogState state) {
    long last = state.lastEntryNumber();
    if (!isShardAhead()) {
      return pendingSessions.getMaxTimestampMillis();
    }
    if (!state.exists() || last == state.createdAfter()) {
      return 0;
    }
    if (last < state.firstEntryNumber()) {
      return pendingSessions.getMaxTimestampMillis(); // The last entry is trimmed.
    }
    if (last > storage.getLogState(name).lastEntryNumber()) {
      return findUncommittedTimestamp(name);
    }
    List<Entry> inMemory = storage.findEntriesInMemory(name, last, last, /* maxBytes= */ 1);
    return inMemory != null
        ? getBound(inMemory.getFirst())
        : loadedTimestamps.getOrDefault(new EntryId(name, last), UNKNOWN);
  }

  private long findUncommittedTimestamp(LogName name) {
    for (long sequence = storage.getLastSequence(); ; sequence--) {
      if (storage.getRecord(sequence).change() instanceof LogChange.Append append
          && append.entries().count() > 0
          && append.name().equals(name)) {
        return Math.max(0, append.timestampMillis());
      }
    }
  }

  private static long getBound(Entry entry) {
    return Math.max(0, entry.timestampMillis());
  }
}
