package io.gemlog.server;

import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.replication.CommitListener;
import io.gemlog.runtime.FairTask;
import io.gemlog.storage.ShardStorage;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The subscribed logs of one shard, at its primary or a backup, for one epoch. Owned by the loop.
 */
final class ShardFeeds implements CommitListener {
  private static final int REDIRECTS_PER_STEP = 32;

  final ShardStorage storage;
  final SealedLogs sealedLogs;
  final Supplier<HistoryMark> historyMark;
  private final ShardServices services;
  private final int shard;

  /** A log without subscribers has no entry here. */
  private final Map<LogName, LogFeed> feeds = new HashMap<>();

  /** The subscriptions that an append without property updates can end. */
  private int appendDependentCount;

  private boolean stopped;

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

  /** Returns whether the replica has left its role. The storage may then change in any way. */
  boolean isStopped() {
    return stopped;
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
      feed = new LogFeed(services.loop, services.subscriptionQuota.getMemory(), name);
      feed.staged = ForkProperties.isStaged(storage.getLogState(name).properties());
      feeds.put(name, feed);
    }
    appendDependentCount += subscription.dependsOnAppends() ? 1 : 0;
    feed.addSubscription(subscription);
    return feed;
  }

  void removeSubscription(LogFeed feed, Subscription subscription) {
    appendDependentCount -= subscription.dependsOnAppends() ? 1 : 0;
    feed.removeSubscription(subscription);
    if (feed.getSubscriptionCount() == 0 && !stopped) {
      feeds.remove(feed.name);
    }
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
    stopped = true;
    if (!feeds.isEmpty()) {
      new Redirection().requestSteps();
    }
  }

  /** Sends the subscribers to the next primary, in steps, so that the other shards do not wait. */
  private final class Redirection extends FairTask {
    private final Iterator<LogFeed> remainingFeeds = feeds.values().iterator();
    private Iterator<Subscription> remainingSubscriptions = Collections.emptyIterator();

    Redirection() {
      super(services.loop);
    }

    @Override
    protected boolean runStep() {
      if (!remainingSubscriptions.hasNext()) {
        remainingSubscriptions = remainingFeeds.next().copySubscriptions().iterator();
      }
      for (int count = 0; count < REDIRECTS_PER_STEP && remainingSubscriptions.hasNext(); count++) {
        remainingSubscriptions.next().endWithRedirect();
      }
      return remainingSubscriptions.hasNext() || remainingFeeds.hasNext();
    }
  }
}
