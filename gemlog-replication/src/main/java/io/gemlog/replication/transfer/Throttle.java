package io.gemlog.replication.transfer;

import java.util.concurrent.TimeUnit;

/**
 * Paces the work that competes with live traffic on one server: copies, new members and handoffs.
 * Owned by the loop. See journal/planned-changes.md.
 *
 * <p>The work gets a share of its full rate. The share starts low, grows in each interval in which
 * writes commit about as quickly as usual, and halves in any other. A write waits for the disks,
 * links and event loops of all members, so this one signal covers all of them. A server without
 * writes does not throttle.
 */
public final class Throttle {
  static final double MIN_SHARE = 1.0 / 8;

  private static final double GROWTH_FACTOR = 1.25;

  /** A mean latency above this multiple of the usual one, plus the margin, is congestion. */
  private static final double CONGESTION_FACTOR = 1.5;

  private static final long CONGESTION_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** The margin for pages that restore a lost copy, which is worth some latency. */
  private static final long REPAIR_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The usual latency follows a fall within about 2 s, and a lasting rise within a minute. */
  private static final double FALL_WEIGHT = 1.0 / 16;

  private static final double RISE_WEIGHT = 1.0 / 64;

  /** After this many intervals without a write, or without work, the share starts afresh. */
  static final int IDLE_INTERVALS = 10;

  /** The full rate of steps per interval is the higher of these two. */
  private static final int MIN_FULL_STEPS = 32;

  private static final double FULL_STEPS_PER_REPLICA = 1.0 / 4;

  /** A step that restores no lost copy counts this many times. */
  static final int PLANNED_STEP_COST = 16;

  private double share = 1;
  private double repairShare = 1;
  private double stepCredit = MIN_FULL_STEPS;
  private double usualNanos;
  private long sampleSumNanos;
  private int sampleCount;
  private int intervalsSinceSample = IDLE_INTERVALS;
  private int intervalsSinceWork = IDLE_INTERVALS;

  public void recordCommitLatency(long nanos) {
    sampleSumNanos += nanos;
    sampleCount++;
  }

  /** Returns whether to take a step that restores a lost copy now, and counts it if so. */
  public boolean tryRepairStep() {
    return tryStep(1);
  }

  /** Returns whether to take a step that only moves a replica or a primary, and counts it if so. */
  public boolean tryPlannedStep() {
    return tryStep(PLANNED_STEP_COST);
  }

  private boolean tryStep(int cost) {
    intervalsSinceWork = 0;
    boolean permitted = stepCredit > 0;
    stepCredit -= permitted ? cost : 0;
    return permitted;
  }

  /** Notes that a page was copied, and returns the share of the full rate at which it counts. */
  double takeCopyShare(boolean repair) {
    intervalsSinceWork = 0;
    return repair ? repairShare : share;
  }

  public boolean hasRecentWrites() {
    return intervalsSinceSample < IDLE_INTERVALS;
  }

  /** Ends an interval, which counts as congested if clients are {@code backlogged}. */
  public void onTick(int replicaCount, boolean backlogged) {
    intervalsSinceWork = Math.min(intervalsSinceWork + 1, IDLE_INTERVALS);
    intervalsSinceSample = sampleCount > 0 ? 0 : Math.min(intervalsSinceSample + 1, IDLE_INTERVALS);
    if (sampleCount > 0) {
      adaptShares((double) sampleSumNanos / sampleCount, backlogged);
      sampleSumNanos = 0;
      sampleCount = 0;
    }
    if (!hasRecentWrites()) {
      share = 1;
      repairShare = 1;
    } else if (intervalsSinceWork == IDLE_INTERVALS) {
      share = MIN_SHARE;
      repairShare = MIN_SHARE;
    }
    double fullSteps = Math.max(MIN_FULL_STEPS, FULL_STEPS_PER_REPLICA * replicaCount);
    stepCredit = Math.min(stepCredit, 0) + share * fullSteps;
  }

  private static double adaptShare(double previous, boolean congested) {
    return Math.clamp(congested ? previous / 2 : previous * GROWTH_FACTOR, MIN_SHARE, 1);
  }

  private void adaptShares(double meanNanos, boolean backlogged) {
    double limitNanos = CONGESTION_FACTOR * usualNanos + CONGESTION_MARGIN_NANOS;
    share = adaptShare(share, backlogged || meanNanos > limitNanos);
    repairShare =
        adaptShare(
            repairShare,
            backlogged || meanNanos > CONGESTION_FACTOR * usualNanos + REPAIR_MARGIN_NANOS);
    // The limit keeps one failover from raising the usual latency.
    double changeNanos = Math.min(meanNanos, limitNanos) - usualNanos;
    double weight = changeNanos < 0 ? FALL_WEIGHT : RISE_WEIGHT;
    usualNanos = usualNanos == 0 ? meanNanos : usualNanos + weight * changeNanos;
  }
}
