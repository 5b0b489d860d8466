package io.gemlog.storage;

import io.gemlog.runtime.Disk;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeFailureException;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs blocking tasks off the event loop and returns their results to it. Owned by the loop. */
final class Workers {
  /** A task that may block on the disk. */
  interface IoTask<T> {
    T run() throws IOException;
  }

  /** A task without a result that may block on the disk. */
  interface IoAction {
    void run() throws IOException;
  }

  /** One each for a compaction, an index merge, a segment and a deletion or scrub. */
  private static final int BACKGROUND_THREADS = 4;

  final Executor wal;
  final Executor flush;
  final Executor background;
  final Executor read;

  private final EventLoop loop;

  /** Held during a flush. It is fair, so a merge advances even if flushes never pause. */
  private final Lock flushLock = new ReentrantLock(/* fair= */ true);

  private int pendingCount;
  private volatile boolean stopping;
  private @Nullable Runnable onStopped;

  Workers(NodeContext context) {
    Disk disk = context.disk();
    loop = context.loop();
    wal = disk.createWorker("wal", 1);
    flush = disk.createWorker("flush", 1);
    background = disk.createWorker("background", BACKGROUND_THREADS);
    read = disk.createWorker("read", context.settings().get(StorageSettings.READ_THREADS));
  }

  /**
   * Passes the result of {@code task} to {@code onResult} on the loop. A failure stops the node.
   */
  <T> void submitTask(Executor executor, String operation, IoTask<T> task, Consumer<T> onResult) {
    pendingCount++;
    executor.execute(
        () -> {
          Runnable completion = runTask(operation, task, onResult);
          loop.execute(
              () -> {
                completion.run();
                pendingCount--;
                reportIfStopped();
              });
        });
  }

  void submitAction(Executor executor, String operation, IoAction action, Runnable onDone) {
    submitTask(
        executor,
        operation,
        () -> {
          action.run();
          return true;
        },
        _ -> onDone.run());
  }

  /** Runs {@code task} on the calling worker, and holds back {@link #waitForFlush} meanwhile. */
  <T> T runFlush(IoTask<T> task) throws IOException {
    flushLock.lock();
    try {
      return task.run();
    } finally {
      flushLock.unlock();
    }
  }

  /** Blocks a worker until the current flush ends, since writes stop if flushes fall behind. */
  @SuppressWarnings("LockNotBeforeTry") // Nothing runs under the lock.
  void waitForFlush() {
    flushLock.lock();
    flushLock.unlock();
  }

  /** Returns whether optional work should end. Any thread may call this. */
  boolean isStopping() {
    return stopping;
  }

  /** Runs {@code callback} once no task is left. */
  void stop(Runnable callback) {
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
