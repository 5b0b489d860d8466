package io.gemlog.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes the system calls, and runs the TLS, of a busy loop's client connections. The two threads
 * exchange one batch of tasks per iteration. See journal/socket-thread.md.
 */
final class SocketThread {
  /**
   * A system call costs far more than its bytes, so this thread would fill a core with small
   * packets. It works for this share of the time instead, as far as the maximum period permits.
   */
  private static final double WORKING_SHARE = Integer.getInteger("share", 40) / 100.0;

  private static final long MAX_PERIOD_NANOS = TimeUnit.MICROSECONDS.toNanos(Integer.getInteger("period", 2000));

  /** A shorter pause is not worth its timer. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  private static final long NOT_WORKING = Long.MIN_VALUE;

  private final LoopThread loop;
  private final ManualIoEventLoop nettyLoop;

  // Owned by the loop.
  private final Runnable submitTask = this::submitCommands;
  private List<Runnable> commands = new ArrayList<>();

  // Owned by this thread.
  private final List<SocketBridge> unflushedBridges = new ArrayList<>();
  private List<Runnable> events = new ArrayList<>();
  private long workStartNanos = NOT_WORKING;

  SocketThread(LoopThread loop, Transport transport) {
    this.loop = loop;
    Thread thread = new FastThreadLocalThread(this::runUntilStopped, "sockets");
    thread.setDaemon(true);
    nettyLoop = new ManualIoEventLoop(thread, transport.createIoHandlerFactory());
    thread.start();
  }

  /** Takes over {@code channel}, which no loop has. */
  ChannelFuture registerChannel(Channel channel) {
    return nettyLoop.register(channel);
  }

  /** Runs {@code command} on this thread, in order. Only the loop may call this. */
  void addCommand(Runnable command) {
    if (commands.isEmpty()) {
      loop.requestFlush(submitTask, /* toClient= */ true);
    }
    commands.add(command);
  }

  private void submitCommands() {
    List<Runnable> batch = commands;
    commands = new ArrayList<>();
    nettyLoop.execute(
        () -> {
          recordWork();
          batch.forEach(Runnable::run);
        });
  }

  /** Runs {@code event} on the loop, in order. Only this thread may call this. */
  void addEvent(Runnable event) {
    recordWork();
    events.add(event);
  }

  /** Flushes {@code bridge} after the commands of this iteration. Only this thread may call this. */
  void requestFlush(SocketBridge bridge) {
    unflushedBridges.add(bridge);
  }

  /** Closes all channels, after the submitted commands. */
  void stop() {
    try {
      submitCommands();
      nettyLoop.shutdownGracefully(0, 0, TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException terminated) {
      // The thread has failed, and closed its channels.
    }
  }

  private void recordWork() {
    if (workStartNanos == NOT_WORKING) {
      workStartNanos = System.nanoTime();
    }
  }

  private void runUntilStopped() {
    try {
      while (!nettyLoop.isTerminated()) {
        runIteration();
      }
    } catch (Throwable cause) {
      loop.fail(cause);
    }
  }

  private void runIteration() {
    nettyLoop.run(/* waitNanos= */ 0); // Blocks until there is I/O or a command.
    submitEvents();
    unflushedBridges.forEach(SocketBridge::flushChannel);
    unflushedBridges.clear();
    submitEvents();
    if (workStartNanos != NOT_WORKING) {
      long workNanos = System.nanoTime() - workStartNanos;
      workStartNanos = NOT_WORKING;
      long pauseNanos = Math.min(MAX_PERIOD_NANOS, (long) (workNanos / WORKING_SHARE)) - workNanos;
      if (pauseNanos >= MIN_PAUSE_NANOS) {
        LockSupport.parkNanos(pauseNanos);
      }
    }
  }

  private void submitEvents() {
    if (!events.isEmpty()) {
      List<Runnable> batch = events;
      events = new ArrayList<>();
      loop.execute(() -> batch.forEach(loop::runGuarded));
    }
  }
}
