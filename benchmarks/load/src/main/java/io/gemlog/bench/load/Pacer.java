package io.gemlog.bench.load;

import io.gemlog.bench.result.Latency;
import io.gemlog.bench.workload.Workload;
import java.time.Duration;
import java.util.PriorityQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;

/**
 * The open loop of one thread. Bursts, reads and churn arrive as Poisson processes whose due times
 * never depend on an answer: a pacer that falls behind issues late, and the delay counts.
 */
final class Pacer implements Runnable {
  /** A parked thread wakes 50 to 100 microseconds late, so the pacer spins for the last stretch. */
  private static final long SPIN_NANOS = 120_000;

  private static final long MAX_PARK_NANOS = 5_000_000;
  private static final long LIMIT_PARK_NANOS = 100_000;
  private static final double INITIAL_RAMP_SHARE = 0.02;
  private static final long NEVER_NANOS = Duration.ofDays(365).toNanos();

  /** The next append of a burst. */
  private record Continuation(long dueNanos, DrivenLog log) implements Comparable<Continuation> {
    @Override
    public int compareTo(Continuation other) {
      return Long.signum(dueNanos - other.dueNanos);
    }
  }

  private final LoadContext context;
  private final LogPopulation population;
  private final Operations operations;
  private final RandomGenerator random;
  private final Workload.Appends appends;
  private final Workload.Reads reads;
  private final double appendRate;
  private final long rampNanos;
  private final long startNanos = System.nanoTime();
  private final PriorityQueue<Continuation> continuations = new PriorityQueue<>();
  private volatile boolean stopped;

  /** Runs its population's share of {@code rate}, which it reaches linearly over {@code ramp}. */
  Pacer(
      LoadContext context,
      LogPopulation population,
      Operations operations,
      RandomGenerator random,
      double rate,
      Duration ramp) {
    this.context = context;
    this.population = population;
    this.operations = operations;
    this.random = random;
    appends = context.workload().appends();
    reads = context.workload().reads();
    appendRate = rate * population.getShare();
    rampNanos = ramp.toNanos();
  }

  void stop() {
    stopped = true;
  }

  @Override
  public void run() {
    double burstRate = appendRate / appends.burstLength();
    double readsPerAppend = reads.tailPerAppend() + reads.historyPerAppend();
    long burstNanos = sampleNextArrival(startNanos, burstRate);
    long readNanos = sampleNextArrival(startNanos, appendRate * readsPerAppend);
    long churnNanos = startNanos + sampleGapNanos(population.getChurnRate());
    while (!stopped) {
      Continuation continuation = continuations.peek();
      boolean continuesBurst = continuation != null && continuation.dueNanos - burstNanos <= 0;
      long appendNanos = continuesBurst ? continuations.element().dueNanos : burstNanos;
      long nowNanos = System.nanoTime();
      if (churnNanos - appendNanos < 0 && churnNanos - nowNanos <= 0) {
        population.replaceActiveLog();
        churnNanos += sampleGapNanos(population.getChurnRate());
      } else if (isReadNext(readNanos, appendNanos, nowNanos)) {
        if (waitUntilDue(readNanos, operations.reads)) {
          if (random.nextDouble(readsPerAppend) < reads.tailPerAppend()) {
            operations.readTail(population.selectLog(), readNanos);
          } else {
            operations.readHistory(population.selectLog(), readNanos);
          }
          readNanos = sampleNextArrival(readNanos, appendRate * readsPerAppend);
        }
      } else if (waitUntilDue(appendNanos, operations.writes)) {
        if (continuesBurst) {
          appendInBurst(continuations.remove().log, appendNanos);
        } else {
          appendInBurst(population.selectLog(), appendNanos);
          burstNanos = sampleNextArrival(burstNanos, burstRate);
        }
      }
    }
  }

  /** Editors do not wait for readers, so a due append passes the reads that are late. */
  private boolean isReadNext(long readNanos, long appendNanos, long nowNanos) {
    return readNanos - appendNanos < 0
        && (operations.writes.isAtLimit()
            || (appendNanos - nowNanos > 0 && !operations.reads.isAtLimit()));
  }

  /** Burst lengths are geometric, and the gaps within a burst exponential. */
  private void appendInBurst(DrivenLog log, long dueNanos) {
    operations.append(log, dueNanos);
    if (random.nextDouble(appends.burstLength()) >= 1) {
      long gapNanos = (long) (random.nextExponential() * appends.burstGapMillis() * 1e6);
      continuations.add(new Continuation(dueNanos + gapNanos, log));
    }
  }

  /** Returns false if the wait must go on, which lets the caller notice a stop. */
  private boolean waitUntilDue(long dueNanos, OutstandingCount outstanding) {
    long remainingNanos = dueNanos - System.nanoTime();
    if (remainingNanos > SPIN_NANOS) {
      LockSupport.parkNanos(Math.min(remainingNanos - SPIN_NANOS, MAX_PARK_NANOS));
      return false;
    }
    if (outstanding.isAtLimit()) {
      LockSupport.parkNanos(LIMIT_PARK_NANOS);
      return false;
    }
    for (; remainingNanos > 0; remainingNanos = dueNanos - System.nanoTime()) {
      Thread.onSpinWait();
    }
    context.metrics().recordLatency(Latency.PACER_LAG, dueNanos);
    return true;
  }

  /** Thins the full rate during the ramp. A gap drawn at a low rate could outlast the warm-up. */
  private long sampleNextArrival(long previousNanos, double ratePerSecond) {
    long nanos = previousNanos;
    do {
      nanos += sampleGapNanos(ratePerSecond);
    } while (random.nextDouble() >= getRampShare(nanos));
    return nanos;
  }

  private double getRampShare(long nanos) {
    long elapsedNanos = nanos - startNanos;
    return elapsedNanos >= rampNanos
        ? 1
        : Math.max(INITIAL_RAMP_SHARE, (double) elapsedNanos / rampNanos);
  }

  private long sampleGapNanos(double ratePerSecond) {
    return ratePerSecond == 0
        ? NEVER_NANOS
        : Math.min(NEVER_NANOS, Math.round(random.nextExponential() * 1e9 / ratePerSecond));
  }
}
