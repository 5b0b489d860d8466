package io.gemlog.storage;

import io.gemlog.protocol.LogName;

/** The arguments of {@link ShardStorage#readEntries}. */
record EntryRequest(LogName name, long fromEntryNumber, long throughEntryNumber, int maxBytes) {
  /** Returns whether the change at {@code key} precedes all requested entries. */
  boolean isBefore(StoreKey key) {
    int order = key.name().compareTo(name);
    return order < 0 || (order == 0 && key.lastEntryNumber() < fromEntryNumber);
  }

  /** Returns whether the change at {@code key} precedes the last requested entry. */
  boolean isBeforeEnd(StoreKey key) {
    int order = key.name().compareTo(name);
    return order < 0 || (order == 0 && key.lastEntryNumber() < throughEntryNumber);
  }
}
