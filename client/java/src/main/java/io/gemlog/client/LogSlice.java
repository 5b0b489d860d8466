package io.gemlog.client;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogState;
import java.util.List;

/**
 * The result of a read.
 *
 * @param state the log at the instant of the read, with its properties only from {@link
 *     GemlogClient#readWithProperties}
 * @param entries consecutive entries, in ascending order
 */
public record LogSlice(LogState state, List<Entry> entries) {
  /** Returns whether no entry followed these at the instant of the read. True if there are none. */
  public boolean isAtEnd() {
    return entries.isEmpty() || entries.get(entries.size() - 1).number() == state.lastEntryNumber();
  }
}
