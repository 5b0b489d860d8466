package io.gemlog.storage;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.Limits;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.MemoryShare;
import io.gemlog.runtime.Settings;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads entries from the first source that has them: the log's tail in memory, the {@link
 * ReadCache}, the {@link ReadAhead}, or a query on a worker. Owned by the loop.
 */
final class EntryReader {
  private static final int MAX_RETAINED_BYTES_PER_WORKER = 1 << 20;

  /** A read that meets a longer block or entry starts over as one of a few large reads. */
  private static final int MAX_ORDINARY_LENGTH = 5 << 18;

  final Prefetcher tailPrefetcher = new Prefetcher();
  private final QueryExecutor queries;
  private final ReadCache cache;
  private final ReadAhead readAhead;
  private final Deque<Runnable> waitingLargeReads = new ArrayDeque<>();
  private long freeLargeReadCount;

  @SuppressWarnings("ThreadLocalUsage") // The read workers end with this instance.
  private final ThreadLocal<BlockBuffers> blockBuffers =
      ThreadLocal.withInitial(() -> new BlockBuffers(MAX_RETAINED_BYTES_PER_WORKER));

  EntryReader(EventLoop loop, Settings settings, QueryExecutor queries) {
    this.queries = queries;
    freeLargeReadCount =
        Math.max(1, MemoryShare.RUNNING_READS.getBytes(settings) / (4L * Limits.MAX_BATCH_BYTES));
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
    submitQuery(
        logs,
        request,
        MAX_ORDINARY_LENGTH,
        callback.withResultHandler(
            entries -> {
              if (entries.isEmpty()) {
                waitingLargeReads.add(() -> submitLargeRead(logs, request, callback));
                startLargeReads();
              } else {
                callback.onResult(entries);
              }
            }));
  }

  private void startLargeReads() {
    while (freeLargeReadCount > 0 && !waitingLargeReads.isEmpty()) {
      freeLargeReadCount--;
      waitingLargeReads.remove().run();
    }
  }

  private void submitLargeRead(
      ShardLogs logs, EntryRequest request, ShardStorage.Callback<List<Entry>> callback) {
    submitQuery(
        logs,
        request,
        Integer.MAX_VALUE,
        new ShardStorage.Callback<>() {
          @Override
          public void onResult(List<Entry> entries) {
            callback.onResult(entries);
            finishLargeRead();
          }

          @Override
          public void onUnavailable(String reason) {
            callback.onUnavailable(reason);
            finishLargeRead();
          }
        });
  }

  private void finishLargeRead() {
    freeLargeReadCount++;
    startLargeReads();
  }

  /** The result is empty if a block or an entry exceeds {@code maxLength}. */
  private void submitQuery(
      ShardLogs logs,
      EntryRequest request,
      int maxLength,
      ShardStorage.Callback<List<Entry>> callback) {
    EntrySearch.LastChange lastChange = logs.getLastChange(request.name());
    queries.submitQuery(
        logs,
        view -> {
          BlockBuffers buffers = blockBuffers.get();
          buffers.setMaxLength(maxLength);
          try {
            return new EntrySearch(view, request, buffers).readEntries(lastChange);
          } catch (BlockBuffers.LengthException e) {
            return List.of();
          } finally {
            buffers.releaseArrays();
          }
        },
        callback);
  }
}
