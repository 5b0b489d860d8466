package io.gemlog.server;

import io.gemlog.runtime.Connection;
import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Paces the storage reads of one connection, so that a client that asks for much, or reads slowly,
 * costs a bounded amount of memory and of the disk's time. Queries and lagging subscriptions have a
 * queue each. They take turns, or get equal bytes while the link is slow. In one queue, a
 * subscription would get one page per pass through all queries. See journal/subscriber-lag.md.
 */
final class QueryScheduler {
  /** The most that one response carries, apart from its last entry. */
  static final int MAX_RESPONSE_BYTES = 1 << 20;

  private static final int MAX_ADMITTED_QUERIES = 1 << 16;
  private static final int MAX_RUNNING_TASKS = 8;

  /** What a response counts besides its entries. */
  static final int RESPONSE_COST_BYTES = 256;

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final EventLoop loop;
  private final Connection connection;
  private final Quota serverQuota;
  private final RunningReads runningReads;
  private final Deque<Runnable> waitingQueries = new ArrayDeque<>();
  private final Deque<Runnable> waitingDeliveries = new ArrayDeque<>();
  private final DeferredTask resumeTask;
  private final OutputLimit outputLimit;
  private int admittedCount;
  private int runningCount;

  /** The bytes that waiting queries get before the next delivery. */
  private long deliveryLeadBytes;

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

  /** Returns the size of a subscription's next page, which is smaller on a slow link. */
  int getMaxDeliveryBytes() {
    return (int) Math.min(outputLimit.getLimitBytes(), MAX_RESPONSE_BYTES);
  }

  /** Runs {@code task} later, in order. It must call {@link #finishQuery} after its response. */
  void addQuery(Runnable task) {
    addTask(waitingQueries, task);
  }

  /** Runs {@code task} later, in order. It must call {@link #finishDelivery} after its response. */
  void addDelivery(Runnable task) {
    addTask(waitingDeliveries, task);
  }

  void finishQuery(long entryBytes) {
    deliveryLeadBytes = Math.max(0, deliveryLeadBytes - entryBytes - RESPONSE_COST_BYTES);
    finishTask();
  }

  void finishDelivery(long entryBytes) {
    boolean slowLink = outputLimit.getLimitBytes() < OutputLimit.MAX_BYTES;
    deliveryLeadBytes += (slowLink ? entryBytes : 0) + RESPONSE_COST_BYTES;
    finishTask();
  }

  private void addTask(Deque<Runnable> queue, Runnable task) {
    if (!closed) {
      queue.add(task);
      resumeTask.request();
    }
  }

  /** Returns whether a query may run at once, without {@link #addQuery}, and counts it if so. */
  boolean tryStartQuery() {
    return !closed && !hasWaitingTasks() && tryAcquireSlot();
  }

  private boolean tryAcquireSlot() {
    boolean acquired =
        runningCount < MAX_RUNNING_TASKS && isWritable() && runningReads.tryStart(this);
    runningCount += acquired ? 1 : 0;
    return acquired;
  }

  private void finishTask() {
    runningCount--;
    runningReads.finishRead();
    if (hasWaitingTasks()) {
      resumeTask.request();
    }
  }

  private boolean hasWaitingTasks() {
    return !waitingQueries.isEmpty() || !waitingDeliveries.isEmpty();
  }

  private Runnable takeNextTask() {
    if (waitingQueries.isEmpty()) {
      deliveryLeadBytes = 0;
    }
    boolean queryIsNext = deliveryLeadBytes > 0 || waitingDeliveries.isEmpty();
    return (queryIsNext ? waitingQueries : waitingDeliveries).removeFirst();
  }

  void runWaitingTasks() {
    while (hasWaitingTasks() && tryAcquireSlot()) {
      takeNextTask().run();
    }
    // No event reports a backlog that the socket accepts in one write.
    if (hasWaitingTasks() && !isWritable() && !polling) {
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
    waitingQueries.clear();
    waitingDeliveries.clear();
  }
}
