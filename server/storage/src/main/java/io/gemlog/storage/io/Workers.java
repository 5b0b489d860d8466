package io.gemlog.storage.io;

import io.gemlog.runtime.Disk;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeFailureException;
import io.gemlog.storage.Storage;
import io.gemlog.storage.StorageSettings;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs blocking tasks off the event loop and returns their results to it. Owned by the loop. */
public final class Workers {
  /** A task that may block on the disk. */
  public interface IoTask<T> {
    T run() throws IOException;
  }

  /** A task without a result that may block on the disk. */
  public interface IoAction {
    void run() throws IOException;
  }

  /**
   * One each for a compaction, an index merge, a merge of properties, a segment, a deletion or
   * scrub, and a measurement of the free space.
   */
  private static final int MAINTENANCE_THREADS = 6;

  private static final int TRANSFER_THREADS = 2;
  private static final int PROPERTY_THREADS = 2;

  /** A shorter time without progress can be normal, such as the sync of a large file. */
  private static final long MIN_STALL_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  public final Executor wal;
  public final Executor flush;
  public final Executor maintenance;
  public final Executor read;
  public final Executor listing;

  /** Reads for other replicas, which the reads of clients must not queue behind. */
  public final Executor transfer;

  /** Reads properties, for which writes wait. */
  public final Executor properties;

  public final BackgroundPacer pacer;

  private final EventLoop loop;

  /** For the workers that requests wait for, apart from that of the log, which times itself. */
  private final Map<Executor, StallTimer> stallTimers = new HashMap<>();

  private final StallTimer flushTimer = new StallTimer();
  private long flushStepCount;
  private int pendingCount;
  private volatile boolean stopping;
  private @Nullable Runnable onStopped;

  public Workers(NodeContext context) {
    Disk disk = context.disk();
    loop = context.loop();
    pacer = new BackgroundPacer(disk::pauseWorker, this::isStopping);
    wal = disk.createWorker(Storage.LOG_WORKER_NAME, 1);
    flush = disk.createWorker(Storage.FLUSH_WORKER_NAME, 1);
    maintenance = disk.createWorker(Storage.MAINTENANCE_WORKER_NAME, MAINTENANCE_THREADS);
    read =
        disk.createWorker(
            Storage.READ_WORKER_NAME, context.settings().get(StorageSettings.READ_THREADS));
    listing = disk.createWorker(Storage.LISTING_WORKER_NAME, 1);
    transfer = disk.createWorker(Storage.TRANSFER_WORKER_NAME, TRANSFER_THREADS);
    properties = disk.createWorker(Storage.PROPERTY_WORKER_NAME, PROPERTY_THREADS);
    stallTimers.put(flush, flushTimer);
    for (Executor executor : List.of(read, transfer, properties)) {
      stallTimers.put(executor, new StallTimer());
    }
  }

  /** Returns for how long flushes or reads have made no progress, or 0 if that is still normal. */
  public long getStallNanos() {
    long nowNanos = loop.getNanoTime();
    if (flushStepCount != pacer.getFlushStepCount()) {
      flushStepCount = pacer.getFlushStepCount();
      flushTimer.recordProgress(nowNanos);
    }
    long stallNanos = 0;
    for (StallTimer timer : stallTimers.values()) {
      stallNanos = Math.max(stallNanos, timer.getStallNanos(nowNanos));
    }
    return stallNanos < MIN_STALL_NANOS ? 0 : stallNanos;
  }

  /** Returns the time since {@code startNanos}, or 0 if so short a stall is still normal. */
  public long computeStallNanos(long startNanos) {
    long stallNanos = getNanoTime() - startNanos;
    return stallNanos < MIN_STALL_NANOS ? 0 : stallNanos;
  }

  public long getNanoTime() {
    return loop.getNanoTime();
  }

  /**
   * Passes the result of {@code task} to {@code onResult} on the loop. A failure stops the node.
   */
  public <T> void submitTask(
      Executor executor, String operation, IoTask<T> task, Consumer<T> onResult) {
    pendingCount++;
    StallTimer timer = stallTimers.get(executor);
    if (timer != null) {
      timer.recordSubmission(loop.getNanoTime());
    }
    executor.execute(
        () -> {
          Runnable completion =
              timer == null
                  ? runTask(operation, task, onResult)
                  : timer.runTask(() -> runTask(operation, task, onResult));
          loop.execute(
              () -> {
                if (timer != null) {
                  timer.recordCompletion(loop.getNanoTime());
                }
                completion.run();
                pendingCount--;
                reportIfStopped();
              });
        });
  }

  public void submitAction(Executor executor, String operation, IoAction action, Runnable onDone) {
    submitTask(
        executor,
        operation,
        () -> {
          action.run();
          return true;
        },
        _ -> onDone.run());
  }

  /** Runs {@code retry} on the loop after a delay, unless the storage is closing by then. */
  public void scheduleRetry(Runnable retry) {
    loop.schedule(
        RETRY_DELAY_NANOS,
        () -> {
          if (!stopping) {
            retry.run();
          }
        });
  }

  /** Returns whether optional work should end. Any thread may call this. */
  public boolean isStopping() {
    return stopping;
  }

  /** Runs {@code callback} once no task is left. */
  public void stop(Runnable callback) {
    stopping = true;
    onStopped = callback;
    reportIfStopped();
  }

  private void reportIfStopped() {
    if (pendingCount == 0 && onStopped != null) {
      loop.execute(onStopped);
      onStopped = null;
    }
  }

  private static <T> Runnable runTask(String operation, IoTask<T> task, Consumer<T> onResult) {
    try {
      T result = task.run();
      return () -> onResult.accept(result);
    } catch (IOException e) {
      return () -> {
        throw new NodeFailureException(operation + " failed", e);
      };
    } catch (RuntimeException e) {
      return () -> {
        throw e;
      };
    }
  }
}
