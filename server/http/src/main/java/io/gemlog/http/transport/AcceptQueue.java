package io.gemlog.http.transport;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The accepted connections that wait for their turn. Under overload the newest go first: in the
 * kernel's order, each would be served just before or after its client gives it up. Owned by the
 * loop. See journal/reconnection-storms.md.
 *
 * @param <T> a connection
 */
final class AcceptQueue<T> {
  /** Each takes the loop 0.1 to 1 ms. */
  static final int MAX_STARTS_PER_ITERATION = 32;

  private static final int MAX_COUNT = 8192;

  /** After this, which exceeds the browser client's timeouts, a connection goes first. */
  static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Also the least wait before a test, since a client may close its side after its request. */
  static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  interface Handler<T> {
    void startConnection(T connection);

    /** Closes {@code connection}, and returns true, if its client has closed it. */
    boolean discardIfAbandoned(T connection);
  }

  private record Waiter<T>(T connection, long acceptNanos) {}

  private final LongSupplier clock;
  private final Handler<T> handler;
  private final Deque<Waiter<T>> waiters = new ArrayDeque<>();
  private long nextSweepNanos = Long.MIN_VALUE;

  AcceptQueue(LongSupplier clock, Handler<T> handler) {
    this.clock = clock;
    this.handler = handler;
  }

  void addConnection(T connection) {
    waiters.add(new Waiter<>(connection, clock.getAsLong()));
  }

  /**
   * Returns whether another may wait, if the limit on connections admits {@code freeCount} more.
   */
  boolean hasCapacity(int freeCount) {
    return waiters.size() < Math.clamp(freeCount, MAX_STARTS_PER_ITERATION, MAX_COUNT);
  }

  /** Gives the turns of one iteration, and returns whether connections are left. */
  boolean startConnections() {
    long nowNanos = clock.getAsLong();
    if (nowNanos >= nextSweepNanos) {
      nextSweepNanos = nowNanos + SWEEP_INTERVAL_NANOS;
      waiters.removeIf(waiter -> discardIfAbandoned(waiter, nowNanos));
    }
    for (int turns = MAX_STARTS_PER_ITERATION; turns > 0 && !waiters.isEmpty(); turns--) {
      boolean takesOldest =
          waiters.size() <= turns || nowNanos - waiters.getFirst().acceptNanos >= MAX_WAIT_NANOS;
      Waiter<T> waiter = takesOldest ? waiters.removeFirst() : waiters.removeLast();
      if (!discardIfAbandoned(waiter, nowNanos)) {
        handler.startConnection(waiter.connection);
      }
    }
    return !waiters.isEmpty();
  }

  private boolean discardIfAbandoned(Waiter<T> waiter, long nowNanos) {
    return nowNanos - waiter.acceptNanos >= SWEEP_INTERVAL_NANOS
        && handler.discardIfAbandoned(waiter.connection);
  }
}
