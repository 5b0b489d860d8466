package io.gemlog.storage;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.storage.change.StoreKey;
import java.util.List;

/** The arguments of {@link ShardStorage#readEntries}. */
public record EntryRequest(
    LogName name, long fromEntryNumber, long throughEntryNumber, int maxBytes) {
  /** Returns the result, or its start, given some {@code entries} from the first requested one. */
  public List<Entry> selectPage(List<Entry> entries) {
    int maxCount = (int) Math.min(entries.size(), throughEntryNumber - fromEntryNumber + 1);
    int count =
        BinarySearch.findBoundary(
            1, maxCount, size -> Entry.getCostBytes(entries.subList(0, size)) < maxBytes);
    return entries.subList(0, count);
  }

  /** Returns whether the change at {@code key} precedes all requested entries. */
  public boolean isBefore(StoreKey key) {
    int order = key.name().compareTo(name);
    return order < 0 || (order == 0 && key.lastEntryNumber() < fromEntryNumber);
  }

  /** Returns whether the change at {@code key} precedes the last requested entry. */
  public boolean isBeforeEnd(StoreKey key) {
    int order = key.name().compareTo(name);
    return order < 0 || (order == 0 && key.lastEntryNumber() < throughEntryNumber);
  }
}
