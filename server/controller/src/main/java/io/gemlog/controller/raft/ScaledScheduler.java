package io.gemlog.controller.raft;

import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.FrameFile;
import io.microraft.executor.RaftNodeExecutor;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * Runs a Raft node on the event loop. MicroRaft configures its heartbeats in whole seconds, so its
 * clock and its timers both run faster than real time.
 */
final class ScaledScheduler extends Clock implements RaftNodeExecutor {
  /**
   * The election timeout on the scaled clock, on which the leader sends a heartbeat each second.
   */
  static final int ELECTION_TIMEOUT_SECONDS = 6;

  private final EventLoop loop;
  private final FrameFile file;
  private final double speed;
  private final IntSupplier timeoutFactors;
  private int timeoutFactor = 1;
  private long lastReadingNanos;
  private long discountedNanos;
  private boolean stopped;

  /** {@code timeoutFactors} slows the clock and not the timers, so heartbeats keep their rate. */
  ScaledScheduler(
      EventLoop loop, FrameFile file, long electionTimeoutNanos, IntSupplier timeoutFactors) {
    this.timeoutFactors = timeoutFactors;
    this.loop = loop;
    this.file = file;
    this.speed = (double) TimeUnit.SECONDS.toNanos(ELECTION_TIMEOUT_SECONDS) / electionTimeoutNanos;
  }

  /** Drops all current and future tasks. */
  void stop() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(() -> runTask(task));
  }

  /**
   * Runs {@code task} when the whole log is durable. MicroRaft submits only its flush task, after
   * which a leader counts its own copy of the log towards the quorum.
   */
  @Override
  public void submit(Runnable task) {
    execute(
        () -> {
          if (file.isDurable()) {
            task.run();
          } else {
            file.runWhenDurable(() -> submit(task));
          }
        });
  }

  @Override
  public void schedule(Runnable task, long delay, TimeUnit unit) {
    loop.schedule((long) (unit.toNanos(delay) / speed), () -> runTask(task));
  }

  private void runTask(Runnable task) {
    if (!stopped) {
      task.run();
    }
  }

  /** Starts past the election timeout, since MicroRaft reads time 0 as a heartbeat. */
  @Override
  public long millis() {
    long nowNanos = loop.getNanoTime();
    // The previous factor also covers the time in which the long entry itself was applied.
    discountedNanos += (nowNanos - lastReadingNanos) / timeoutFactor * (timeoutFactor - 1);
    lastReadingNanos = nowNanos;
    timeoutFactor = timeoutFactors.getAsInt();
    return TimeUnit.SECONDS.toMillis(ELECTION_TIMEOUT_SECONDS)
        + (long) ((nowNanos - discountedNanos) * speed / 1e6);
  }

  @Override
  public Instant instant() {
    return Instant.ofEpochMilli(millis());
  }

  @Override
  public ZoneId getZone() {
    return ZoneOffset.UTC;
  }

  @Override
  public Clock withZone(ZoneId zone) {
    throw new UnsupportedOperationException("a monotonic clock has no zone");
  }
}
