package io.gemlog.controller.tenant;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.tenant.ShardUsage;
import io.gemlog.protocol.tenant.ShardUsage.QuotaUsage;
import io.gemlog.protocol.tenant.Usage;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest usage that each range of hashes has reported. A range keeps it until a later primary
 * has measured its logs, so neither a failover nor a split lowers a total. Owned by the loop.
 */
final class UsageLedger {
  /** Receives each change of the sum of a quota over all ranges. */
  interface Listener {
    void onChange(long quotaId, Usage change);
  }

  private static final class RangeUsage {
    final long end;
    final Map<Long, Usage> usageByQuotaId = new HashMap<>();
    long measuredIndex;

    RangeUsage(long end, long measuredIndex) {
      this.end = end;
      this.measuredIndex = measuredIndex;
    }
  }

  private final NavigableMap<Long, RangeUsage> rangesByStart = new TreeMap<>();
  private final HashCoverage reportedHashes = new HashCoverage();
  private final Listener listener;

  UsageLedger(Listener listener) {
    this.listener = listener;
  }

  /** Returns whether every hash has had a report. */
  boolean isComplete() {
    return reportedHashes.containsRange(HashRange.ALL);
  }

  /** Returns whether the sum of {@code quotaId} includes the logs of {@code range}. */
  boolean isMeasured(HashRange range, long quotaId) {
    Map.Entry<Long, RangeUsage> entry = rangesByStart.floorEntry(range.start());
    return entry != null
        && entry.getValue().end >= range.end()
        && entry.getValue().measuredIndex >= quotaId;
  }

  /** Records the {@code report} of the shard with {@code range}, which lists no removed quota. */
  void recordUsage(HashRange range, ShardUsage report) {
    RangeUsage usage = rangesByStart.get(range.start());
    if (report.replacesAll()) {
      RangeUsage sibling =
          usage == null || usage.end != range.end() ? splitAncestorRange(range) : null;
      usage = replaceRange(range);
      if (sibling != null) {
        report.quotas().forEach(quota -> subtractUsage(sibling, quota));
      }
      reportedHashes.addRange(range);
    } else if (usage == null || usage.end != range.end()) {
      return;
    }
    usage.measuredIndex = report.measuredIndex();
    for (QuotaUsage quota : report.quotas()) {
      setUsage(usage, quota.quotaId(), quota.usage());
    }
  }

  /**
   * Removes {@code range} from that of the ancestor which contains it. Returns the remainder that
   * keeps the ancestor's usage, or null if no ancestor has reported.
   */
  private @Nullable RangeUsage splitAncestorRange(HashRange range) {
    Map.Entry<Long, RangeUsage> entry = rangesByStart.floorEntry(range.start());
    if (entry == null || entry.getValue().end <= range.start()) {
      return null;
    }
    RangeUsage ancestor = entry.getValue();
    rangesByStart.remove(entry.getKey());
    RangeUsage before = new RangeUsage(range.start(), ancestor.measuredIndex);
    if (entry.getKey() < range.start()) {
      rangesByStart.put(entry.getKey(), before);
    }
    if (ancestor.end > range.end()) {
      rangesByStart.put(range.end(), ancestor);
      return ancestor;
    }
    before.usageByQuotaId.putAll(ancestor.usageByQuotaId);
    return before;
  }

  private RangeUsage replaceRange(HashRange range) {
    RangeUsage empty = new RangeUsage(range.end(), 0);
    RangeUsage previous = rangesByStart.put(range.start(), empty);
    if (previous != null) {
      previous.usageByQuotaId.forEach(
          (quotaId, usage) -> listener.onChange(quotaId, Usage.ZERO.subtract(usage)));
    }
    return empty;
  }

  private void subtractUsage(RangeUsage range, QuotaUsage quota) {
    Usage usage = range.usageByQuotaId.getOrDefault(quota.quotaId(), Usage.ZERO);
    setUsage(range, quota.quotaId(), usage.subtract(quota.usage()).selectMaximum(Usage.ZERO));
  }

  private void setUsage(RangeUsage range, long quotaId, Usage usage) {
    Usage previous =
        usage.equals(Usage.ZERO)
            ? range.usageByQuotaId.remove(quotaId)
            : range.usageByQuotaId.put(quotaId, usage);
    listener.onChange(quotaId, previous == null ? usage : usage.subtract(previous));
  }

  void removeQuota(long quotaId) {
    Long key = quotaId;
    rangesByStart.values().forEach(range -> range.usageByQuotaId.remove(key));
  }
}
