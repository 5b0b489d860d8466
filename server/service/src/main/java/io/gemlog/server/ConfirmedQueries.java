package io.gemlog.server;

import io.gemlog.runtime.Connection;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.FairExecutor.Priority;
import io.gemlog.runtime.FairTask;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;

/**
 * Starts the confirmed queries of one connection, in order and in its quantum. A query costs mostly
 * cache misses, which overlap if its log is prefetched together with others: with those of all
 * connections in the same confirmation or, behind a backlog, with the next of this connection.
 * Owned by the loop. See journal/request-cost.md.
 */
final class ConfirmedQueries extends FairTask {
  private static final int PREFETCH_COUNT = 32;

  // A step answers several small queries, since the loop reads the clock after each step.
  private static final int MAX_STEP_QUERIES = 16;
  private static final int MAX_STEP_BYTES = 32 << 10;

  private final Connection connection;
  private final Deque<Query<?>> queries = new ArrayDeque<>(0);

  /** How many of the first queries have been prefetched. */
  private int prefetchedCount;

  ConfirmedQueries(EventLoop loop, Connection connection) {
    super(loop);
    this.connection = connection;
  }

  void addQuery(Query<?> query) {
    if (prefetchedCount == queries.size() && query.tryPrefetchStorage()) {
      prefetchedCount++;
    }
    queries.add(query);
    requestSteps();
  }

  void discardQueries() {
    queries.clear();
    prefetchedCount = 0;
  }

  @Override
  protected Priority getPriority() {
    return Priority.READ;
  }

  @Override
  protected boolean runStep() {
    long limitBytes = connection.getQueuedBytes() + MAX_STEP_BYTES;
    for (int count = 0;
        count < MAX_STEP_QUERIES && !queries.isEmpty() && connection.getQueuedBytes() < limitBytes;
        count++) {
      if (prefetchedCount == 0) {
        prefetchNextQueries();
      }
      prefetchedCount--;
      queries.remove().startQuery();
    }
    return !queries.isEmpty();
  }

  private void prefetchNextQueries() {
    for (Iterator<Query<?>> next = queries.iterator();
        next.hasNext() && prefetchedCount < PREFETCH_COUNT;
        prefetchedCount++) {
      next.next().tryPrefetchStorage();
    }
  }
}
