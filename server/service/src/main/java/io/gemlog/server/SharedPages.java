package io.gemlog.server;

import io.gemlog.protocol.EncodedEntries;
import io.gemlog.protocol.Entry;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.storage.EntryRequest;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The pages that the lagging subscriptions of one log have read from the storage, so that each page
 * is read and encoded once for all of them. Committed entries never change and their numbers are
 * never reused, so no page becomes invalid. Owned by the loop. See journal/large-fan-out.md.
 */
final class SharedPages {
  static final int MAX_BYTES = 8 << 20;

  /** A shorter part of a page would cost a message for few entries, unless it ends the request. */
  static final int MIN_PART_BYTES = 16 << 10;

  /** A page's objects, and its entry in the map. */
  private static final int PAGE_OVERHEAD_BYTES = 160;

  private final MemoryAccount memory;

  /** By first entry number. No page contains another, so their ends are in the same order. */
  private final NavigableMap<Long, List<Entry>> pages = new TreeMap<>();

  private long chargedBytes;

  SharedPages(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Returns the start of the result of {@code request}, or null if the storage must be read. */
  @Nullable List<Entry> findEntries(EntryRequest request) {
    long from = request.fromEntryNumber();
    Map.Entry<Long, List<Entry>> floor = pages.floorEntry(from);
    if (floor == null || getEndNumber(floor.getValue()) <= from) {
      return null;
    }
    List<Entry> page = floor.getValue();
    List<Entry> part = request.selectPage(page.subList((int) (from - floor.getKey()), page.size()));
    return getEndNumber(part) > request.throughEntryNumber()
            || Entry.getCostBytes(part) >= Math.min(request.maxBytes(), MIN_PART_BYTES)
        ? part
        : null;
  }

  /** Keeps consecutive {@code entries} if they fit, in place of the pages with the oldest ones. */
  void addPage(List<Entry> entries) {
    long first = Entry.getFirstNumber(entries);
    long end = getEndNumber(entries);
    Map.Entry<Long, List<Entry>> floor = pages.floorEntry(first);
    if (floor != null && getEndNumber(floor.getValue()) >= end) {
      return;
    }
    for (var next = pages.ceilingEntry(first);
        next != null && getEndNumber(next.getValue()) <= end;
        next = pages.ceilingEntry(first)) {
      removePage(next);
    }
    long bytes = measurePage(entries);
    while (!hasCapacity(bytes) && !pages.isEmpty()) {
      removePage(pages.firstEntry());
    }
    if (hasCapacity(bytes)) {
      // A result may be a view of a far larger array.
      pages.put(first, EncodedEntries.copyOf(entries));
      addCharge(bytes);
    }
  }

  void releaseMemory() {
    pages.clear();
    addCharge(-chargedBytes);
  }

  private boolean hasCapacity(long bytes) {
    return chargedBytes + bytes <= MAX_BYTES && memory.hasCacheCapacity(bytes);
  }

  private void removePage(Map.Entry<Long, List<Entry>> page) {
    pages.remove(page.getKey());
    addCharge(-measurePage(page.getValue()));
  }

  private void addCharge(long bytes) {
    chargedBytes += bytes;
    memory.addCachedBytes(bytes);
  }

  private static long measurePage(List<Entry> page) {
    return PAGE_OVERHEAD_BYTES + Entry.getCostBytes(page);
  }

  private static long getEndNumber(List<Entry> page) {
    return Entry.getFirstNumber(page) + page.size();
  }
}
