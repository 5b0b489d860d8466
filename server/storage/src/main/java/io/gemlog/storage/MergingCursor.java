package io.gemlog.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Merges cursors, and yields a key only once: a repair may store a second copy of a change. */
final class MergingCursor implements ChangeCursor {
  private record Head(EncodedChange change, ChangeCursor cursor) implements Comparable<Head> {
    @Override
    public int compareTo(Head other) {
      return change.key().compareTo(other.change.key());
    }
  }

  private final List<ChangeCursor> unpositioned;

  /** The lowest head. It stays out of the queue, since its successor is usually the next lowest. */
  private @Nullable Head lowest;

  private final PriorityQueue<Head> otherHeads = new PriorityQueue<>();

  MergingCursor(List<? extends ChangeCursor> cursors) {
    unpositioned = new ArrayList<>(cursors);
  }

  @Override
  public @Nullable EncodedChange seek(Predicate<StoreKey> isBefore) throws DamagedChunkException {
    while (!unpositioned.isEmpty()) {
      ChangeCursor cursor = unpositioned.removeLast();
      if (lowest != null) {
        otherHeads.add(lowest);
      }
      replaceLowest(cursor.seek(isBefore), cursor);
    }
    while (lowest != null && isBefore.test(lowest.change.key())) {
      replaceLowest(lowest.cursor.seek(isBefore), lowest.cursor);
    }
    return loadLowest();
  }

  @Override
  public @Nullable EncodedChange next() throws DamagedChunkException {
    StoreKey key = Objects.requireNonNull(lowest).change.key();
    while (lowest != null && isSameChange(lowest.change.key(), key)) {
      replaceLowest(lowest.cursor.next(), lowest.cursor);
    }
    return loadLowest();
  }

  /** Only the key of a waiting head stays valid, since cursors may share an array. */
  private @Nullable EncodedChange loadLowest() throws DamagedChunkException {
    return lowest == null ? null : lowest.cursor.seekFirst();
  }

  /** Two logs can share a sequence: that of a reset which a second salvage has added. */
  private static boolean isSameChange(StoreKey left, StoreKey right) {
    return left.sequence() == right.sequence() && left.name().equals(right.name());
  }

  private void replaceLowest(@Nullable EncodedChange change, ChangeCursor cursor) {
    lowest = change == null ? otherHeads.poll() : new Head(change, cursor);
    if (lowest != null && !otherHeads.isEmpty() && otherHeads.element().compareTo(lowest) < 0) {
      otherHeads.add(lowest);
      lowest = otherHeads.remove();
    }
  }
}
