package io.gemlog.runtime.netty;

import io.gemlog.runtime.FairExecutor;
import io.gemlog.runtime.FairQueue;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The thread of a {@link NettyRuntime}. One iteration reads the ready sockets, runs the due timers
 * and the submitted tasks, and flushes the connections to other nodes. It then runs a slice of the
 * work for clients, and flushes their connections. Between the steps of those two it serves the
 * other nodes again, so a write usually commits within the iteration that has read it.
 */
final class LoopThread implements FairExecutor {
  /** A longer chain of tasks that submit tasks resumes in the next iteration, after I/O. */
  private static final int MAX_TASK_GENERATIONS = 16;

  /** The number of flushes over which {@link #flushNanos} is averaged. */
  private static final int FLUSH_SMOOTHING = 256;

  /** Above the input of a saturated iteration, which must not need a second round of flushes. */
  private static final long MAX_RESPONSE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  final FairScheduler fairScheduler;

  /** As one task, the flushes of a fan-out delay other work by one quantum. */
  final FairQueue batchedFlushes = new FairQueue(this);

  final NodeConnections nodeConnections = new NodeConnections();

  private final Thread thread;
  private final Transport transport;
  private final ManualIoEventLoop nettyLoop;
  private final Consumer<Throwable> failureHandler;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final Queue<Runnable> flushes = new ArrayDeque<>();
  private final Queue<Runnable> clientFlushes = new ArrayDeque<>();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
  private boolean closeRequested;

  /** Whether Netty is handling the ready sockets. */
  private boolean selecting;

  /** The calls of {@link #runGuarded} that have not returned. */
  private int callbackDepth;

  private volatile boolean stopped;
  private long extensionNanos;
  private long iterationIntervalNanos;

  /** The mean time of a write to a client's socket, which the task that causes one is charged. */
  private long flushNanos;

  private int lastFlushCount;

  /** Since when the clients' flushes have waited. */
  private long firstFlushRequestNanos;

  private long extendedEndNanos = System.nanoTime();

  private final Object externalTasksLock = new Object();
  private List<Runnable> externalTasks = new ArrayList<>();
  private List<Runnable> spareTaskList = new ArrayList<>();

  LoopThread(String name, Transport transport, Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    this.transport = transport;
    fairScheduler =
        new FairScheduler(
            () -> System.nanoTime() + flushNanos * clientFlushes.size(),
            this::serveNodesAndTimersIfDue);
    // Netty's buffer pool has a thread-local cache only on this kind of thread.
    thread = new FastThreadLocalThread(this::runUntilStopped, name);
    thread.setDaemon(true);
    nettyLoop = new ManualIoEventLoop(thread, transport.createIoHandlerFactory());
  }

  void start() {
    thread.start();
  }

  boolean isCurrentThread() {
    return Thread.currentThread().equals(thread);
  }

  void checkCurrentThread() {
    if (!isCurrentThread()) {
      throw new IllegalStateException(
          "called from thread=%s instead of the event loop thread=%s"
              .formatted(Thread.currentThread().getName(), thread.getName()));
    }
  }

  /** Returns whether tasks and handlers must no longer run. */
  boolean isStopped() {
    return stopped;
  }

  /** Registers {@code channel}, which completes before this returns. */
  ChannelFuture registerChannel(Channel channel) {
    ChannelPromise registration = channel.newPromise();
    channel.unsafe().register(nettyLoop, registration);
    return registration;
  }

  EventLoopGroup getNettyLoop() {
    return nettyLoop;
  }

  /** Any thread may call this. */
  void execute(Runnable task) {
    if (stopped) {
      return;
    }
    if (isCurrentThread()) {
      tasks.add(task);
      return;
    }
    boolean first;
    synchronized (externalTasksLock) {
      first = externalTasks.isEmpty();
      externalTasks.add(task);
    }
    if (first) {
      wakeUp();
    }
  }

  @Override
  public boolean shouldYield() {
    return fairScheduler.shouldYield();
  }

  @Override
  public void executeFairly(Priority priority, Runnable task) {
    checkCurrentThread();
    fairScheduler.addTask(priority, task);
  }

  void schedule(long delayNanos, Runnable task) {
    checkCurrentThread();
    nettyLoop.schedule(() -> runGuarded(task), delayNanos, TimeUnit.NANOSECONDS);
  }

  void extendIteration(long nanos) {
    extensionNanos = Math.max(extensionNanos, nanos);
  }

  void setIterationInterval(long nanos) {
    iterationIntervalNanos = nanos;
  }

  /** Runs {@code flush} after the tasks of this iteration. */
  void requestFlush(Runnable flush, boolean toClient) {
    if (toClient && clientFlushes.isEmpty()) {
      firstFlushRequestNanos = System.nanoTime();
    }
    (toClient ? clientFlushes : flushes).add(flush);
  }

  /** Runs node code from a Netty callback, where an exception would otherwise only be logged. */
  void runGuarded(Runnable task) {
    if (stopped) {
      return;
    }
    callbackDepth++;
    try {
      task.run();
    } catch (Throwable cause) {
      fail(cause);
    }
    callbackDepth--;
  }

  /** Any thread may call this. */
  void fail(Throwable cause) {
    failure.compareAndSet(null, cause);
    stopped = true;
    wakeUp();
  }

  /** Any thread may call this. */
  void close(long timeoutNanos) {
    execute(() -> closeRequested = true);
    if (!isCurrentThread()) {
      termination.copy().completeOnTimeout(false, timeoutNanos, TimeUnit.NANOSECONDS).join();
    }
  }

  private void wakeUp() {
    try {
      nettyLoop.execute(() -> {});
    } catch (RejectedExecutionException terminated) {
      // The loop has ended, so there is nothing to wake up.
    }
  }

  private void runUntilStopped() {
    try {
      while (!stopped && !closeRequested) {
        runIteration();
      }
    } catch (Throwable cause) {
      fail(cause);
    }
    stopped = true;
    try {
      closeChannels();
    } finally {
      termination.complete(true);
      Throwable cause = failure.get();
      if (cause != null) {
        failureHandler.accept(cause);
      }
    }
  }

  private void runIteration() {
    selecting = true;
    if (isIdle()) {
      nettyLoop.run(/* waitNanos= */ 0); // Blocks until there is I/O, a timer or a wake-up.
    } else {
      nettyLoop.runNow();
    }
    selecting = false;
    serveNodes();
    flushClientsIfLate();
    if (!stopped) {
      fairScheduler.runSlice(flushNanos * lastFlushCount);
    }
    runTasks();
    runFlushes();
    flushClients();
    if (isIdle()) {
      extendIteration(iterationIntervalNanos);
    }
    if (extensionNanos > 0) {
      LockSupport.parkNanos(extendedEndNanos + extensionNanos - System.nanoTime());
      extendedEndNanos = System.nanoTime();
      extensionNanos = 0;
    } else if (takeExternalTasks()) {
      // A sync that ended during the flushes is acknowledged before the sockets are read again.
      serveNodes();
    }
  }

  private boolean isIdle() {
    return tasks.isEmpty() && clientFlushes.isEmpty() && !fairScheduler.hasTasks();
  }

  /** Completes the work that the input and other threads have started. */
  private void serveNodes() {
    takeExternalTasks();
    runTasks();
    runFlushes();
    nodeConnections.recordRead();
  }

  /** Does nothing within a task, a timer or a handler, none of which may be entered twice. */
  void serveNodesBetweenSockets() {
    if (selecting
        && callbackDepth == 0
        && nodeConnections.isReadDue(fairScheduler.getBacklogNanos())) {
      runGuarded(
          () -> {
            nodeConnections.readConnections(transport);
            serveNodes();
            flushClientsIfLate();
          });
    }
  }

  /** Only outside Netty's callbacks. The timers follow the input, which may end their timeouts. */
  private void serveNodesAndTimersIfDue() {
    if (nodeConnections.isReadDue(fairScheduler.getBacklogNanos())) {
      nodeConnections.readConnections(transport);
      nettyLoop.runNonBlockingTasks(FairScheduler.QUANTUM_NANOS);
      serveNodes();
    }
  }

  /** The backlog of a failover commits during the input, which can take tens of milliseconds. */
  private void flushClientsIfLate() {
    long maxDelayNanos = Math.max(MAX_RESPONSE_DELAY_NANOS, 4 * flushNanos * clientFlushes.size());
    if (!clientFlushes.isEmpty() && System.nanoTime() - firstFlushRequestNanos > maxDelayNanos) {
      while (!clientFlushes.isEmpty() && !stopped) {
        clientFlushes.remove().run();
      }
    }
  }

  /** A flush that is requested meanwhile waits for the next iteration. */
  private void flushClients() {
    lastFlushCount = clientFlushes.size();
    for (int count = lastFlushCount; count > 0 && !stopped; count--) {
      long startNanos = System.nanoTime();
      clientFlushes.remove().run();
      flushNanos += (System.nanoTime() - startNanos - flushNanos) / FLUSH_SMOOTHING;
      serveNodesAndTimersIfDue();
    }
    firstFlushRequestNanos = System.nanoTime();
    runFlushes();
  }

  private void runTasks() {
    for (int generation = 0; generation < MAX_TASK_GENERATIONS && !tasks.isEmpty(); generation++) {
      for (int taskCount = tasks.size(); taskCount > 0 && !stopped; taskCount--) {
        tasks.remove().run();
      }
    }
  }

  private void runFlushes() {
    while (!flushes.isEmpty() && !stopped) {
      flushes.remove().run();
    }
  }

  /** Returns whether there were any. */
  private boolean takeExternalTasks() {
    List<Runnable> taken;
    synchronized (externalTasksLock) {
      if (externalTasks.isEmpty()) {
        return false;
      }
      taken = externalTasks;
      externalTasks = spareTaskList;
    }
    tasks.addAll(taken);
    taken.clear();
    spareTaskList = taken;
    return true;
  }

  private void closeChannels() {
    nettyLoop.shutdownGracefully(0, 0, TimeUnit.NANOSECONDS);
    while (!nettyLoop.isTerminated()) {
      nettyLoop.runNow();
    }
  }
}
