package io.gemlog.storage;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Spreads flushes, merges and deletions over time, so that a write of the log seldom queues behind
 * them. Workers call it between steps of about {@link #STEP_BYTES}. It is thread-safe. See
 * journal/background-pacing.md.
 */
final class BackgroundPacer {
  static final int STEP_BYTES = 256 << 10;

  private static final long FLUSH_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A merge both reads and writes its step. */
  private static final long MERGE_PAUSE_NANOS = 2 * FLUSH_PAUSE_NANOS;

  private final LongConsumer pauseWorker;
  private final BooleanSupplier isStopping;

  /** Held during a flush. It is fair, so a merge advances even if flushes never pause. */
  private final Lock flushLock = new ReentrantLock(/* fair= */ true);

  private volatile long logPosition;
  private volatile long logPositionAtPause;
  private volatile boolean mergeOverdue;

  BackgroundPacer(LongConsumer pauseWorker, BooleanSupplier isStopping) {
    this.pauseWorker = pauseWorker;
    this.isStopping = isStopping;
  }

  void setLogPosition(long position) {
    logPosition = position;
  }

  /** While merges are overdue, nothing pauses, and appends get slower. */
  void setMergeOverdue(boolean overdue) {
    mergeOverdue = overdue;
  }

  /** Runs {@code task} on the calling worker, and blocks merges meanwhile. */
  <T> T runFlush(Workers.IoTask<T> task) throws IOException {
    flushLock.lock();
    try {
      return task.run();
    } finally {
      flushLock.unlock();
    }
  }

  /** Pauses a flush that is well ahead of what the log has gained since {@code frozenPosition}. */
  void paceFlush(long frozenPosition, long writtenBytes) {
    long loggedBytes = logPosition - frozenPosition;
    if (writtenBytes > loggedBytes + loggedBytes / 4) {
      pauseIfLogIsActive(FLUSH_PAUSE_NANOS);
    }
  }

  void paceDeletion() {
    pauseIfLogIsActive(MERGE_PAUSE_NANOS);
  }

  /** Pauses a merge, and then waits until the current flush has ended. */
  @SuppressWarnings("LockNotBeforeTry") // Nothing runs under the lock.
  void paceMerge() {
    pauseIfLogIsActive(MERGE_PAUSE_NANOS);
    flushLock.lock();
    flushLock.unlock();
  }

  private void pauseIfLogIsActive(long nanos) {
    if (logPosition != logPositionAtPause && !mergeOverdue && !isStopping.getAsBoolean()) {
      logPositionAtPause = logPosition;
      pauseWorker.accept(nanos);
    }
  }
}
