package io.gemlog.client;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogState;
import java.util.List;

/**
 * The result of a read.
 *
 * @param state the log at the instant of the read, with its properties only from {@link
 *     GemlogClient#readWithProperties}
 * @param entries consecutive entries, in ascending order
 * @param branchId the branch of the shard's history that was read
 */
public record LogSlice(LogState state, List<Entry> entries, long branchId) {
  public LogSlice(LogState state, List<Entry> entries) {
    this(state, entries, 0);
  }

  public LogIdentity getIdentity() {
    return new LogIdentity(state.createdAfter(), branchId);
  }

  /** Returns the position after these entries, or the end of the log if there are none. */
  public LogCursor getCursor() {
    return LogCursor.of(
        entries.isEmpty() ? state.lastEntryNumber() : entries.get(entries.size() - 1).number(),
        getIdentity());
  }

  /** Returns whether no entry followed these at the instant of the read. True if there are none. */
  public boolean isAtEnd() {
    return entries.isEmpty() || entries.get(entries.size() - 1).number() == state.lastEntryNumber();
  }
}
