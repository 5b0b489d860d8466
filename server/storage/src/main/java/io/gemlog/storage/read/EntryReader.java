package io.gemlog.storage.read;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryRange;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.MemoryShare;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.EntryRequest;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.run.BlockBuffers;
import io.gemlog.storage.run.DamagedChunkException;
import io.gemlog.storage.state.Prefetcher;
import io.gemlog.storage.state.ShardLogs;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads entries from the first source that has them: the log's tail in memory, the {@link
 * ReadCache}, the {@link ReadAhead}, or a query on a worker. Owned by the loop.
 */
public final class EntryReader {
  private static final int MAX_RETAINED_BYTES_PER_WORKER = 1 << 20;

  /** A read that meets a longer block or entry starts over as one of a few large reads. */
  private static final int MAX_ORDINARY_LENGTH = 5 << 18;

  /** Runs on a worker, and returns null if a change that it needs is missing. */
  private interface Search<T> {
    @Nullable T runSearch(ShardView view, BlockBuffers buffers) throws DamagedChunkException;
  }

  private final Prefetcher tailPrefetcher = new Prefetcher();
  private final QueryExecutor queries;
  private final ReadCache cache;
  private final ReadAhead readAhead;
  private final Deque<Runnable> waitingLargeReads = new ArrayDeque<>();
  private long freeLargeReadCount;

  @SuppressWarnings("ThreadLocalUsage") // The read workers end with this instance.
  private final ThreadLocal<BlockBuffers> blockBuffers =
      ThreadLocal.withInitial(() -> new BlockBuffers(MAX_RETAINED_BYTES_PER_WORKER));

  public EntryReader(EventLoop loop, Settings settings, QueryExecutor queries) {
    this.queries = queries;
    freeLargeReadCount =
        Math.max(1, MemoryShare.RUNNING_READS.getBytes(settings) / (4L * Limits.MAX_BATCH_BYTES));
    cache = new ReadCache(settings.get(StorageSettings.READ_CACHE_SIZE));
    readAhead =
        new ReadAhead(loop, settings.get(StorageSettings.READ_AHEAD_SIZE), this::submitRead);
  }

  /** Implements {@link ShardStorage#requestPrefetch}. It takes effect in {@link #prefetchTails}. */
  public void requestPrefetch(ShardLogs logs, LogName name) {
    tailPrefetcher.addLog(logs, name);
  }

  public void prefetchTails() {
    tailPrefetcher.prefetchTails(cache);
  }

  /** Implements {@link ShardStorage#findEntriesInMemory}. */
  public @Nullable List<Entry> findEntriesInMemory(ShardLogs logs, EntryRequest request) {
    if (request.fromEntryNumber() > request.throughEntryNumber()) {
      return List.of();
    }
    List<Entry> tail = logs.readTail(request);
    return tail != null ? tail : cache.findEntries(logs.replicaId, request);
  }

  /** Implements {@link ShardStorage#readEntries}. */
  public void readEntries(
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

  /** Implements {@link ShardStorage#findTimeRange}. */
  public void findTimeRange(
      ShardLogs logs,
      LogName name,
      long sinceMillis,
      long untilMillis,
      ShardStorage.Callback<EntryRange> callback) {
    EntryRange retained = EntryRange.ofRetained(logs.getState(name));
    long lastSequence = logs.getLastSequence(name);
    submitSearch(
        logs,
        () ->
            (view, buffers) -> {
              long first =
                  sinceMillis == Long.MIN_VALUE
                      ? retained.firstEntryNumber()
                      : new TimeSearch(view, name, retained, lastSequence, sinceMillis, buffers)
                          .findEntryNumber();
              long end =
                  untilMillis == Long.MAX_VALUE
                      ? retained.lastEntryNumber() + 1
                      : new TimeSearch(view, name, retained, lastSequence, untilMillis, buffers)
                          .findEntryNumber();
              return new EntryRange(first, Math.max(first, end) - 1);
            },
        callback);
  }

  private void submitRead(
      ShardLogs logs, EntryRequest request, ShardStorage.Callback<List<Entry>> callback) {
    submitSearch(
        logs,
        () -> {
          EntrySearch.LastChange lastChange = logs.getLastChange(request.name());
          return (view, buffers) -> new EntrySearch(view, request, buffers).readEntries(lastChange);
        },
        callback);
  }

  /**
   * {@code searchFactory} runs on the loop at each attempt, together with the capture of its view.
   */
  private <T> void submitSearch(
      ShardLogs logs, Supplier<Search<T>> searchFactory, ShardStorage.Callback<T> callback) {
    submitQuery(
        logs,
        searchFactory.get(),
        MAX_ORDINARY_LENGTH,
        callback.withResultHandler(
            result -> {
              if (result.isEmpty()) {
                waitingLargeReads.add(() -> submitLargeRead(logs, searchFactory.get(), callback));
                startLargeReads();
              } else {
                callback.onResult(result.get());
              }
            }));
  }

  private void startLargeReads() {
    while (freeLargeReadCount > 0 && !waitingLargeReads.isEmpty()) {
      freeLargeReadCount--;
      waitingLargeReads.remove().run();
    }
  }

  private <T> void submitLargeRead(
      ShardLogs logs, Search<T> search, ShardStorage.Callback<T> callback) {
    submitQuery(
        logs,
        search,
        Integer.MAX_VALUE,
        new ShardStorage.Callback<>() {
          @Override
          public void onResult(Optional<T> result) {
            callback.onResult(result.orElseThrow());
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
  private <T> void submitQuery(
      ShardLogs logs,
      Search<T> search,
      int maxLength,
      ShardStorage.Callback<Optional<T>> callback) {
    queries.submitQuery(
        logs,
        view -> {
          BlockBuffers buffers = blockBuffers.get();
          buffers.setMaxLength(maxLength);
          try {
            T result = search.runSearch(view, buffers);
            return result == null ? null : Optional.of(result);
          } catch (BlockBuffers.LengthException e) {
            return Optional.empty();
          } finally {
            buffers.releaseArrays();
          }
        },
        callback);
  }
}
