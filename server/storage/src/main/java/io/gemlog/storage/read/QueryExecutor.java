package io.gemlog.storage.read;

import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.checkpoint.ReadTracker;
import io.gemlog.storage.checkpoint.Store;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.run.Run;
import io.gemlog.storage.state.LogMemory;
import io.gemlog.storage.state.ShardLogs;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Runs queries on workers, and reports the damage that they detect. Owned by the loop. */
public final class QueryExecutor {
  private static final int MAX_PENDING_QUERIES = 100_000;

  /** Returns its result, or null if a change that it needs is missing. */
  public interface Query<T> {
    @Nullable T run(ShardView view) throws DamagedChunkException;
  }

  private final Store store;
  private final LogMemory logMemory;
  private int pendingCount;

  public QueryExecutor(Store store, LogMemory logMemory) {
    this.logMemory = logMemory;
    this.store = store;
  }

  public List<Run> getRuns() {
    return store.getCheckpoint().runs();
  }

  /** Runs {@code query} on a worker that no read of entries waits for. */
  public <T> void submitListing(ShardLogs logs, Query<T> query, ShardStorage.Callback<T> callback) {
    submitQuery(store.workers.listing, logs, query, callback);
  }

  /** Runs {@code query} on a read worker, on the changes that {@code logs} has now. */
  <T> void submitQuery(ShardLogs logs, Query<T> query, ShardStorage.Callback<T> callback) {
    submitQuery(store.workers.read, logs, query, callback);
  }

  public <T> void submitQuery(
      Executor worker, ShardLogs logs, Query<T> query, ShardStorage.Callback<T> callback) {
    if (store.workers.isStopping()) {
      callback.onUnavailable("the storage is closed");
      return;
    }
    if (pendingCount == MAX_PENDING_QUERIES) {
      callback.onUnavailable("pending queries exceed the limit of " + MAX_PENDING_QUERIES);
      return;
    }
    pendingCount++;
    store.directories.setCapacityBytes(logMemory.getDirectoryCacheBytes());
    ReadTracker.Generation generation = store.reads.beginRead();
    ShardView view =
        new ShardView(
            logs.replicaId,
            logs.getRange(),
            logs.snapshotBuffers(),
            store.getCheckpoint().runs(),
            store.damage.getRepairedChunks(logs),
            store.directories);
    store.workers.submitTask(
        worker,
        "reading a shard",
        () -> runQuery(query, view, callback),
        completion -> {
          pendingCount--;
          store.reads.endRead(generation);
          if (logs.isDropped()) {
            callback.onUnavailable("the shard was dropped");
          } else {
            completion.run();
          }
        });
  }

  /** Runs on a worker, and returns what the loop is to do. */
  private <T> Runnable runQuery(Query<T> query, ShardView view, ShardStorage.Callback<T> callback) {
    try {
      T result = query.run(view);
      return result != null
          ? () -> callback.onResult(result)
          : () -> callback.onUnavailable("a requested entry is not stored on this replica");
    } catch (DamagedChunkException e) {
      return () -> {
        store.reportDamage(e);
        callback.onUnavailable(e.getReason());
      };
    } catch (MalformedDataException e) {
      return () -> callback.onUnavailable("a stored change is malformed: " + e.getMessage());
    }
  }
}
