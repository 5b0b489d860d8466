package io.gemlog.server;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.replication.CommitListener;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Int2ObjectHashMap;

/** All subscriptions of a server, by shard and log. A log without subscribers has no entry here. */
final class Subscriptions implements CommitListener {
  private final Int2ObjectHashMap<Map<LogName, Set<Subscription>>> logsByShard =
      new Int2ObjectHashMap<>();

  void add(Subscription subscription) {
    logsByShard
        .computeIfAbsent(subscription.getShard(), (int _) -> new HashMap<>())
        .computeIfAbsent(subscription.getName(), _ -> new LinkedHashSet<>())
        .add(subscription);
  }

  void remove(Subscription subscription) {
    Map<LogName, Set<Subscription>> logs = logsByShard.get(subscription.getShard());
    if (logs != null) {
      logs.computeIfPresent(
          subscription.getName(),
          (_, subscriptions) -> {
            subscriptions.remove(subscription);
            return subscriptions.isEmpty() ? null : subscriptions;
          });
    }
  }

  @Override
  public void onCommit(int shard, LogChange change) {
    Map<LogName, Set<Subscription>> logs = logsByShard.get(shard);
    Set<Subscription> subscriptions = logs == null ? null : logs.get(change.name());
    if (subscriptions == null) {
      return;
    }
    if (!(change instanceof LogChange.Append append && append.propertyUpdates().isEmpty())) {
      // The list is a copy, because ending a subscription removes it from the set.
      subscriptions.stream()
          .filter(subscription -> !subscription.isConditionSatisfied())
          .toList()
          .forEach(Subscription::endWithConflict);
    }
    if (change instanceof LogChange.Append append && append.entries().count() > 0) {
      List<Entry> entries = append.toEntries();
      long costBytes = Entry.getCostBytes(entries);
      for (Subscription subscription : subscriptions) {
        subscription.onAppend(entries, costBytes);
      }
    }
  }

  @Override
  public void onPrimaryStopped(int shard) {
    Map<LogName, Set<Subscription>> logs = logsByShard.remove(shard);
    if (logs != null) {
      logs.values().forEach(subscriptions -> subscriptions.forEach(Subscription::redirect));
    }
  }
}
