package io.gemlog.server;

import io.gemlog.protocol.EncodedEntries;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.runtime.MemoryAccount;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last entries of one log, until its subscriptions have been offered them. Owned by the loop.
 */
final class RecentEntries {
  /** Beyond this cost, subscriptions read the entries from the storage, in pages. */
  private static final int MAX_COST_BYTES = 2 * QueryScheduler.MAX_RESPONSE_BYTES;

  /** An append and its growing encoding take up to this many times their cost. */
  private static final int MEMORY_FACTOR = 4;

  /** A change without its name and property updates, which are not charged. */
  private record Append(long firstEntryNumber, long timestampMillis, EntryBatch entries) {}

  private final MemoryAccount memory;
  private List<Append> appends = List.of();
  private long costBytes;
  private int markedCount;

  /** Holds the first {@link #encodedCount} appends. */
  private EncodedEntries.@Nullable Builder encoded;

  private int encodedCount;

  /** The result of {@link #encoded}, which all subscriptions of a round share. */
  private List<Entry> entries = List.of();

  RecentEntries(MemoryAccount memory) {
    this.memory = memory;
  }

  long getCostBytes() {
    return costBytes;
  }

  /** Marks the appends that every subscription will have been offered at the end of a round. */
  void markAppends() {
    markedCount = appends.size();
  }

  void removeMarkedAppends() {
    removeAppends(markedCount);
  }

  /** Adds the log's latest append. Unless it fits and continues the others, those are dropped. */
  void addAppend(LogChange.Append append) {
    long bytes = append.entries().getCostBytes();
    if (!appends.isEmpty() && !(hasCapacity(bytes) && continuesLastAppend(append))) {
      removeAppends(appends.size());
    }
    if (hasCapacity(bytes)) {
      if (appends.isEmpty()) {
        appends = new ArrayList<>(1);
      }
      appends.add(
          new Append(append.firstEntryNumber(), append.timestampMillis(), append.entries()));
      addCost(bytes);
    }
  }

  private boolean hasCapacity(long bytes) {
    return costBytes + bytes <= MAX_COST_BYTES && memory.hasCacheCapacity(MEMORY_FACTOR * bytes);
  }

  private boolean continuesLastAppend(LogChange.Append append) {
    Append last = appends.getLast();
    return last.firstEntryNumber() + last.entries().count() == append.firstEntryNumber();
  }

  private void removeAppends(int count) {
    markedCount = 0;
    for (int index = 0; index < count; index++) {
      addCost(-appends.get(index).entries().getCostBytes());
    }
    appends =
        count == appends.size()
            ? List.of()
            : new ArrayList<>(appends.subList(count, appends.size()));
    encoded = null;
    entries = List.of();
    encodedCount = 0;
  }

  /** Returns consecutive entries up to the end of the log, or none. */
  List<Entry> getEntries() {
    if (encodedCount == appends.size()) {
      return entries;
    }
    if (encoded == null) {
      encoded = new EncodedEntries.Builder((int) costBytes);
    }
    for (; encodedCount < appends.size(); encodedCount++) {
      Append append = appends.get(encodedCount);
      append.entries().addTo(encoded, append.firstEntryNumber(), append.timestampMillis());
    }
    entries = encoded.build();
    return entries;
  }

  private void addCost(long bytes) {
    costBytes += bytes;
    memory.addCachedBytes(MEMORY_FACTOR * bytes);
  }
}
