package io.gemlog.http.transport;

import static java.util.Objects.requireNonNull;

import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.MemoryAccount;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** The bodies and pages of one loop that wait for memory, oldest first. Owned by that loop. */
final class MemoryQueue implements PageMemory {
  /** Other loops release memory without notice. */
  static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** While other bodies complete, one waits for up to this many timeouts. */
  private static final int MAX_TIMEOUT_COUNT = 5;

  private record Waiter(BooleanSupplier mayResume, Runnable onResume, long startNanos) {}

  private final EventLoop loop;
  private final BufferBudget budget;
  private final Map<Object, Waiter> waiters = new LinkedHashMap<>();
  private boolean pollScheduled;
  private long completedBodyCount;
  private long lastCompletionNanos;

  MemoryQueue(EventLoop loop, BufferBudget budget) {
    this.loop = loop;
    this.budget = budget;
  }

  boolean containsBody(RequestBody body) {
    return !waiters.isEmpty() && waiters.containsKey(body);
  }

  /** Returns whether {@code body}, which is waiting, must be refused. */
  boolean isOverdue(RequestBody body, long timeoutNanos) {
    long startNanos = requireNonNull(waiters.get(body)).startNanos();
    long nowNanos = loop.getNanoTime();
    return nowNanos - Math.max(startNanos, lastCompletionNanos) >= timeoutNanos
        || (nowNanos - startNanos) / MAX_TIMEOUT_COUNT >= timeoutNanos;
  }

  /**
   * Returns whether more of {@code body} may arrive. Otherwise {@code onResume} runs once it may,
   * or once the body has been released.
   */
  boolean admitBody(RequestBody body, Runnable onResume) {
    if (containsBody(body)) {
      return false;
    }
    if (!body.needsReservation() || (waiters.isEmpty() && body.tryReserve())) {
      return true;
    }
    waiters.put(
        body,
        new Waiter(
            () -> !body.needsReservation() || body.tryReserve(), onResume, loop.getNanoTime()));
    schedulePoll();
    return false;
  }

  @Override
  public boolean hasCapacity(long bytes) {
    return bytes <= MemoryAccount.SMALL_BYTES || budget.hasCapacity(bytes, BufferBudget.Use.PAGE);
  }

  @Override
  public boolean tryReserve(long bytes) {
    boolean fits = budget.hasCapacity(bytes, BufferBudget.Use.PAGE);
    budget.addUsage(fits ? bytes : 0);
    return fits;
  }

  @Override
  public void reserveInTurn(long bytes, BooleanSupplier isNeeded, LongConsumer onResume) {
    Runnable resumeAction =
        () -> {
          long reservedBytes = isNeeded.getAsBoolean() ? bytes : 0;
          budget.addUsage(reservedBytes);
          onResume.accept(reservedBytes);
        };
    waiters.put(
        resumeAction,
        new Waiter(
            () -> hasCapacity(bytes) || !isNeeded.getAsBoolean(),
            resumeAction,
            loop.getNanoTime()));
    schedulePoll();
  }

  @Override
  public void releaseReservation(long bytes) {
    budget.addUsage(-bytes);
  }

  private void schedulePoll() {
    if (!pollScheduled && !waiters.isEmpty()) {
      pollScheduled = true;
      loop.schedule(POLL_INTERVAL_NANOS, this::resumeWaiters);
    }
  }

  private void resumeWaiters() {
    pollScheduled = false;
    long count = budget.completedBodyCount.get();
    if (count > completedBodyCount) {
      completedBodyCount = count;
      lastCompletionNanos = loop.getNanoTime();
    }
    for (Object key : List.copyOf(waiters.keySet())) {
      Waiter waiter = requireNonNull(waiters.get(key));
      if (waiter.mayResume().getAsBoolean()) {
        waiters.remove(key);
        waiter.onResume().run();
      }
    }
    schedulePoll();
  }
}
