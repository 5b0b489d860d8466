package io.gemlog.bench.tabs;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toUnmodifiableMap;

import io.gemlog.bench.check.Checker;
import io.gemlog.bench.result.Counter;
import io.gemlog.bench.result.Metrics;
import io.gemlog.bench.workload.Tabs;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** What all tabs of a generator share. Thread-safe. */
final class TabContext {
  final Tabs shape;
  final Endpoints endpoints;
  final Checker checker = new Checker();
  final Metrics metrics = new Metrics();
  final AtomicLong lastAppendId = new AtomicLong();

  /** Opens and edits. */
  final AtomicLong outstandingCount = new AtomicLong();

  final Set<Tab> openTabs = ConcurrentHashMap.newKeySet();

  /** Explains why a tab that has no socket never completed an operation. */
  volatile String lastDialFailure = "none";

  private final Map<Endpoints.Server, AtomicInteger> tabCountsByServer;

  TabContext(Tabs shape, Endpoints endpoints) {
    this.shape = shape;
    this.endpoints = endpoints;
    tabCountsByServer =
        endpoints.servers().stream()
            .distinct()
            .collect(toUnmodifiableMap(server -> server, _ -> new AtomicInteger()));
    metrics.setGauge(Counter.CONNECTED_TABS, () -> streamTabCounts().sum());
    metrics.setGauge(Counter.BUSIEST_SERVER_TABS, () -> streamTabCounts().max().orElse(0));
  }

  void addConnectedTabs(Endpoints.Server server, int count) {
    requireNonNull(tabCountsByServer.get(server)).addAndGet(count);
  }

  void recordReconnection() {
    metrics.incrementCounter(Counter.RECONNECTIONS);
  }

  private IntStream streamTabCounts() {
    return tabCountsByServer.values().stream().mapToInt(AtomicInteger::get);
  }
}
