package io.gemlog.storage;

import java.util.ArrayList;
import java.util.List;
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
  private final PriorityQueue<Head> heads = new PriorityQueue<>();

  MergingCursor(List<? extends ChangeCursor> cursors) {
    unpositioned = new ArrayList<>(cursors);
  }

  @Override
  public @Nullable EncodedChange seek(Predicate<StoreKey> isBefore) throws DamagedChunkException {
    while (!unpositioned.isEmpty()) {
      ChangeCursor cursor = unpositioned.removeLast();
      addHead(cursor.seek(isBefore), cursor);
    }
    while (!heads.isEmpty() && isBefore.test(heads.element().change.key())) {
      ChangeCursor cursor = heads.remove().cursor;
      addHead(cursor.seek(isBefore), cursor);
    }
    return getCurrent();
  }

  @Override
  public @Nullable EncodedChange next() throws DamagedChunkException {
    long sequence = heads.element().change.key().sequence();
    do {
      ChangeCursor cursor = heads.remove().cursor;
      addHead(cursor.next(), cursor);
    } while (!heads.isEmpty() && heads.element().change.key().sequence() == sequence);
    return getCurrent();
  }

  private @Nullable EncodedChange getCurrent() {
    return heads.isEmpty() ? null : heads.element().change;
  }

  private void addHead(@Nullable EncodedChange change, ChangeCursor cursor) {
    if (change != null) {
      heads.add(new Head(change, cursor));
    }
  }
}
