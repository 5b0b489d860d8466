package io.gemlog.server;

import io.gemlog.runtime.Connection;
import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Paces the storage reads of one connection, so that a client that asks for much, or reads slowly,
 * costs a bounded amount of memory and of the disk's time.
 */
final class QueryScheduler {
  /** The most that one response carries, apart from its last entry. */
  static final int MAX_RESPONSE_BYTES = 1 << 20;

  private static final int MAX_ADMITTED_QUERIES = 1 << 16;
  private static final int MAX_RUNNING_TASKS = 8;
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EventLoop loop;
  private final Connection connection;
  private final Quota serverQuota;
  private final RunningReads runningReads;
  private final Deque<Runnable> waitingTasks = new ArrayDeque<>();
  private final DeferredTask resumeTask;
  private final OutputLimit outputLimit;
  private int admittedCount;
  private int runningCount;
  private boolean polling;
  private boolean closed;

  QueryScheduler(
      EventLoop loop, Connection connection, Quota serverQuota, RunningReads runningReads) {
    this.loop = loop;
    this.connection = connection;
    this.serverQuota = serverQuota;
    this.runningReads = runningReads;
    this.outputLimit = new OutputLimit(loop);
    this.resumeTask = new DeferredTask(loop, this::runWaitingTasks);
  }

  /** Counts a query until {@link #releaseQuery}, or returns false if there are too many. */
  boolean admitQuery() {
    if (closed || admittedCount == MAX_ADMITTED_QUERIES || !serverQuota.tryAcquire()) {
      return false;
    }
    admittedCount++;
    return true;
  }

  /** Names the limit for which {@link #admitQuery} has just returned false. */
  String describeRefusal() {
    return admittedCount == MAX_ADMITTED_QUERIES
        ? "the connection has reached the limit of " + MAX_ADMITTED_QUERIES + " pending reads"
        : serverQuota.describeRefusal();
  }

  void releaseQuery() {
    if (!closed) {
      admittedCount--;
      serverQuota.release(1);
    }
  }

  boolean isWritable() {
    return outputLimit.admitsOutput(connection.getQueuedBytes());
  }

  void onDrained() {
    outputLimit.recordDrain();
    runWaitingTasks();
  }

  /**
   * Runs {@code task} later, in order. It must call {@link #finishTask} once it has sent its
   * response.
   */
  void addTask(Runnable task) {
    if (!closed) {
      waitingTasks.add(task);
      resumeTask.request();
    }
  }

  /** Returns whether a task may run at once, without {@link #addTask}, and counts it if so. */
  boolean tryStartTask() {
    return !closed && waitingTasks.isEmpty() && tryAcquireSlot();
  }

  private boolean tryAcquireSlot() {
    boolean acquired =
        runningCount < MAX_RUNNING_TASKS && isWritable() && runningReads.tryStart(this);
    runningCount += acquired ? 1 : 0;
    return acquired;
  }

  void finishTask() {
    runningCount--;
    runningReads.finishRead();
    if (!waitingTasks.isEmpty()) {
      resumeTask.request();
    }
  }

  void runWaitingTasks() {
    while (!waitingTasks.isEmpty() && tryAcquireSlot()) {
      waitingTasks.removeFirst().run();
    }
    // No event reports a backlog that the socket accepts in one write.
    if (!waitingTasks.isEmpty() && !isWritable() && !polling) {
      polling = true;
      loop.schedule(
          POLL_INTERVAL_NANOS,
          () -> {
            polling = false;
            runWaitingTasks();
          });
    }
  }

  void close() {
    closed = true;
    serverQuota.release(admittedCount);
    admittedCount = 0;
    waitingTasks.clear();
  }
}
