package io.gemlog.storage.memtable;

import io.gemlog.protocol.LogName;
import io.gemlog.storage.BinarySearch;
import io.gemlog.storage.change.ChangeCursor;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.StoreKey;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Sorts the changes of a {@link ChangeBuffer} and iterates over them. */
public final class BufferCursor implements ChangeCursor {
  private static final int PREFETCH_COUNT = 16;

  private final ChangeTable table;

  /** The high bits of a change's hash, biased for signed comparison, above its index. */
  private final long[] sortKeys;

  private final long indexMask;
  private int count;
  private int position;
  private @Nullable LogName lastName;

  @SuppressWarnings("UnusedVariable") // See Prefetcher.loadLines.
  private int prefetchedSum;

  /** Selects the changes whose name hash passes {@code hashFilter}. */
  public BufferCursor(ChangeBuffer.Snapshot buffer, LongPredicate hashFilter) {
    table = buffer.table();
    indexMask = -1L >>> Long.numberOfLeadingZeros(buffer.count() | 1);
    long[] selected = new long[Math.min(buffer.count(), 64)];
    for (int index = 0; index < buffer.count(); index++) {
      long hash = table.getHash(index);
      if (hashFilter.test(hash)) {
        if (count == selected.length) {
          selected = Arrays.copyOf(selected, Math.min(buffer.count(), 8 * count));
        }
        selected[count++] = ((hash ^ Long.MIN_VALUE) & ~indexMask) | index;
      }
    }
    sortKeys = selected;
    Arrays.sort(sortKeys, 0, count);
    sortAllTies(buffer);
  }

  private void sortAllTies(ChangeBuffer.Snapshot buffer) {
    for (int start = 0, end = 1; end <= count; end++) {
      if (end == count || ((sortKeys[start] ^ sortKeys[end]) & ~indexMask) != 0) {
        if (!isChain(buffer, start, end)) {
          sortTies(start, end);
        }
        start = end;
      }
    }
  }

  @Override
  public @Nullable EncodedChange seek(Predicate<StoreKey> isBefore) {
    position = BinarySearch.findBoundary(position, count, i -> isBefore.test(readKey(sortKeys[i])));
    return getCurrent();
  }

  @Override
  public @Nullable EncodedChange next() {
    prefetchChanges(++position);
    return getCurrent();
  }

  private @Nullable EncodedChange getCurrent() {
    return position < count ? readChange(sortKeys[position]) : null;
  }

  /** Key order is scattered over the slabs, so each change would be a cache miss of its own. */
  private void prefetchChanges(int start) {
    if (start % PREFETCH_COUNT == 0) {
      for (int index = start; index < Math.min(start + PREFETCH_COUNT, count); index++) {
        prefetchedSum += table.prefetchChange(getRow(sortKeys[index]));
      }
    }
  }

  private StoreKey readKey(long sortKey) {
    return readChange(sortKey).key();
  }

  private EncodedChange readChange(long sortKey) {
    EncodedChange change = table.readChange(getRow(sortKey), lastName);
    lastName = change.key().name();
    return change;
  }

  /** Commit order is key order, unless the hash bits of two logs collide or a repair intervened. */
  private void sortTies(int start, int end) {
    if (!isSorted(start, end)) {
      List<Long> sorted =
          Arrays.stream(sortKeys, start, end)
              .boxed()
              .sorted(Comparator.comparing(this::readKey))
              .toList();
      for (int index = start; index < end; index++) {
        sortKeys[index] = sorted.get(index - start);
      }
    }
  }

  /** Shows from the rows alone that ties are in order, which spares a pass over the changes. */
  private boolean isChain(ChangeBuffer.Snapshot buffer, int start, int end) {
    for (int index = start + 1; index < end; index++) {
      if (!buffer.isSuccessor(getRow(sortKeys[index]), getRow(sortKeys[index - 1]))) {
        return false;
      }
    }
    return true;
  }

  private int getRow(long sortKey) {
    return (int) (sortKey & indexMask);
  }

  private boolean isSorted(int start, int end) {
    StoreKey previous = readKey(sortKeys[start]);
    for (int index = start + 1; index < end; index++) {
      prefetchChanges(index);
      StoreKey key = readKey(sortKeys[index]);
      if (previous.compareTo(key) > 0) {
        return false;
      }
      previous = key;
    }
    return true;
  }
}
