package io.gemlog.storage.read;

import io.gemlog.protocol.LogName;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.NameRange;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.state.ShardLogs;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SortedNames} of the replicas that have been listed. Runs are in the order of name
 * hashes, so the first listing of a replica scans them; commits then keep the names current, and a
 * listing costs only its result. Owned by the loop. See journal/listing.md.
 */
public final class NameCache {
  private static final int SCAN_PAGE_NAMES = 8192;

  /** The names of a scan that one iteration of the loop adds. */
  private static final int SLICE_NAMES = 256;

  private final EventLoop loop;
  private final long capacityBytes;
  private final Map<ShardLogs, CachedReplica> replicasByLogs = new LinkedHashMap<>();
  private long sizeBytes;

  public NameCache(EventLoop loop, long capacityBytes) {
    this.loop = loop;
    this.capacityBytes = capacityBytes;
  }

  /** Implements {@link ShardStorage#findSortedLogsInMemory}. */
  public NameRange.@Nullable Page findPage(ShardLogs logs, NameRange range) {
    CachedReplica cached = replicasByLogs.get(logs);
    return cached != null && cached.complete ? cached.names.findPage(range) : null;
  }

  /** Implements {@link ShardStorage#scanSortedLogs}. */
  public void loadPage(
      ShardStorage shard,
      ShardLogs logs,
      NameRange range,
      ShardStorage.Callback<NameRange.Page> callback) {
    removeReplica(logs);
    CachedReplica cached = new CachedReplica(range);
    replicasByLogs.put(logs, cached);
    logs.setExistenceListener(cached);
    new Scan(shard, logs, cached, range, callback).readNamesAfter(null);
  }

  public void removeReplica(ShardLogs logs) {
    CachedReplica cached = replicasByLogs.remove(logs);
    if (cached != null) {
      cached.removed = true;
      sizeBytes -= cached.names.getSizeBytes();
    }
  }

  /** Shrinks the largest replicas, so that each keeps the names that follow its latest listing. */
  private void evictLeaves() {
    while (sizeBytes > capacityBytes) {
      Optional<SortedNames> largest =
          replicasByLogs.values().stream()
              .map(cached -> cached.names)
              .filter(SortedNames::canEvictLeaf)
              .max(Comparator.comparingLong(SortedNames::getSizeBytes));
      if (largest.isEmpty()) {
        return;
      }
      largest.get().evictLeaf();
    }
  }

  private final class CachedReplica implements ShardLogs.ExistenceListener {
    final SortedNames names;
    boolean complete;
    boolean removed;

    CachedReplica(NameRange range) {
      names = new SortedNames(range, bytes -> sizeBytes += bytes);
    }

    @Override
    public void onExistenceChanged(LogName name, boolean exists) {
      if (!removed && !name.isSlot()) {
        names.setExists(name, exists);
        evictLeaves();
      }
    }
  }

  /** Adds each stored name that exists when the scan reaches it. */
  private final class Scan {
    private final ShardStorage shard;
    private final ShardLogs logs;
    private final CachedReplica cached;
    private final NameRange range;
    private final ShardStorage.Callback<NameRange.Page> callback;

    Scan(
        ShardStorage shard,
        ShardLogs logs,
        CachedReplica cached,
        NameRange range,
        ShardStorage.Callback<NameRange.Page> callback) {
      this.shard = shard;
      this.logs = logs;
      this.cached = cached;
      this.range = range;
      this.callback = callback;
    }

    void readNamesAfter(@Nullable LogName afterName) {
      shard.listNames(
          "", afterName, SCAN_PAGE_NAMES, callback.withResultHandler(names -> addSlice(names, 0)));
    }

    private void addSlice(List<LogName> names, int start) {
      int end = Math.min(start + SLICE_NAMES, names.size());
      for (LogName name : names.subList(start, end)) {
        if (logs.hasLog(name)) {
          cached.onExistenceChanged(name, true);
        }
      }
      if (cached.removed) {
        callback.onUnavailable("the shard was dropped or split, or is being scanned again");
      } else if (end < names.size()) {
        loop.schedule(0, () -> addSlice(names, end));
      } else if (names.size() == SCAN_PAGE_NAMES) {
        readNamesAfter(names.getLast());
      } else {
        finishScan();
      }
    }

    private void finishScan() {
      cached.complete = true;
      NameRange.Page page = cached.names.findPage(range);
      if (page == null) {
        callback.onUnavailable("the scanned logs were deleted meanwhile");
      } else {
        callback.onResult(page);
      }
    }
  }
}
