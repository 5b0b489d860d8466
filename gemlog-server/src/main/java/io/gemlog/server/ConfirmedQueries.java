package io.gemlog.server;

import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Starts the queries that one iteration of the loop has confirmed, for all connections. It
 * prefetches a batch at a time, so that the cache misses of the batch overlap. Owned by the loop.
 */
final class ConfirmedQueries {
  private static final int BATCH_SIZE = 64;

  private final List<Query<?>> queries = new ArrayList<>();
  private final DeferredTask startTask;

  ConfirmedQueries(EventLoop loop) {
    startTask = new DeferredTask(loop, this::startQueries);
  }

  void addQuery(Query<?> query) {
    queries.add(query);
    startTask.request();
  }

  private void startQueries() {
    for (int start = 0; start < queries.size(); start += BATCH_SIZE) {
      int end = Math.min(start + BATCH_SIZE, queries.size());
      for (int index = start; index < end; index++) {
        queries.get(index).prefetchStorage();
      }
      for (int index = start; index < end; index++) {
        queries.get(index).startQuery();
      }
    }
    queries.clear();
  }
}
