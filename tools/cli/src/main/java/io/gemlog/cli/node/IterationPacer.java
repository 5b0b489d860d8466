package io.gemlog.cli.node;

import com.sun.management.OperatingSystemMXBean;
import io.gemlog.runtime.netty.NettyRuntime;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;

/**
 * Spaces the iterations of a server's loop while its only core is saturated. Otherwise each packet
 * preempts the gateway for an iteration, a sync and a few sends of its own, however busy the core
 * is. Owned by the loop. See journal/single-core-servers.md.
 */
final class IterationPacer {
  /** Linux reports the CPU time of a process in units of 10 ms. */
  static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A save waits for about three intervals. */
  static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  // The interval rises above the first share of the core, and falls below the second.
  private static final double HIGH_PROCESS_SHARE = 0.85;
  private static final double LOW_PROCESS_SHARE = 0.7;

  /** A loop that uses less has little to save, as when a merge saturates the core. */
  private static final double MIN_LOOP_SHARE = 0.12;

  /** The monotonic clock, and the CPU times of the process and of the loop. */
  record Sample(long timeNanos, long processNanos, long loopNanos) {}

  private Sample previous;
  private long intervalNanos;

  IterationPacer(Sample first) {
    previous = first;
  }

  /** Must run on the loop. It does nothing if the process has several cores. */
  static void start(NettyRuntime runtime) {
    if (Runtime.getRuntime().availableProcessors() == 1) {
      OperatingSystemMXBean system =
          ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
      ThreadMXBean threads = ManagementFactory.getThreadMXBean();
      IterationPacer pacer = new IterationPacer(readSample(system, threads));
      runtime.scheduleRepeatedly(
          SAMPLE_INTERVAL_NANOS,
          () -> runtime.setIterationInterval(pacer.updateInterval(readSample(system, threads))));
    }
  }

  private static Sample readSample(OperatingSystemMXBean system, ThreadMXBean threads) {
    return new Sample(
        System.nanoTime(), system.getProcessCpuTime(), threads.getCurrentThreadCpuTime());
  }

  /** Returns the interval in nanoseconds that applies until the next sample. */
  long updateInterval(Sample sample) {
    double elapsedNanos = (double) (sample.timeNanos - previous.timeNanos);
    double processShare = (sample.processNanos - previous.processNanos) / elapsedNanos;
    double loopShare = (sample.loopNanos - previous.loopNanos) / elapsedNanos;
    previous = sample;
    if (processShare < LOW_PROCESS_SHARE || loopShare < MIN_LOOP_SHARE) {
      intervalNanos = Math.max(0, intervalNanos - STEP_NANOS);
    } else if (processShare > HIGH_PROCESS_SHARE) {
      intervalNanos = Math.min(MAX_INTERVAL_NANOS, intervalNanos + STEP_NANOS);
    }
    return intervalNanos;
  }
}
