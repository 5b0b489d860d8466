package io.gemlog.bench.http;

import io.gemlog.bench.workload.Partition;
import io.gemlog.bench.workload.ZipfSampler;
import io.gemlog.runtime.netty.NettyRuntime;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The appends of one event loop: one entry per request. An append that finds no idle connection or
 * stream is issued late, and the delay counts as latency.
 */
final class AppendLoad {
  private static final long TICK_NANOS = 200_000;
  private static final double ZIPF_EXPONENT = 0.8;

  /** Stands for the entry number of an append that got an error or no response. */
  static final long FAILED = -1;

  record Append(int logIndex, long dueNanos) {}

  /** A connection. It reports the result of each append to {@link #completeAppend}. */
  interface Appender {
    void sendAppend(Append append);
  }

  private final NettyRuntime runtime;
  private final Ledger ledger;
  private final ZipfSampler logSampler;
  private final long intervalNanos;

  /** Holds a connection once for each further append that it can take. */
  private final Queue<Appender> idleAppenders = new ArrayDeque<>();

  private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
  private int pendingCount;
  private long rampEndNanos;
  private long nextDueNanos;
  private boolean running;

  AppendLoad(NettyRuntime runtime, HttpWorkload workload, Ledger ledger) {
    this.runtime = runtime;
    this.ledger = ledger;
    this.logSampler = new ZipfSampler(workload.logCount(), ZIPF_EXPONENT, Partition.parse("0/1"));
    this.intervalNanos =
        workload.rate() == 0
            ? 0
            : TimeUnit.SECONDS.toNanos(workload.threadCount()) / workload.rate();
  }

  void addIdleAppender(Appender appender) {
    idleAppenders.add(appender);
  }

  /** Counts the loss of a connection as an error. */
  void removeAppender(Appender appender) {
    ledger.errorCount.increment();
    idleAppenders.removeIf(appender::equals);
  }

  void completeAppend(Append append, long entryNumber) {
    pendingCount--;
    if (entryNumber == FAILED) {
      ledger.errorCount.increment();
    } else {
      ledger.recordAppend(append.logIndex(), entryNumber, append.dueNanos());
    }
  }

  /** Starts the load. For {@code rampNanos} it drops its backlog, while the JVMs compile. */
  void start(long rampNanos) {
    runtime.execute(
        () -> {
          running = true;
          nextDueNanos = System.nanoTime();
          rampEndNanos = nextDueNanos + rampNanos;
          runtime.scheduleRepeatedly(TICK_NANOS, this::issueDueAppends);
        });
  }

  /** Returns a future that completes when no append is pending. */
  CompletableFuture<Boolean> stop() {
    runtime.execute(
        () -> {
          running = false;
          issueDueAppends();
        });
    return drained;
  }

  private void issueDueAppends() {
    long nowNanos = System.nanoTime();
    while (running && !idleAppenders.isEmpty() && nextDueNanos <= nowNanos) {
      long dueNanos = intervalNanos == 0 ? System.nanoTime() : nextDueNanos;
      pendingCount++;
      idleAppenders
          .remove()
          .sendAppend(new Append(logSampler.sampleIndex(runtime.getRandom()), dueNanos));
      nextDueNanos += intervalNanos;
    }
    if (nowNanos < rampEndNanos) {
      nextDueNanos = Math.max(nextDueNanos, nowNanos);
    }
    if (!running && pendingCount == 0) {
      drained.complete(true);
    }
  }
}
