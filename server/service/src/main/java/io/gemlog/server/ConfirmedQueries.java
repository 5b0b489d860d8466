package io.gemlog.server;

import io.gemlog.runtime.Connection;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.FairExecutor.Priority;
import io.gemlog.runtime.FairTask;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

/**
 * Starts the confirmed queries of one connection, in order and in its quantum. Owned by the loop.
 */
final class ConfirmedQueries extends FairTask {

  // A step answers several small queries, since the loop reads the clock after each step.
  private static final int MAX_STEP_QUERIES = 16;
  private static final int MAX_STEP_BYTES = 32 << 10;

  private final Connection connection;
  private final QueryPrefetcher prefetcher;
  private final Deque<Query<?>> queries = new ArrayDeque<>(0);

  /** How many of the first queries have been prefetched. */
  private int prefetchedCount;

  /** Whether the {@link QueryPrefetcher} has this in its queue. */
  boolean awaitsPrefetch;

  ConfirmedQueries(EventLoop loop, Connection connection, QueryPrefetcher prefetcher) {
    super(loop);
    this.prefetcher = prefetcher;
    this.connection = connection;
  }

  void addQuery(Query<?> query) {
    if (queries.isEmpty()) {
      prefetcher.addConnection(this);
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
        prefetcher.prefetchQueries(this);
      }
      prefetchedCount--;
      queries.remove().startQuery();
    }
    return !queries.isEmpty();
  }

  /** Adds the first queries to {@code batch}, until that has {@code maxSize}. */
  void collectQueries(List<Query<?>> batch, int maxSize) {
    prefetchedCount = 0;
    for (Iterator<Query<?>> next = queries.iterator();
        next.hasNext() && batch.size() < maxSize;
        prefetchedCount++) {
      batch.add(next.next());
    }
  }
}
