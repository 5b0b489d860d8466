package io.gemlog.client;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryRange;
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
 * @param range all entries that the request's bounds selected. A limit on entries or bytes may have
 *     ended {@code entries} earlier
 */
public record LogSlice(LogState state, List<Entry> entries, long branchId, EntryRange range) {
  /** Creates the result of a read that has no upper bound. */
  public LogSlice(LogState state, List<Entry> entries) {
    this(
        state,
        entries,
        0,
        new EntryRange(
            entries.isEmpty() ? state.lastEntryNumber() + 1 : entries.get(0).number(),
            state.lastEntryNumber()));
  }

  public LogIdentity getIdentity() {
    return new LogIdentity(state.createdAfter(), branchId);
  }

  /** Returns the position after these entries, or the start of the range if there are none. */
  public LogCursor getCursor() {
    return LogCursor.of(
        entries.isEmpty() ? range.firstEntryNumber() - 1 : entries.get(entries.size() - 1).number(),
        getIdentity());
  }

  /**
   * Returns whether no entry of the range followed these at the instant of the read. True if there
   * are none.
   */
  public boolean isAtEnd() {
    return entries.isEmpty() || entries.get(entries.size() - 1).number() == range.lastEntryNumber();
  }
}
