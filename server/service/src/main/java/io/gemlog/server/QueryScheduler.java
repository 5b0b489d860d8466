package io.gemlog.server;

import io.gemlog.runtime.Connection;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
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
  private final SequencedSet<Runnable> waitingDeliveries = new LinkedHashSet<>();
  private final ConfirmedQueries confirmedQueries;
  private final OutputLimit outputLimit;
  private int admittedCount;
  private long admittedBytes;
  private int runningCount;

  /** The size of a result that did not fit in the output buffers, for which the tasks wait. */
  private long awaitedBytes;

  /** The bytes that waiting queries get before the next delivery. */
  private long deliveryLeadBytes;

  private boolean polling;
  private boolean closed;

  QueryScheduler(
      EventLoop loop, Connection connection, Quota serverQuota, RunningReads runningReads) {
    this.confirmedQueries = new ConfirmedQueries(loop, connection, runningReads.prefetcher);
    this.loop = loop;
    this.connection = connection;
    this.serverQuota = serverQuota;
    this.runningReads = runningReads;
    this.outputLimit = new OutputLimit(loop);
  }

  /** Counts a query until {@link #releaseQuery}, or returns false if there are too many. */
  boolean admitQuery(int bytes) {
    if (closed
        || admittedCount == MAX_ADMITTED_QUERIES
        || !serverQuota.tryAcquire(bytes, admittedBytes)) {
      return false;
    }
    admittedCount++;
    admittedBytes += bytes;
    return true;
  }

  /** Names the limit for which {@link #admitQuery} has just returned false. */
  String describeRefusal(int bytes) {
    return admittedCount == MAX_ADMITTED_QUERIES
        ? "the connection has reached the limit of " + MAX_ADMITTED_QUERIES + " pending reads"
        : serverQuota.describeRefusal(bytes);
  }

  void releaseQuery(int bytes) {
    if (!closed) {
      admittedCount--;
      admittedBytes -= bytes;
      serverQuota.release(1, bytes);
    }
  }

  /** Returns whether a message with {@code entryBytes} of entries may be sent now. */
  boolean isWritable(long entryBytes) {
    return outputLimit.admitsOutput(connection.getQueuedBytes())
        && connection.hasBufferCapacity(entryBytes);
  }

  /** Returns whether a query may pass the waiting tasks, if its result is in memory. */
  boolean admitsBypass() {
    return isWritable(awaitedBytes);
  }

  /**
   * Returns whether a result of {@code entryBytes} may be sent. Otherwise the caller discards it
   * and adds its task again, which then waits for that much capacity and holds no memory meanwhile.
   */
  boolean admitResult(long entryBytes) {

    boolean admitted =
        entryBytes > 2 * MAX_RESPONSE_BYTES
            ? isWritable(entryBytes)
            : connection.hasBufferCapacity(entryBytes);
    awaitedBytes = admitted ? 0 : entryBytes;
    return admitted;
  }

  /** Returns whether a listing of {@code bytes}, which is not paced here, may be sent now. */
  boolean admitsListing(long bytes) {
    return !closed
        && connection.getQueuedBytes() <= OutputLimit.MAX_BYTES + MAX_RESPONSE_BYTES
        && connection.hasBufferCapacity(bytes);
  }

  void onDrained() {
    outputLimit.recordDrain();
    resumeTasks();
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

  /** Starts {@code query} later, in this connection's quantum. */
  void addConfirmedQuery(Query<?> query) {
    if (!closed) {
      confirmedQueries.addQuery(query);
    }
  }

  /** Drops {@code task} if it still waits. */
  void cancelDelivery(Runnable task) {
    waitingDeliveries.remove(task);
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

  private void addTask(Collection<Runnable> queue, Runnable task) {
    if (!closed) {
      queue.add(task);
      resumeTasks();
    }
  }

  /** Returns whether a query may run at once, without {@link #addQuery}, and counts it if so. */
  boolean tryStartQuery() {
    return !closed && !hasWaitingTasks() && tryAcquireSlot();
  }

  private boolean tryAcquireSlot() {
    boolean acquired =
        runningCount < MAX_RUNNING_TASKS && isWritable(awaitedBytes) && runningReads.tryStartRead();
    runningCount += acquired ? 1 : 0;
    return acquired;
  }

  private void finishTask() {
    runningCount--;
    runningReads.finishRead();
    resumeTasks();
  }

  private void resumeTasks() {
    if (hasWaitingTasks()) {
      runningReads.addScheduler(this);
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

  /** Runs one waiting task if it can, and then queues for the next. */
  void runWaitingTask() {
    if (hasWaitingTasks() && tryAcquireSlot()) {
      takeNextTask().run();
      resumeTasks();
    }
    // No event reports a backlog that the socket accepts in one write.
    if (hasWaitingTasks() && !isWritable(awaitedBytes) && !polling) {
      polling = true;
      loop.schedule(
          POLL_INTERVAL_NANOS,
          () -> {
            polling = false;
            resumeTasks();
          });
    }
  }

  void close() {
    closed = true;
    serverQuota.release(admittedCount, admittedBytes);
    admittedBytes = 0;
    admittedCount = 0;
    confirmedQueries.discardQueries();
    waitingQueries.clear();
    waitingDeliveries.clear();
  }
}
