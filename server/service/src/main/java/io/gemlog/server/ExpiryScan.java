package io.gemlog.server;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.feed.ScanPoint;
import io.gemlog.runtime.EventLoop;
import io.gemlog.server.tenant.StepQueue;
import io.gemlog.server.tenant.StepQueue.Completion;
import io.gemlog.server.tenant.StepQueue.Outcome;
import io.gemlog.storage.ChangeSearch;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Passes over the names of one shard, to find the logs that need a timer and lack one. The index
 * has no names, so a pass reads the runs. Owned by the loop.
 */
final class ExpiryScan implements StepQueue.Task {
  private static final int PAGE_NAMES = 1024;
  private static final long MIN_PASS_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final EventLoop loop;
  private final ShardStorage storage;
  private final StepQueue queue;

  /** Returns false for a name that it cannot take yet. */
  private final Predicate<LogName> visitor;

  private final Queue<LogName> names = new ArrayDeque<>(0);

  /** The start of the next page, or null between passes. */
  private @Nullable ScanPoint position;

  private long dueNanos = Long.MAX_VALUE;
  private long minStartNanos = Long.MIN_VALUE;

  ExpiryScan(EventLoop loop, ShardStorage storage, StepQueue queue, Predicate<LogName> visitor) {
    this.loop = loop;
    this.storage = storage;
    this.queue = queue;
    this.visitor = visitor;
  }

  /** Makes a whole pass begin at {@code startNanos} or, if one is running then, after that. */
  void requestPass(long startNanos) {
    dueNanos = Math.min(dueNanos, startNanos);
  }

  void startIfDue(long nowNanos) {
    if (position == null && nowNanos >= Math.max(dueNanos, minStartNanos)) {
      dueNanos = Long.MAX_VALUE;
      if (storage.hasExpiringLogs()) {
        position = ScanPoint.ofHash(HashRange.ALL.start());
        queue.requestStep(this);
      }
    }
  }

  void cancel() {
    position = null;
    names.clear();
    minStartNanos = Long.MAX_VALUE;
  }

  @Override
  public void runStep(Completion completion) {
    if (position == null) {
      completion.finishStep(Outcome.IDLE);
      return;
    }
    while (!names.isEmpty() && visitor.test(names.element())) {
      names.remove();
    }
    if (!names.isEmpty()) {
      completion.finishStep(Outcome.RETRY_SOON);
    } else if (position.hash() < HashRange.ALL.end()) {
      readPage(position, completion);
    } else {
      position = null;
      minStartNanos = loop.getNanoTime() + MIN_PASS_GAP_NANOS;
      completion.finishStep(Outcome.IDLE);
    }
  }

  private void readPage(ScanPoint start, Completion completion) {
    storage.scanChangedLogs(
        new ChangeSearch(new byte[0], start, HashRange.ALL.end(), 0, PAGE_NAMES),
        new ShardStorage.Callback<>() {
          @Override
          public void onResult(ChangeSearch.Page page) {
            if (position != null) {
              page.names().stream().filter(storage::hasLog).forEach(names::add);
              position = page.next();
            }
            completion.finishStep(Outcome.CONTINUE_SLOWLY);
          }

          @Override
          public void onUnavailable(String reason) {
            completion.finishStep(Outcome.RETRY_LATER);
          }
        });
  }
}
