package io.gemlog.storage.read;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.MemoryShare;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.ChunkId;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.change.ChangeCursor;
import io.gemlog.storage.checkpoint.ReadTracker;
import io.gemlog.storage.checkpoint.Store;
import io.gemlog.storage.memtable.BufferCursor;
import io.gemlog.storage.run.RunCursor;
import io.gemlog.storage.state.ShardLogs;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Reads the pages that other replicas copy, on a worker of their own. Opening a {@link ChangeScan}
 * reads a block of every run and sorts the memtable, so a scan stays open for the next page. It
 * pins no file or slab, and becomes invalid when one is released. Owned by the loop. See
 * journal/catch-up.md.
 */
public final class PageReader {
  private static final int MAX_IDLE_SCANS = 16;
  private static final int MAX_SPARE_BUFFERS = 8;
  private static final long IDLE_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record ScanKey(long replicaId, HashRange names, ChangeRange range) {}

  /** {@code releaseCount} is that of the {@link ReadTracker} when the scan was opened. */
  private record IdleScan(ChangeScan scan, long releaseCount) {}

  private record Result(ChangeScan scan, ChangePage page) {}

  private final EventLoop loop;
  private final Store store;
  private final QueryExecutor queries;
  private final long maxIdleBytes;
  private final SequencedMap<ScanKey, IdleScan> idleScans = new LinkedHashMap<>();
  private final Deque<ChangeScan.Buffers> spareBuffers = new ArrayDeque<>();
  private long pageCount;
  private boolean idleCheckScheduled;

  public PageReader(EventLoop loop, Settings settings, Store store, QueryExecutor queries) {
    this.maxIdleBytes = MemoryShare.RUNNING_READS.getBytes(settings);
    this.loop = loop;
    this.store = store;
    this.queries = queries;
  }

  /** Implements {@link ShardStorage#readChanges}. */
  public void readPage(
      ShardLogs logs, ChangeRange range, int maxBytes, ShardStorage.Callback<ChangePage> callback) {
    long releaseCount = store.reads.getReleaseCount();
    HashRange names = logs.getRange();
    Function<ShardView, ChangeScan> scanSource =
        findScanSource(new ScanKey(logs.replicaId, names, range), releaseCount);
    queries.submitQuery(
        store.workers.transfer,
        logs,
        view -> {
          ChangeScan scan = scanSource.apply(view);
          return new Result(scan, scan.readPage(maxBytes));
        },
        callback.<Result>withResultHandler(
            result -> {
              callback.onResult(result.page());
              ChangeScan scan = result.scan();
              if (result.page().last()) {
                closeScan(scan);
              } else {
                ScanKey key = new ScanKey(logs.replicaId, names, scan.getRemainingRange());
                idleScans.put(key, new IdleScan(scan, releaseCount));
              }
              recordPageRead();
            }));
  }

  /** Implements {@link ShardStorage#readIntactChanges}. It keeps no scan for another request. */
  public void readIntactPage(
      ShardLogs logs,
      ChangeRange range,
      Set<ChunkId> abandonedChunks,
      int maxBytes,
      ShardStorage.Callback<ChangePage> callback) {
    queries.submitQuery(
        store.workers.transfer,
        logs,
        view -> {
          ChangeScan.Buffers buffers = new ChangeScan.Buffers();
          int readBytes = Math.ceilDiv(maxBytes, Math.max(1, view.runs().size()));
          RunCursor.Options options =
              new RunCursor.Options(
                  view.repairedChunks(),
                  _ -> true,
                  buffers.blocks(),
                  readBytes,
                  null,
                  abandonedChunks);
          List<ChangeCursor> cursors =
              new ArrayList<>(RunCursor.openCursors(view.runs(), view.replicaId(), options));
          view.getUnflushedBuffers()
              .forEach(buffer -> cursors.add(new BufferCursor(buffer, _ -> true)));
          return new ChangeScan(view.mergeCursors(cursors, /* throughKey= */ null), range, buffers)
              .readPage(maxBytes);
        },
        callback);
  }

  /** Implements {@link ShardStorage#selectMissingChanges}. */
  public void selectMissingChanges(
      ShardLogs logs,
      List<StoredChange> changes,
      ShardStorage.Callback<List<StoredChange>> callback) {
    MissingChangeSearch search =
        new MissingChangeSearch(changes, store.damage.getUnrepairedChunks(logs));
    queries.submitQuery(
        store.workers.transfer,
        logs,
        search,
        callback.<MissingChangeSearch.Result>withResultHandler(
            result -> {
              result.newDamage().forEach(store::reportDamage);
              callback.onResult(result.missing());
            }));
  }

  /** Returns what resumes the idle scan of {@code key}, or else opens one, on the worker. */
  private Function<ShardView, ChangeScan> findScanSource(ScanKey key, long releaseCount) {
    IdleScan idle = idleScans.remove(key);
    if (idle != null && idle.releaseCount() == releaseCount) {
      return _ -> idle.scan();
    }
    if (idle != null) {
      closeScan(idle.scan());
    }
    ChangeScan.Buffers buffers =
        spareBuffers.isEmpty() ? new ChangeScan.Buffers() : spareBuffers.pop();
    return view -> view.openScan(key.range(), buffers);
  }

  private void closeScan(ChangeScan scan) {
    if (spareBuffers.size() < MAX_SPARE_BUFFERS
        && scan.getBufferBytes() <= maxIdleBytes / MAX_IDLE_SCANS) {
      spareBuffers.push(scan.releaseBuffers());
    }
  }

  private void recordPageRead() {
    pageCount++;
    while (idleScans.size() > MAX_IDLE_SCANS
        || idleScans.values().stream().mapToLong(idle -> idle.scan().getBufferBytes()).sum()
            > maxIdleBytes) {
      closeScan(idleScans.pollFirstEntry().getValue().scan());
    }
    if (!idleCheckScheduled) {
      scheduleIdleCheck();
    }
  }

  /** Frees the memory once no page has been read for an interval. */
  private void scheduleIdleCheck() {
    idleCheckScheduled = true;
    long previousPageCount = pageCount;
    loop.schedule(
        IDLE_CHECK_NANOS,
        () -> {
          if (pageCount > previousPageCount) {
            scheduleIdleCheck();
          } else {
            idleCheckScheduled = false;
            idleScans.clear();
            spareBuffers.clear();
          }
        });
  }
}
