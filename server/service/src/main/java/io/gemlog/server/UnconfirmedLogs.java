package io.gemlog.server;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.UnconfirmedLogNames;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the logs in which the salvages of a shard stored unconfirmed entries. Owned by the loop.
 */
final class UnconfirmedLogs {
  private static final int MAX_LISTED_NAMES = 8;

  /** Each name takes up to 65,536 hashes on average. */
  private static final int MAX_CACHED_LOGS = 256;

  private final ShardStorage storage;
  private final int salvageCount;
  private final int maxShardCount;
  private final SequencedMap<LogName, List<LogName>> namesByLog = new LinkedHashMap<>();

  UnconfirmedLogs(ShardStorage storage, int salvageCount, int maxShardCount) {
    this.storage = storage;
    this.salvageCount = salvageCount;
    this.maxShardCount = maxShardCount;
  }

  /** Returns the end of the error message of the sealed {@code log}, which may be empty. */
  String describeUnconfirmedLogs(LogName log) {
    if (!storage.hasLog(log)) {
      return "";
    }
    List<LogName> stored = namesByLog.computeIfAbsent(log, this::findStoredNames);
    if (stored == null) {
      return "; a listing may show its unconfirmed entries in names with "
          + UnconfirmedLogNames.INFIX;
    }
    if (namesByLog.size() > MAX_CACHED_LOGS) {
      namesByLog.pollFirstEntry();
    }
    String names =
        stored.stream()
            .filter(storage::hasLog)
            .map(name -> "log=" + name)
            .collect(Collectors.joining(" and "));
    String description =
        names.isEmpty() ? "" : "; entries that the salvage could not confirm are in " + names;
    return stored.size() < MAX_LISTED_NAMES
        ? description
        : description + "; a listing may show more names with " + UnconfirmedLogNames.INFIX;
  }

  /** Returns null if the state of a deleted name is unreadable. */
  private @Nullable List<LogName> findStoredNames(LogName log) {
    List<LogName> names = new ArrayList<>();
    for (int salvageIndex = 0; salvageIndex < salvageCount; salvageIndex++) {
      for (int partIndex = 0; names.size() < MAX_LISTED_NAMES; partIndex++) {
        LogName name = UnconfirmedLogNames.createName(log, salvageIndex, partIndex, maxShardCount);
        if (!storage.tryLoadLogState(name)) {
          return null;
        }
        if (storage.getLogSequence(name) == 0) {
          break;
        }
        names.add(name);
      }
    }
    return names;
  }
}
