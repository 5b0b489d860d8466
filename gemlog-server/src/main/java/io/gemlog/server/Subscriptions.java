package io.gemlog.server;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.replication.CommitListener;
import io.gemlog.replication.ServerMetrics;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;

/** All subscriptions of a server, by shard and log. A log without subscribers has no entry here. */
final class Subscriptions implements CommitListener {
  private final Int2ObjectHashMap<Map<LogName, List<Subscription>>> logsByShard =
      new Int2ObjectHashMap<>();
  private final Map<LogName, FanOut> fanOuts = new HashMap<>();

  /** By log, the number of subscriptions whose condition must be tested at every append. */
  private final Map<LogName, Integer> appendDependentCounts = new HashMap<>();

  private final EventLoop loop;
  private final Quota quota;
  private final ServerMetrics metrics;

  Subscriptions(EventLoop loop, Quota quota, ServerMetrics metrics) {
    this.loop = loop;
    this.quota = quota;
    this.metrics = metrics;
  }

  /** Adds {@code subscription}, or returns false if the server has too many. */
  boolean tryAdd(Subscription subscription) {
    if (!quota.tryAcquire()) {
      return false;
    }
    countSubscription(subscription, 1);
    List<Subscription> subscriptions =
        logsByShard
            .computeIfAbsent(subscription.getShard(), (int _) -> new HashMap<>())
            .computeIfAbsent(subscription.getName(), _ -> new ArrayList<>(1));
    subscription.listIndex = subscriptions.size();
    subscriptions.add(subscription);
    return true;
  }

  /** Names the limit for which {@link #tryAdd} has returned false. */
  String describeRefusal() {
    return quota.describeRefusal();
  }

  /** Ends {@code subscription}. Its session calls this exactly once. */
  void remove(Subscription subscription) {
    subscription.markEnded();
    quota.release(1);
    countSubscription(subscription, -1);
    Map<LogName, List<Subscription>> logs = logsByShard.get(subscription.getShard());
    if (logs != null) {
      logs.computeIfPresent(
          subscription.getName(),
          (_, subscriptions) -> {
            Subscription last = subscriptions.removeLast();
            if (!last.equals(subscription)) {
              last.listIndex = subscription.listIndex;
              subscriptions.set(last.listIndex, last);
            }
            return subscriptions.isEmpty() ? null : subscriptions;
          });
    }
  }

  private void countSubscription(Subscription subscription, int delta) {
    metrics.add(Metric.SUBSCRIPTIONS, delta);
    if (subscription.dependsOnAppends()) {
      appendDependentCounts.merge(
          subscription.getName(), delta, (count, _) -> count + delta == 0 ? null : count + delta);
    }
  }

  @Override
  public void onCommit(int shard, LogChange change) {
    Map<LogName, List<Subscription>> logs = logsByShard.get(shard);
    List<Subscription> subscriptions = logs == null ? null : logs.get(change.name());
    if (subscriptions == null) {
      return;
    }
    if (!(change instanceof LogChange.Append append && append.propertyUpdates().isEmpty())
        || appendDependentCounts.containsKey(change.name())) {
      // The filtered list is a copy, because ending a subscription removes it.
      subscriptions.stream()
          .filter(subscription -> !subscription.isConditionSatisfied())
          .toList()
          .forEach(Subscription::endWithConflict);
    }
    if (change instanceof LogChange.Append append && append.entries().count() > 0) {
      List<Entry> entries = append.toEntries();
      long costBytes = Entry.getCostBytes(entries);
      if (FanOut.exceedsSlice(subscriptions.size(), costBytes)
          || fanOuts.containsKey(change.name())) {
        fanOuts
            .computeIfAbsent(change.name(), name -> new FanOut(loop, () -> fanOuts.remove(name)))
            .addEntries(subscriptions, entries, costBytes);
        return;
      }
      // In a short loop of their own, the cache misses of the subscriptions overlap.
      List<Subscription> atTail = new ArrayList<>(subscriptions.size());
      for (Subscription subscription : subscriptions) {
        if (subscription.canReceive(append.firstEntryNumber(), costBytes)) {
          atTail.add(subscription);
        } else {
          subscription.readIfBehind();
        }
      }
      for (Subscription subscription : atTail) {
        subscription.onAppend(entries, costBytes);
      }
    }
  }

  @Override
  public void onPrimaryStopped(int shard) {
    Map<LogName, List<Subscription>> logs = logsByShard.remove(shard);
    if (logs != null) {
      logs.values().forEach(subscriptions -> subscriptions.forEach(Subscription::endWithRedirect));
    }
  }
}
