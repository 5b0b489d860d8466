package io.gemlog.replication;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The states of the logs that a primary has changed recently, which include every log with an
 * uncommitted change. They are kept in two generations, so that a commit drops a whole map and
 * visits no log. Owned by the loop.
 */
final class PendingLogs {
  private Map<LogName, LogState> newer = new HashMap<>();
  private Map<LogName, LogState> older = Map.of();

  // The sequence of each generation's last change.
  private long newerSequence;
  private long olderSequence;

  /** Returns the state after the log's last change, or null if the storage has that state. */
  @Nullable LogState findState(LogName name) {
    LogState state = newer.get(name);
    return state != null || older.isEmpty() ? state : older.get(name);
  }

  void putState(LogName name, long sequence, LogState state) {
    newer.put(name, state);
    newerSequence = sequence;
  }

  void dropCommitted(long commitSequence) {
    if (olderSequence <= commitSequence) {
      older = newerSequence <= commitSequence ? Map.of() : newer;
      olderSequence = newerSequence;
      if (!newer.isEmpty()) {
        newer = new HashMap<>();
      }
    }
  }
}
