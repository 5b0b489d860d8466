package io.gemlog.runtime.netty;

import io.gemlog.runtime.FairExecutor.Priority;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time that one loop spends on clients among their tasks, by priority and then round
 * robin. Deliveries and reads get the time that writes leave of an iteration, so a loop that lacks
 * capacity delays them, and not the writes. Owned by the loop. See journal/saves-first.md.
 */
final class FairScheduler {
  /**
   * How long the messages of all clients may be handled straight from their sockets, in one
   * iteration.
   */
  static final long INPUT_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  static final long QUANTUM_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  /** Writes and held input get this, or twice the time of the flushes to many clients. */
  static final long MAX_WRITE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /**
   * The limit of an iteration's length, of which a write waits for about one and a half. It rises
   * while tasks are left over, since each iteration makes system calls for each client.
   */
  static final long MIN_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  static final long MAX_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** With few clients, the limit is at most this multiple of the time of their flushes. */
  static final int MAX_FLUSH_FACTOR = 12;

  static final long LIMIT_STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  /**
   * What deliveries and reads get together, however long the rest of the iteration is. It rises by
   * half as much as the limit.
   */
  static final long MIN_BUDGET_NANOS = 4 * QUANTUM_NANOS;

  /**
   * Up to this, they also get half of the time by which the rest of a backlogged iteration exceeds
   * the limit. A gateway's input has no limit, and would otherwise leave them a tenth of the loop.
   */
  static final long MAX_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final int RESERVE_DIVISOR = 4;

  private final LongSupplier clock;
  private final Runnable taskListener;
  private final Queue<Runnable> writeTasks = new ArrayDeque<>();

  /**
   * For deliveries and then for reads: the new tasks, and the <i>backlog</i> of those that have
   * used a whole quantum. Behind thousands of short tasks these would starve, and among them they
   * would make the iterations of a quiet loop long.
   */
  private final List<Queue<Runnable>> queues =
      List.of(new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>());

  private @Nullable Runnable runningTask;
  private boolean inputStarted;

  private long quantumEndNanos;
  private long sliceEndNanos;
  private long listenerNanos;
  private long limitNanos = MIN_LIMIT_NANOS;

  /**
   * @param clock is ahead by the expected time of the flushes that have been requested
   * @param taskListener runs between two tasks, at least a quantum apart
   */
  FairScheduler(LongSupplier clock, Runnable taskListener) {
    this.clock = clock;
    this.taskListener = taskListener;
    sliceEndNanos = clock.getAsLong();
    listenerNanos = sliceEndNanos;
  }

  void addTask(Priority priority, Runnable task) {
    if (priority == Priority.WRITE) {
      writeTasks.add(task);
    } else {
      int index = (priority == Priority.DELIVERY ? 0 : 2) + (task.equals(runningTask) ? 1 : 0);
      queues.get(index).add(task);
    }
  }

  boolean hasTasks() {
    return !writeTasks.isEmpty() || findWaitingQueues() != 0;
  }

  /** Returns a bit for each of the {@link #queues} that has a task. */
  private int findWaitingQueues() {
    int bits = 0;
    for (int index = 0; index < queues.size(); index++) {
      bits |= queues.get(index).isEmpty() ? 0 : 1 << index;
    }
    return bits;
  }

  /**
   * Starts the one quantum that the client sockets of this iteration share, unless it has started.
   */
  void startInput() {
    if (!inputStarted) {
      inputStarted = true;
      quantumEndNanos = clock.getAsLong() + INPUT_NANOS;
    }
  }

  /** Returns by how much leftover tasks have raised the limit of an iteration. */
  long getBacklogNanos() {
    return limitNanos - MIN_LIMIT_NANOS;
  }

  boolean shouldYield() {
    return clock.getAsLong() - quantumEndNanos >= 0;
  }

  /**
   * Runs the tasks of one iteration. Of the time that writes leave, each later queue leaves a
   * quarter to those after it. A backlog runs for at most as long as the rest of the iteration
   * took, so a long task delays a quiet loop little, and gets its share of a busy one.
   *
   * @param flushNanos how long the flushes to clients took in the previous iteration
   */
  void runSlice(long flushNanos) {
    inputStarted = false;
    if (!hasTasks()) {
      return;
    }
    long nowNanos = clock.getAsLong();
    nowNanos = runTasks(writeTasks, nowNanos, Math.max(MAX_WRITE_NANOS, 2 * flushNanos));
    long iterationNanos = Math.min(limitNanos, MAX_FLUSH_FACTOR * flushNanos);
    long minBudgetNanos = MIN_BUDGET_NANOS + getBacklogNanos() / 2;
    if (limitNanos == MAX_LIMIT_NANOS) {
      long excessNanos = nowNanos - sliceEndNanos - MAX_LIMIT_NANOS;
      minBudgetNanos = Math.max(minBudgetNanos, Math.min(excessNanos / 2, MAX_BUDGET_NANOS));
    }
    long endNanos =
        nowNanos + Math.max(minBudgetNanos, iterationNanos - (nowNanos - sliceEndNanos));
    int waitingQueues = findWaitingQueues();
    for (int index = 0; index < queues.size(); index++) {
      long budgetNanos = endNanos - nowNanos;
      budgetNanos -= waitingQueues >>> (index + 1) == 0 ? 0 : budgetNanos / RESERVE_DIVISOR;
      if (index % 2 == 0) {
        nowNanos = runTasks(queues.get(index), nowNanos, budgetNanos);
      } else if ((waitingQueues >>> index & 1) != 0) {
        budgetNanos = Math.min(budgetNanos, nowNanos - sliceEndNanos);
        nowNanos = runTasks(queues.get(index), nowNanos, budgetNanos);
      }
    }
    sliceEndNanos = nowNanos;
    long stepNanos = nowNanos - endNanos >= 0 ? LIMIT_STEP_NANOS : -LIMIT_STEP_NANOS;
    limitNanos = Math.min(MAX_LIMIT_NANOS, Math.max(MIN_LIMIT_NANOS, limitNanos + stepNanos));
  }

  /** Runs at least one task, if there is any. Returns the time after the last. */
  private long runTasks(Queue<Runnable> tasks, long startNanos, long maxNanos) {
    long nowNanos = startNanos;
    while (!tasks.isEmpty()) {
      if (nowNanos - listenerNanos >= QUANTUM_NANOS) {
        runningTask = null;
        taskListener.run();
        nowNanos = clock.getAsLong();
        listenerNanos = nowNanos;
      }
      quantumEndNanos = nowNanos + QUANTUM_NANOS;
      runningTask = tasks.remove();
      runningTask.run();
      nowNanos = clock.getAsLong();
      if (nowNanos - startNanos >= maxNanos) {
        break;
      }
    }
    runningTask = null;
    return nowNanos;
  }
}
