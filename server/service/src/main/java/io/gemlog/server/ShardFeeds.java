package io.gemlog.server;

import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.replication.CommitListener;
import io.gemlog.storage.ShardStorage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The subscribed logs of one shard, at its primary or a backup, for one epoch. Owned by the loop.
 */
final class ShardFeeds implements CommitListener {
  final ShardStorage storage;
  final SealedLogs sealedLogs;
  final Supplier<HistoryMark> historyMark;
  private final ShardServices services;
  private final int shard;

  /** A log without subscribers has no entry here. */
  private final Map<LogName, LogFeed> feeds = new HashMap<>();

  /** The subscriptions that an append without property updates can end. */
  private int appendDependentCount;

  ShardFeeds(
      ShardServices services,
      ShardStorage storage,
      ShardConfiguration configuration,
      Supplier<HistoryMark> historyMark) {
    this.services = services;
    this.shard = configuration.shard();
    this.storage = storage;
    this.sealedLogs =
        new SealedLogs(
            services.loop,
            storage,
            configuration.recoveries(),
            services.view.getShardMap().getMaxShardCount());
    this.historyMark = historyMark;
  }

  int countSubscriptions(LogName name) {
    LogFeed feed = feeds.get(name);
    return feed == null ? 0 : feed.getSubscriptionCount();
  }

  @Nullable LogFeed findFeed(LogName name) {
    return feeds.get(name);
  }

  LogFeed addSubscription(LogName name, Subscription subscription) {
    services.appendDispatcher.dispatchAppends();
    LogFeed feed = feeds.get(name);
    if (feed == null) {
      feed = new LogFeed(services.loop, services.subscriptionQuota.getMemory());
      feed.staged = ForkProperties.isStaged(storage.getLogState(name).properties());
      feeds.put(name, feed);
    }
    appendDependentCount += subscription.dependsOnAppends() ? 1 : 0;
    feed.addSubscription(subscription);
    return feed;
  }

  void removeSubscription(LogName name, Subscription subscription) {
    appendDependentCount -= subscription.dependsOnAppends() ? 1 : 0;
    feeds.computeIfPresent(
        name,
        (_, feed) -> {
          feed.removeSubscription(subscription);
          return feed.getSubscriptionCount() == 0 ? null : feed;
        });
  }

  /** The storage has committed {@code change}, and no later one. */
  void onPrimaryCommit(LogChange change) {
    if (feeds.isEmpty()) {
      return;
    }
    if (appendDependentCount == 0
        && change instanceof LogChange.Append append
        && append.propertyUpdates().isEmpty()
        && append.entries().count() > 0) {
      services.appendDispatcher.addAppend(this, append);
    } else {
      services.appendDispatcher.dispatchAppends();
      onCommit(change);
    }
  }

  @Override
  public void onCommit(LogChange change) {
    LogFeed feed = feeds.isEmpty() ? null : feeds.get(change.name());
    if (feed == null) {
      return;
    }
    LogState stored = storage.getLogState(change.name());
    feed.staged = ForkProperties.isStaged(stored.properties());
    feed.onCommit(
        feed.staged
            ? new LogChange.Reset(change.name(), ForkProperties.hideIfStaged(stored))
            : change,
        ForkProperties.hideIfStaged(stored));
  }

  @Override
  public void onStopped() {
    services.removeFeeds(shard);
    List.copyOf(feeds.values()).forEach(LogFeed::redirectSubscriptions);
  }
}
