package io.gemlog.storage.change;

import io.gemlog.storage.run.DamagedChunkException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Merges cursors, and yields a key only once: a repair may store a second copy of a change. Damage
 * in one cursor fails the merge only at the first key that it may hide.
 */
public final class MergingCursor implements ChangeCursor {
  private record Head(EncodedChange change, ChangeCursor cursor) implements Comparable<Head> {
    @Override
    public int compareTo(Head other) {
      return change.key().compareTo(other.change.key());
    }
  }

  private interface Move {
    @Nullable EncodedChange moveCursor(ChangeCursor cursor) throws DamagedChunkException;
  }

  private final List<ChangeCursor> unpositioned;
  private final Predicate<DamagedChunkException> isIrrelevant;

  /** What has ended some of the cursors. */
  private final List<DamagedChunkException> deferredDamage = new ArrayList<>();

  /** The lowest head. It stays out of the queue, since its successor is usually the next lowest. */
  private @Nullable Head lowest;

  private final PriorityQueue<Head> otherHeads = new PriorityQueue<>();

  public MergingCursor(List<? extends ChangeCursor> cursors) {
    this(cursors, _ -> false);
  }

  /**
   * Ignores the damage that {@code isIrrelevant} accepts, and so may omit changes from there on.
   */
  public MergingCursor(
      List<? extends ChangeCursor> cursors, Predicate<DamagedChunkException> isIrrelevant) {
    unpositioned = new ArrayList<>(cursors);
    this.isIrrelevant = isIrrelevant;
  }

  @Override
  public @Nullable EncodedChange seek(Predicate<StoreKey> isBefore) throws DamagedChunkException {
    Move seek = cursor -> cursor.seek(isBefore);
    while (!unpositioned.isEmpty()) {
      ChangeCursor cursor = unpositioned.removeLast();
      if (lowest != null) {
        otherHeads.add(lowest);
      }
      advanceCursor(cursor, seek);
    }
    while (lowest != null && isBefore.test(lowest.change.key())) {
      advanceCursor(lowest.cursor, seek);
    }
    return loadLowest();
  }

  @Override
  public @Nullable EncodedChange next() throws DamagedChunkException {
    StoreKey key = Objects.requireNonNull(lowest).change.key();
    while (lowest != null && isSameChange(lowest.change.key(), key)) {
      advanceCursor(lowest.cursor, ChangeCursor::next);
    }
    return loadLowest();
  }

  /** Only the key of a waiting head stays valid, since cursors may share an array. */
  private @Nullable EncodedChange loadLowest() throws DamagedChunkException {
    for (DamagedChunkException damage : deferredDamage) {
      if (lowest == null || !damage.startsAfter(lowest.change.key().toChangeKey())) {
        throw damage;
      }
    }
    return lowest == null ? null : lowest.cursor.seekFirst();
  }

  private void advanceCursor(ChangeCursor cursor, Move move) {
    try {
      replaceLowest(move.moveCursor(cursor), cursor);
    } catch (DamagedChunkException e) {
      if (!isIrrelevant.test(e)) {
        deferredDamage.add(e);
      }
      replaceLowest(null, cursor);
    }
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
