package io.gemlog.storage.io;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Spreads flushes, merges and deletions over time, so that a write of the log seldom queues behind
 * them. Workers call it between steps of about {@link #STEP_BYTES}. It is thread-safe. See
 * journal/background-pacing.md.
 */
public final class BackgroundPacer {
  public static final int STEP_BYTES = 256 << 10;

  private static final long FLUSH_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A merge both reads and writes its step. */
  private static final long MERGE_PAUSE_NANOS = 2 * FLUSH_PAUSE_NANOS;

  private final LongConsumer pauseWorker;
  private final BooleanSupplier isStopping;

  private volatile long logPosition;
  private volatile long logPositionAtPause;
  private volatile double mergeUrgency;
  private final AtomicLong flushStepCount = new AtomicLong();

  BackgroundPacer(LongConsumer pauseWorker, BooleanSupplier isStopping) {
    this.pauseWorker = pauseWorker;
    this.isStopping = isStopping;
  }

  public void setLogPosition(long position) {
    logPosition = position;
  }

  /**
   * The pauses of merges and deletions shrink as {@code MergePolicy.Merge.urgency} rises from 1 to
   * 2.
   */
  public void setMergeUrgency(double urgency) {
    mergeUrgency = urgency;
  }

  /** Pauses a flush that is well ahead of what the log has gained since {@code frozenPosition}. */
  public void paceFlush(long frozenPosition, long writtenBytes) {
    flushStepCount.incrementAndGet();
    long loggedBytes = logPosition - frozenPosition;
    if (writtenBytes > loggedBytes + loggedBytes / 4) {
      pauseIfLogIsActive(FLUSH_PAUSE_NANOS);
    }
  }

  long getFlushStepCount() {
    return flushStepCount.get();
  }

  /** Pauses a merge, or the deletion of its inputs. */
  public void paceMerge() {
    pauseIfLogIsActive((long) (MERGE_PAUSE_NANOS * Math.min(2 - mergeUrgency, 1)));
  }

  private void pauseIfLogIsActive(long nanos) {
    if (logPosition != logPositionAtPause && nanos > 0 && !isStopping.getAsBoolean()) {
      logPositionAtPause = logPosition;
      pauseWorker.accept(nanos);
    }
  }
}
