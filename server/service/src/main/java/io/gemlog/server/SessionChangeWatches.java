package io.gemlog.server;

import io.gemlog.protocol.feed.FeedPosition;
import io.gemlog.protocol.message.RefusalCode;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The watches of the change feed of one client connection, which count as subscriptions. Owned by
 * the loop.
 */
final class SessionChangeWatches {
  /** A watch with its position, and its prefix in a group of its own. */
  private static final int WATCH_BYTES = 1024;

  private final Quota quota;
  private final ClientSession session;
  private final Map<Long, ChangeWatches.Watch> watchesById = new LinkedHashMap<>();

  SessionChangeWatches(Quota quota, ClientSession session) {
    this.quota = quota;
    this.session = session;
  }

  /** Admits a watch that is about to be confirmed, or refuses it and returns false. */
  boolean tryAddWatch(long requestId) {
    removeWatch(requestId);
    if (!quota.tryAcquire(WATCH_BYTES, (long) WATCH_BYTES * watchesById.size())) {
      session.refuseRequest(requestId, RefusalCode.OVERLOADED, quota.describeRefusal(WATCH_BYTES));
      return false;
    }
    watchesById.put(requestId, new ChangeWatches.Watch(session, requestId));
    return true;
  }

  /** Waits for a change after {@code position}, unless the watch has been cancelled. */
  void startWatch(long requestId, ShardService shard, byte[] prefix, FeedPosition position) {
    ChangeWatches.Watch watch = watchesById.get(requestId);
    if (watch != null) {
      shard.getChangeWatches().addWatch(watch, prefix, position);
    }
  }

  void removeWatch(long requestId) {
    ChangeWatches.Watch watch = watchesById.remove(requestId);
    if (watch != null) {
      quota.release(1, WATCH_BYTES);
      watch.leaveGroup();
    }
  }

  void close() {
    List.copyOf(watchesById.keySet()).forEach(this::removeWatch);
  }
}
