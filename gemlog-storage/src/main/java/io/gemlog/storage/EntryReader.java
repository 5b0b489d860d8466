package io.gemlog.storage;

import io.gemlog.protocol.Entry;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Settings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads entries from the first source that has them: the log's tail in memory, the {@link
 * ReadCache}, the {@link ReadAhead}, or a query on a worker. Owned by the loop.
 */
final class EntryReader {
  private static final int MAX_RETAINED_BYTES_PER_WORKER = 1 << 20;

  final Prefetcher tailPrefetcher = new Prefetcher();
  private final QueryExecutor queries;
  private final ReadCache cache;
  private final ReadAhead readAhead;

  @SuppressWarnings("ThreadLocalUsage") // The read workers end with this instance.
  private final ThreadLocal<BlockBuffers> blockBuffers =
      ThreadLocal.withInitial(() -> new BlockBuffers(MAX_RETAINED_BYTES_PER_WORKER));

  EntryReader(EventLoop loop, Settings settings, QueryExecutor queries) {
    this.queries = queries;
    cache = new ReadCache(settings.get(StorageSettings.READ_CACHE_SIZE));
    readAhead =
        new ReadAhead(loop, settings.get(StorageSettings.READ_AHEAD_SIZE), this::submitRead);
  }

  /** Implements {@link ShardStorage#findEntriesInMemory}. */
  @Nullable List<Entry> findEntriesInMemory(ShardLogs logs, EntryRequest request) {
    if (request.fromEntryNumber() > request.throughEntryNumber()) {
      return List.of();
    }
    List<Entry> tail = logs.readTail(request);
    return tail != null ? tail : cache.findEntries(logs.replicaId, request);
  }

  /** Implements {@link ShardStorage#readEntries}. */
  void readEntries(
      ShardLogs logs, EntryRequest request, ShardStorage.Callback<List<Entry>> callback) {
    List<Entry> inMemory = findEntriesInMemory(logs, request);
    if (inMemory != null) {
      callback.onResult(inMemory);
    } else if (!readAhead.tryRead(logs, request, callback)) {
      submitRead(
          logs,
          request,
          callback.withResultHandler(
              entries -> {
                cache.addEntries(logs.replicaId, request, entries);
                readAhead.startStream(logs, request, entries);
                callback.onResult(entries);
              }));
    }
  }

  private void submitRead(
      ShardLogs logs, EntryRequest request, ShardStorage.Callback<List<Entry>> callback) {
    long lastSequence = logs.getLastSequence(request.name());
    queries.submitQuery(
        logs,
        view -> {
          BlockBuffers buffers = blockBuffers.get();
          try {
            return view.readEntries(request, lastSequence, buffers);
          } finally {
            buffers.releaseArrays();
          }
        },
        callback);
  }
}
