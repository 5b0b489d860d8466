package io.gemlog.storage;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import java.util.Map;
import java.util.TreeMap;

/**
 * One instance of each distinct {@link PropertySummary} in a {@link LogIndex}, so that logs with
 * the same content type cost no object each. Owned by one thread.
 */
final class SharedSummaries {
  private static final int ENTRY_BYTES = 64;

  private static final class Usage {
    final LogProperties summary;
    final boolean expiring;
    int logCount;

    Usage(LogProperties summary) {
      this.summary = summary;
      expiring = LifecycleProperties.canExpire(LogState.NEVER_WRITTEN.withProperties(summary));
    }
  }

  private final Map<LogProperties, Usage> usages = new TreeMap<>(PropertySummary.ORDER);
  private long heapBytes;
  private int expiringLogCount;

  /** Counts another log with {@code summary}, and returns the shared instance. */
  LogProperties acquireSummary(LogProperties summary) {
    Usage usage = usages.computeIfAbsent(summary, Usage::new);
    expiringLogCount += usage.expiring ? 1 : 0;
    if (usage.logCount++ == 0) {
      heapBytes += ENTRY_BYTES + summary.estimateHeapBytes();
    }
    return usage.summary;
  }

  void releaseSummary(LogProperties summary) {
    Usage usage = requireNonNull(usages.get(summary));
    expiringLogCount -= usage.expiring ? 1 : 0;
    if (--usage.logCount == 0) {
      usages.remove(summary);
      heapBytes -= ENTRY_BYTES + summary.estimateHeapBytes();
    }
  }

  long getHeapBytes() {
    return heapBytes;
  }

  int getExpiringLogCount() {
    return expiringLogCount;
  }
}
