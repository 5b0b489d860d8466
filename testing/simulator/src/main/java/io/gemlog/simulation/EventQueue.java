package io.gemlog.simulation;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Actions in the order of their times, and then of their insertion. It is a 4-ary heap of primitive
 * keys: a {@code PriorityQueue} of objects took about 8% of a simulation's time.
 */
final class EventQueue {
  private static final int ARITY = 4;
  private static final int INITIAL_CAPACITY = 64;

  private long[] timesNanos = new long[INITIAL_CAPACITY];
  private long[] sequences = new long[INITIAL_CAPACITY];
  private @Nullable Runnable[] actions = new Runnable[INITIAL_CAPACITY];
  private int size;
  private long nextSequence;

  boolean isEmpty() {
    return size == 0;
  }

  /** The queue must not be empty. */
  long getFirstTimeNanos() {
    return timesNanos[0];
  }

  void addEvent(long timeNanos, Runnable action) {
    if (size == actions.length) {
      timesNanos = Arrays.copyOf(timesNanos, 2 * size);
      sequences = Arrays.copyOf(sequences, 2 * size);
      actions = Arrays.copyOf(actions, 2 * size);
    }
    int index = size++;
    while (index > 0 && timeNanos < timesNanos[(index - 1) / ARITY]) {
      moveEvent((index - 1) / ARITY, index);
      index = (index - 1) / ARITY;
    }
    timesNanos[index] = timeNanos;
    sequences[index] = nextSequence++;
    actions[index] = action;
  }

  /** The queue must not be empty. */
  Runnable removeFirst() {
    Runnable first = requireNonNull(actions[0]);
    int last = --size;
    int index = 0;
    for (int child = 1; child < last; child = ARITY * index + 1) {
      int earliest = child;
      for (int sibling = child + 1; sibling < Math.min(child + ARITY, last); sibling++) {
        earliest = isBefore(sibling, earliest) ? sibling : earliest;
      }
      if (isBefore(last, earliest)) {
        break;
      }
      moveEvent(earliest, index);
      index = earliest;
    }
    moveEvent(last, index);
    actions[last] = null;
    return first;
  }

  private boolean isBefore(int left, int right) {
    return timesNanos[left] < timesNanos[right]
        || (timesNanos[left] == timesNanos[right] && sequences[left] < sequences[right]);
  }

  private void moveEvent(int source, int target) {
    timesNanos[target] = timesNanos[source];
    sequences[target] = sequences[source];
    actions[target] = actions[source];
  }
}
