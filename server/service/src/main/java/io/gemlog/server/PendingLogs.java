package io.gemlog.server;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.runtime.MemoryAccount;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The states of the logs that a primary has changed recently, which include every log with an
 * uncommitted change. They are kept in two generations, so that a commit drops a whole map and
 * visits no log. Owned by the loop.
 */
final class PendingLogs {
  private final MemoryAccount propertyMemory;
  private Map<LogName, LogState> newer = new HashMap<>();
  private Map<LogName, LogState> older = Map.of();

  // The sequence of each generation's last change.
  private long newerSequence;
  private long olderSequence;

  // The memory of each generation's properties.
  private long newerBytes;
  private long olderBytes;

  PendingLogs(MemoryAccount propertyMemory) {
    this.propertyMemory = propertyMemory;
  }

  /** Returns the state after the log's last change, or null if the storage has that state. */
  @Nullable LogState findState(LogName name) {
    LogState state = newer.get(name);
    return state != null || older.isEmpty() ? state : older.get(name);
  }

  /** Returns why the properties of {@code state} cannot be retained now, or null. */
  @Nullable String findOverload(LogName name, LogState state) {
    long bytes = state.properties().estimateHeapBytes();
    if (bytes == 0 || propertyMemory.hasCapacity(bytes)) {
      return null;
    }
    // A pending state shares nearly all of its memory with its successor.
    LogState pending = findState(name);
    return pending != null && !PropertySummary.isPartial(pending.properties())
        ? null
        : propertyMemory.describeRefusal(bytes);
  }

  void putState(LogName name, long sequence, LogState state) {
    LogState previous = newer.put(name, state);
    long addedBytes =
        state.properties().estimateHeapBytes()
            - (previous == null ? 0 : previous.properties().estimateHeapBytes());
    newerBytes += addedBytes;
    propertyMemory.addBytes(addedBytes);
    newerSequence = sequence;
  }

  void dropCommitted(long commitSequence) {
    if (olderSequence <= commitSequence) {
      older = newerSequence <= commitSequence ? Map.of() : newer;
      olderSequence = newerSequence;
      long keptBytes = older.isEmpty() ? 0 : newerBytes;
      propertyMemory.addBytes(keptBytes - newerBytes - olderBytes);
      olderBytes = keptBytes;
      newerBytes = 0;
      if (!newer.isEmpty()) {
        newer = new HashMap<>();
      }
    }
  }
}
