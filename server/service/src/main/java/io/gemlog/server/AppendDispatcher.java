package io.gemlog.server;

import io.gemlog.protocol.shard.LogChange;
import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Passes the committed appends of all shards to their feeds in batches, so that the cache misses of
 * finding the feeds overlap. A batch ends when it is full, with the current input, or before
 * anything else changes a feed. Owned by the loop. See journal/request-cost.md.
 */
final class AppendDispatcher {
  private static final int BATCH_SIZE = 64;

  private final DeferredTask endTask;

  // New for each batch: G1 needs a memory fence for each reference stored in an old array.
  private List<ShardFeeds> shards = new ArrayList<>();
  private List<LogChange.Append> appends = new ArrayList<>();

  /** Java has no prefetch instruction. Storing this sum makes the compiler keep the loads. */
  @SuppressWarnings("UnusedVariable")
  private long loadedSum;

  AppendDispatcher(EventLoop loop) {
    endTask = new DeferredTask(loop, this::dispatchAppends);
  }

  /** {@code append} must be unable to end a subscription. */
  void addAppend(ShardFeeds shard, LogChange.Append append) {
    shards.add(shard);
    appends.add(append);
    endTask.request();
    if (appends.size() == BATCH_SIZE) {
      dispatchAppends();
    }
  }

  void dispatchAppends() {
    if (appends.isEmpty()) {
      return;
    }
    @Nullable LogFeed[] feeds = new LogFeed[appends.size()];
    for (int index = 0; index < feeds.length; index++) {
      feeds[index] = shards.get(index).findFeed(appends.get(index).name());
    }
    for (LogFeed feed : feeds) {
      loadedSum += feed == null ? 0 : feed.prefetchState();
    }
    for (int index = 0; index < feeds.length; index++) {
      LogFeed feed = feeds[index];
      if (feed != null && !feed.staged) {
        feed.addEntries(appends.get(index));
      }
    }
    shards = new ArrayList<>(feeds.length);
    appends = new ArrayList<>(feeds.length);
  }
}
