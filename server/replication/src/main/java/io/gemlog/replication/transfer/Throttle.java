package io.gemlog.replication.transfer;

import io.gemlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Paces all work that competes with live traffic on one server: the pages that it fetches or
 * supplies, and changes of membership. Owned by the loop. See journal/transfer-pacing.md.
 *
 * <p>The work gets a share of its full rate. The share starts low, grows in each interval in which
 * writes commit about as quickly as before, and shrinks in any other. A write waits for the disks,
 * links and event loops of all members, so this one signal covers all of them. A server without
 * writes does not throttle.
 */
public final class Throttle {
  static final double MIN_SHARE = 1.0 / 16;
  static final int MAX_ACTIVE_STEPS = 8;

  private static final int MAX_CONTINUATIONS = 1024;
  private static final long MAX_EXEMPT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double EXPECTED_SIZE_DECAY = 0.98;
  private static final int MAX_STEPS_PER_PAGE = 32;
  private static final double GROWTH_FACTOR = 1.2;
  private static final double SHRINK_FACTOR = 0.7;

  /** A mean latency above this multiple of the baseline, plus the margin, is congestion. */
  private static final double CONGESTION_FACTOR = 1.25;

  private static final long CONGESTION_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** The baseline follows a fall within about 2 s, and a lasting rise within a minute. */
  private static final double FALL_WEIGHT = 1.0 / 16;

  private static final double RISE_WEIGHT = 1.0 / 64;

  /** After this many intervals without a write, or without work, the share starts afresh. */
  private static final int IDLE_INTERVALS = 10;

  /** The full rate of membership changes per interval is the higher of these two. */
  private static final int MIN_FULL_CHANGES = 32;

  private static final double FULL_CHANGES_PER_REPLICA = 1.0 / 4;

  /** A change that restores no lost copy counts this many times. */
  private static final int PLANNED_CHANGE_COST = 16;

  /** The order of waiting steps. */
  public enum Priority {
    /** Continues a copy. It waits for no active step, which may depend on it at another server. */
    CONTINUATION,
    URGENT_START,
    START
  }

  /** Moves one page or snapshot, and then passes its size to {@code onFinished}, exactly once. */
  interface Step {
    void start(LongConsumer onFinished);
  }

  private final EventLoop loop;
  private final long fullBytesPerSecond;
  private final int pageBytes;
  private final Deque<Step> continuations = new ArrayDeque<>();
  private final Deque<Step> starts = new ArrayDeque<>();
  private int activeStepCount;
  private long nextStepNanos;

  /** The largest recent step. Thousands of small shards would otherwise be copied one by one. */
  private long expectedStepBytes;

  /** The due time of the one scheduled call of {@link #startDueStep} that is still valid. */
  private long timerNanos = Long.MAX_VALUE;

  private double share = 1;
  private double changeCredit = MIN_FULL_CHANGES;
  private double baselineNanos;
  private long sampleSumNanos;
  private int sampleCount;
  private int intervalsSinceSample = IDLE_INTERVALS;
  private int intervalsSinceWork = IDLE_INTERVALS;

  public Throttle(EventLoop loop, long fullBytesPerSecond, int pageBytes) {
    this.loop = loop;
    this.fullBytesPerSecond = fullBytesPerSecond;
    this.pageBytes = pageBytes;
    this.expectedStepBytes = pageBytes;
    this.nextStepNanos = loop.getNanoTime();
  }

  void submitStep(Priority priority, Step step) {
    switch (priority) {
      case CONTINUATION -> continuations.addLast(step);
      case URGENT_START -> starts.addFirst(step);
      case START -> starts.addLast(step);
    }
    scheduleStep();
  }

  /** Submits a {@code step} that leaves a long wait and starts as soon as it is {@code exempt}. */
  void submitContinuation(Step step, BooleanSupplier exempt) {
    submitStep(Priority.CONTINUATION, step);
    startOnceExempt(step, exempt);
  }

  private void startOnceExempt(Step step, BooleanSupplier exempt) {
    if (nextStepNanos - loop.getNanoTime() <= MAX_EXEMPT_WAIT_NANOS
        || !continuations.contains(step)) {
      return;
    }
    if (exempt.getAsBoolean()) {
      continuations.remove(step);
      step.start(/* onFinished= */ _ -> {});
    } else {
      loop.schedule(MAX_EXEMPT_WAIT_NANOS, () -> startOnceExempt(step, exempt));
    }
  }

  /** Returns whether to refuse the requests of other servers, which repeat them. */
  boolean isQueueFull() {
    return continuations.size() >= MAX_CONTINUATIONS;
  }

  /** A copy starts only if the others leave the rate unused, since each keeps a scan open. */
  private boolean hasRunnableStep() {
    return !continuations.isEmpty() || (!starts.isEmpty() && activeStepCount < MAX_ACTIVE_STEPS);
  }

  private void scheduleStep() {
    long dueNanos = Math.max(nextStepNanos, loop.getNanoTime());
    if (hasRunnableStep() && dueNanos < timerNanos) {
      timerNanos = dueNanos;
      loop.schedule(Math.max(0, dueNanos - loop.getNanoTime()), () -> startDueStep(dueNanos));
    }
  }

  /**
   * A step is charged in advance for its expected size, so that no two large ones start together.
   */
  private void startDueStep(long dueNanos) {
    if (dueNanos != timerNanos) {
      return;
    }
    timerNanos = Long.MAX_VALUE;
    if (hasRunnableStep()) {
      double nanosPerByte = TimeUnit.SECONDS.toNanos(1) / (share * fullBytesPerSecond);
      long chargedBytes = expectedStepBytes;
      nextStepNanos =
          Math.max(nextStepNanos + (long) (chargedBytes * nanosPerByte), loop.getNanoTime());
      intervalsSinceWork = 0;
      activeStepCount++;
      (continuations.isEmpty() ? starts : continuations)
          .remove()
          .start(
              sizeBytes -> {
                activeStepCount--;
                nextStepNanos += (long) ((sizeBytes - chargedBytes) * nanosPerByte);
                expectedStepBytes =
                    Math.clamp(
                        Math.max(sizeBytes, (long) (expectedStepBytes * EXPECTED_SIZE_DECAY)),
                        pageBytes / MAX_STEPS_PER_PAGE,
                        pageBytes);
                timerNanos = Long.MAX_VALUE;
                scheduleStep();
              });
      scheduleStep();
    }
  }

  /** Returns whether to make a change that restores a lost copy now, and counts it if so. */
  public boolean tryRepairStep() {
    return tryChange(1);
  }

  /** Returns whether to move a replica or a primary now, and counts it if so. */
  public boolean tryPlannedStep() {
    return tryChange(PLANNED_CHANGE_COST);
  }

  /** Returns whether a change would be permitted now, without counting it. */
  public boolean permitsChange() {
    intervalsSinceWork = 0;
    return changeCredit > 0;
  }

  private boolean tryChange(int cost) {
    boolean permitted = permitsChange();
    changeCredit -= permitted ? cost : 0;
    return permitted;
  }

  public void recordCommitLatency(long nanos) {
    sampleSumNanos += nanos;
    sampleCount++;
  }

  public boolean hasRecentWrites() {
    return intervalsSinceSample < IDLE_INTERVALS;
  }

  /** Ends an interval, which counts as congested if clients are {@code backlogged}. */
  public void onTick(int replicaCount, boolean backlogged) {
    intervalsSinceWork = Math.min(intervalsSinceWork + 1, IDLE_INTERVALS);
    intervalsSinceSample = sampleCount > 0 ? 0 : Math.min(intervalsSinceSample + 1, IDLE_INTERVALS);
    if (sampleCount > 0) {
      adaptShare((double) sampleSumNanos / sampleCount, backlogged);
      sampleSumNanos = 0;
      sampleCount = 0;
    }
    if (!hasRecentWrites()) {
      share = 1;
    } else if (intervalsSinceWork == IDLE_INTERVALS) {
      share = MIN_SHARE;
    }
    if (intervalsSinceWork == IDLE_INTERVALS) {
      expectedStepBytes = pageBytes;
    }
    double fullChanges = Math.max(MIN_FULL_CHANGES, FULL_CHANGES_PER_REPLICA * replicaCount);
    changeCredit = Math.min(changeCredit, 0) + share * fullChanges;
  }

  private void adaptShare(double meanNanos, boolean backlogged) {
    double limitNanos = CONGESTION_FACTOR * baselineNanos + CONGESTION_MARGIN_NANOS;
    boolean congested = backlogged || meanNanos > limitNanos;
    share = Math.clamp(share * (congested ? SHRINK_FACTOR : GROWTH_FACTOR), MIN_SHARE, 1);
    // The limit keeps one failover from raising the baseline.
    double changeNanos = Math.min(meanNanos, limitNanos) - baselineNanos;
    double weight = changeNanos < 0 ? FALL_WEIGHT : RISE_WEIGHT;
    baselineNanos = baselineNanos == 0 ? meanNanos : baselineNanos + weight * changeNanos;
  }
}
