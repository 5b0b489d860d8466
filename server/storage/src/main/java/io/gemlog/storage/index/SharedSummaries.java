package io.gemlog.storage.index;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One instance of each distinct {@link PropertySummary} in a {@link LogIndex}, so that logs with
 * the same content type cost no object each. A partial summary shares the values and the charge of
 * the complete one, since no limit refuses a log's first other property. Owned by one thread.
 */
final class SharedSummaries {
  private static final int ENTRY_BYTES = 64;

  private static final class Usage {
    final LogProperties summary;
    final LogProperties partialSummary;
    final boolean expiring;
    final long ttlSeconds;
    int logCount;

    Usage(LogProperties summary) {
      this.summary = PropertySummary.withPartialFlag(summary, false);
      partialSummary = PropertySummary.withPartialFlag(summary, true);
      LogState state = LogState.NEVER_WRITTEN.withProperties(summary);
      expiring = LifecycleProperties.needsTimer(state);
      ttlSeconds = LifecycleProperties.getNumber(state, LifecycleProperties.TTL_SECONDS);
    }
  }

  /** By the partial summary. */
  private final Map<LogProperties, Usage> usages = new TreeMap<>(PropertySummary.ORDER);

  private final NavigableMap<Long, Integer> summaryCountsByTtl = new TreeMap<>();
  private long heapBytes;
  private int expiringLogCount;

  /** Counts another log with {@code summary}, and returns the shared instance. */
  LogProperties acquireSummary(LogProperties summary) {
    Usage usage =
        usages.computeIfAbsent(PropertySummary.withPartialFlag(summary, true), Usage::new);
    expiringLogCount += usage.expiring ? 1 : 0;
    if (usage.logCount++ == 0) {
      countTtl(usage.ttlSeconds, 1);
      heapBytes += ENTRY_BYTES + summary.estimateHeapBytes();
    }
    return PropertySummary.isPartial(summary) ? usage.partialSummary : usage.summary;
  }

  void releaseSummary(LogProperties summary) {
    Usage usage = requireNonNull(usages.get(PropertySummary.withPartialFlag(summary, true)));
    expiringLogCount -= usage.expiring ? 1 : 0;
    if (--usage.logCount == 0) {
      usages.remove(usage.partialSummary);
      countTtl(usage.ttlSeconds, -1);
      heapBytes -= ENTRY_BYTES + summary.estimateHeapBytes();
    }
  }

  private void countTtl(long ttlSeconds, int change) {
    if (ttlSeconds >= 0 && summaryCountsByTtl.merge(ttlSeconds, change, Integer::sum) == 0) {
      summaryCountsByTtl.remove(ttlSeconds);
    }
  }

  /** Returns the shortest TTL, or -1 if no log has one. */
  long getMinTtlSeconds() {
    return summaryCountsByTtl.isEmpty() ? -1 : summaryCountsByTtl.firstKey();
  }

  boolean hasUnfinishedForks() {
    return usages.keySet().stream().anyMatch(ForkProperties::identifiesCopy);
  }

  long getHeapBytes() {
    return heapBytes;
  }

  int getExpiringLogCount() {
    return expiringLogCount;
  }
}
