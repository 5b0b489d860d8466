package io.gemlog.server;

import io.gemlog.storage.ShardStorage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Prefetches the logs of the queries that are about to start. A query costs mostly cache misses,
 * which overlap in a batch. One connection has too few queries for a batch, so it is filled from
 * the connections whose turns follow. Owned by the loop. See journal/request-cost.md.
 */
final class QueryPrefetcher {
  /** With more, the work between the turns would evict the logs before their queries start. */
  private static final int BATCH_SIZE = 32;

  /** The connections that await their first turn, in its order, and each at most once. */
  private final Queue<ConfirmedQueries> nextConnections = new ArrayDeque<>();

  /** Java has no prefetch instruction. Storing this sum makes the compiler keep the loads. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  void addConnection(ConfirmedQueries connection) {
    if (!connection.awaitsPrefetch) {
      connection.awaitsPrefetch = true;
      nextConnections.add(connection);
    }
  }

  /** Prefetches for the next queries of {@code running}, which has at least one, and others. */
  void prefetchQueries(ConfirmedQueries running) {
    while (running.awaitsPrefetch) {
      removeConnection();
    }
    List<Query<?>> batch = new ArrayList<>(BATCH_SIZE);
    running.collectQueries(batch, BATCH_SIZE);
    while (batch.size() < BATCH_SIZE && !nextConnections.isEmpty()) {
      removeConnection().collectQueries(batch, BATCH_SIZE);
    }
    for (Query<?> query : batch) {
      loadedSum += query.prefetchRequest();
    }
    for (Query<?> query : batch) {
      query.requestPrefetch();
    }
    ShardStorage anyStorage = batch.getFirst().shard.getStorage();
    anyStorage.prefetchRequestedLogs();
  }

  private ConfirmedQueries removeConnection() {
    ConfirmedQueries connection = nextConnections.remove();
    connection.awaitsPrefetch = false;
    return connection;
  }
}
