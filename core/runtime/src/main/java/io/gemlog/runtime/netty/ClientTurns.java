package io.gemlog.runtime.netty;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Serves the sockets of clients round robin, a few in each iteration. A save passes through several
 * iterations of its primary and its backups, which therefore must not grow with the number of
 * clients. Owned by the loop. See journal/client-turns.md.
 */
final class ClientTurns {
  /** The time that the turns of one iteration may always take. */
  static final long MIN_SLICE_NANOS = TimeUnit.MICROSECONDS.toNanos(120);

  /** After a long iteration, the turns may take this fraction of its time. */
  static final int ITERATION_FRACTION = 8;

  private final LongSupplier clock;
  private final Queue<Runnable> turns = new ArrayDeque<>();
  private long sliceEndNanos;
  private boolean backlogged;

  ClientTurns(LongSupplier clock) {
    this.clock = clock;
  }

  void addTurn(Runnable turn) {
    turns.add(turn);
  }

  boolean hasTurns() {
    return !turns.isEmpty();
  }

  /** Returns whether the last slice left turns waiting. */
  boolean isBacklogged() {
    return backlogged;
  }

  void runSlice() {
    if (hasTurns()) {
      long startNanos = clock.getAsLong();
      long sliceNanos =
          Math.max(
              MIN_SLICE_NANOS, backlogged ? (startNanos - sliceEndNanos) / ITERATION_FRACTION : 0);
      do {
        turns.remove().run();
        sliceEndNanos = clock.getAsLong();
      } while (hasTurns() && sliceEndNanos - startNanos < sliceNanos);
      backlogged = hasTurns();
    }
  }
}
