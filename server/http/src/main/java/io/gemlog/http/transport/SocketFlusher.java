package io.gemlog.http.transport;

import com.sun.management.OperatingSystemMXBean;
import io.gemlog.runtime.EventLoop;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Flushes the WebSockets of one loop: at the end of the iteration, or for mere deliveries after the
 * {@link DeliveryDelay}. Owned by that loop.
 */
final class SocketFlusher {
  /** The delayed flushes of this period share a wake-up. */
  private static final long TIMER_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** The state of one socket. */
  final class Handle implements Runnable {
    private final Runnable flush;
    private boolean due;
    private boolean delayed;
    private boolean dirty;
    private long dueNanos;

    Handle(Runnable flush) {
      this.flush = flush;
    }

    void requestFlush(boolean mayWait) {
      dirty = true;
      if (!mayWait || delay.getNanos() == 0) {
        markDue();
      } else if (!due && !delayed) {
        delayed = true;
        dueNanos = loop.getNanoTime() + delay.getNanos();
        if (delayedHandles.isEmpty()) {
          loop.schedule(delay.getNanos(), SocketFlusher.this::releaseDelayedHandles);
        }
        delayedHandles.add(this);
      }
    }

    private void markDue() {
      if (dirty && !due) {
        due = true;
        flushExecutor.execute(this);
      }
    }

    @Override
    public void run() {
      due = false;
      dirty = false;
      long startNanos = loop.getNanoTime();
      flush.run();
      writeNanos += loop.getNanoTime() - startNanos;
    }
  }

  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final int coreCount = Runtime.getRuntime().availableProcessors();
  private final EventLoop loop;
  private final Executor flushExecutor;
  private final DeliveryDelay delay;

  /** A timer is set while it has any. */
  private final Queue<Handle> delayedHandles = new ArrayDeque<>();

  // At, and since, the latest adjustment of the delay.
  private long adjustedNanos;
  private long adjustedProcessNanos;
  private long writeNanos;

  SocketFlusher(EventLoop loop, Executor flushExecutor, DeliveryDelay delay) {
    this.delay = delay;
    this.loop = loop;
    this.flushExecutor = flushExecutor;
  }

  /** Must be called periodically. */
  void adjustDelay() {
    long nowNanos = loop.getNanoTime();
    long processNanos = system.getProcessCpuTime();
    double elapsedNanos = nowNanos - adjustedNanos + 1.0;
    delay.adjust(
        (processNanos - adjustedProcessNanos) / elapsedNanos / coreCount,
        writeNanos / elapsedNanos);
    adjustedNanos = nowNanos;
    adjustedProcessNanos = processNanos;
    writeNanos = 0;
  }

  private void releaseDelayedHandles() {
    long nowNanos = loop.getNanoTime();
    while (!delayedHandles.isEmpty()) {
      long remainingNanos = delayedHandles.element().dueNanos - nowNanos;
      if (remainingNanos > TIMER_SLACK_NANOS) {
        loop.schedule(remainingNanos, this::releaseDelayedHandles);
        return;
      }
      Handle handle = delayedHandles.remove();
      handle.delayed = false;
      handle.markDue();
    }
  }
}
