package io.gemlog.storage;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs queries on the read workers, and reports the damage that they meet. Owned by the loop. */
final class QueryExecutor {
  static final int MAX_PENDING_QUERIES = 100_000;

  /** Returns its result, or null if a change that it needs is missing. */
  interface Query<T> {
    @Nullable T run(ShardView view) throws DamagedChunkException;
  }

  final Prefetcher tailPrefetcher = new Prefetcher();
  final PageReader pageReader;
  final ReadCache cache;
  private final Store store;
  private final ReadAhead readAhead;

  @SuppressWarnings("ThreadLocalUsage") // The read workers end with this instance.
  private final ThreadLocal<BlockBuffers> blockBuffers = ThreadLocal.withInitial(BlockBuffers::new);

  private int pendingCount;

  QueryExecutor(EventLoop loop, Store store, ReadCache cache, ReadAhead readAhead) {
    this.pageReader = new PageReader(loop, store, this);
    this.store = store;
    this.cache = cache;
    this.readAhead = readAhead;
  }

  /** Answers {@code request} from the read-ahead, or else on a worker, and caches the result. */
  void readEntries(
      ShardLogs logs,
      BooleanSupplier isDropped,
      EntryRequest request,
      ShardStorage.Callback<List<Entry>> callback) {
    if (readAhead.tryRead(logs, request, callback)) {
      return;
    }
    ReadAhead.EntryReader reader =
        (range, rangeCallback) -> {
          long lastSequence = logs.getLastSequence(range.name());
          submitQuery(
              logs,
              isDropped,
              view -> view.readEntries(range, lastSequence, blockBuffers.get()),
              rangeCallback);
        };
    reader.readEntries(
        request,
        new ShardStorage.Callback<List<Entry>>() {
          @Override
          public void onResult(List<Entry> entries) {
            cache.addEntries(logs.replicaId, request, entries);
            readAhead.startStream(logs, reader, request, entries);
            callback.onResult(entries);
          }

          @Override
          public void onUnavailable(String reason) {
            callback.onUnavailable(reason);
          }
        });
  }

  /** Runs {@code query} on the changes that {@code logs} has now. */
  <T> void submitQuery(
      ShardLogs logs,
      BooleanSupplier isDropped,
      Query<T> query,
      ShardStorage.Callback<T> callback) {
    submitQuery(store.workers.read, logs, isDropped, query, callback);
  }

  <T> void submitQuery(
      Executor worker,
      ShardLogs logs,
      BooleanSupplier isDropped,
      Query<T> query,
      ShardStorage.Callback<T> callback) {
    if (store.workers.isStopping()) {
      callback.onUnavailable("the storage is closed");
      return;
    }
    if (pendingCount == MAX_PENDING_QUERIES) {
      callback.onUnavailable("pending queries exceed the limit of " + MAX_PENDING_QUERIES);
      return;
    }
    pendingCount++;
    ReadTracker.Generation generation = store.reads.beginRead();
    ShardView view =
        new ShardView(
            logs.replicaId,
            logs.snapshotUnflushedBuffers(),
            store.getCheckpoint().runs(),
            store.damage.getRepairedChunks());
    store.workers.submitTask(
        worker,
        "reading a shard",
        () -> runQuery(query, view, callback),
        completion -> {
          pendingCount--;
          store.reads.endRead(generation);
          if (isDropped.getAsBoolean()) {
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
