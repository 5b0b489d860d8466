package io.gemlog.server;

import static io.gemlog.protocol.Checks.checkState;

import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.FairExecutor.Priority;
import io.gemlog.runtime.FairTask;
import io.gemlog.runtime.Settings;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Bounds the storage reads that run for all connections together, and with them the memory of
 * results that no connection's buffer accounts for yet. The connections with waiting reads are
 * served round robin, as one task of the loop. Owned by the loop.
 */
final class RunningReads extends FairTask {
  final QueryPrefetcher prefetcher = new QueryPrefetcher();

  private final int maxCount;
  private final SequencedSet<QueryScheduler> waitingSchedulers = new LinkedHashSet<>();
  private int count;

  RunningReads(EventLoop loop, Settings settings) {
    super(loop);
    this.maxCount = settings.get(Quota.MAX_RUNNING_READS);
  }

  /** Counts a read until {@link #finishRead}, or returns false at the limit. */
  boolean tryStartRead() {
    boolean started = count < maxCount;
    count += started ? 1 : 0;
    return started;
  }

  void finishRead() {
    checkState(--count >= 0, "the count of running reads is negative");
    if (!waitingSchedulers.isEmpty()) {
      requestSteps();
    }
  }

  /** Lets {@code scheduler} run one waiting task, after those of the others. */
  void addScheduler(QueryScheduler scheduler) {
    waitingSchedulers.add(scheduler);
    requestSteps();
  }

  /** Behind a long round of deliveries, the workers would be idle most of the time. */
  @Override
  protected Priority getPriority() {
    return Priority.WRITE;
  }

  @Override
  protected boolean runStep() {
    boolean due = count < maxCount && !waitingSchedulers.isEmpty();
    if (due) {
      waitingSchedulers.removeFirst().runWaitingTask();
    }
    return due;
  }
}
