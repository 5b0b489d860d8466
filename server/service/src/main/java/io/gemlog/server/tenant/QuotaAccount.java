package io.gemlog.server.tenant;

import io.gemlog.protocol.tenant.LeakyBucket;
import io.gemlog.protocol.tenant.QuotaLimits;
import io.gemlog.protocol.tenant.Usage;
import org.jspecify.annotations.Nullable;

/**
 * One server's estimate of a quota's usage: the leader's last total, plus the server's own writes
 * that this total lacks. Owned by the loop.
 */
final class QuotaAccount {
  /** A report is urgent once all servers together may have used this fraction of the headroom. */
  private static final int URGENCY_DIVISOR = 4;

  final long quotaId;
  private final LeakyBucket bucket = new LeakyBucket();
  private Usage total = Usage.ZERO;

  // The changes by this server's writes that are not yet reported, and those in the open report.
  private Usage unreported = Usage.ZERO;
  private Usage unacknowledged = Usage.ZERO;

  // The same for the bytes that count against the rate.
  private long unreportedWriteBytes;
  private long unacknowledgedWriteBytes;

  QuotaAccount(long quotaId) {
    this.quotaId = quotaId;
  }

  long getLogCount() {
    return total.logCount() + unreported.logCount() + unacknowledged.logCount();
  }

  long getBytes() {
    return total.bytes() + unreported.bytes() + unacknowledged.bytes();
  }

  long getLevelBytes(long bytesPerSecond, long nowNanos) {
    return bucket.getLevelBytes(bytesPerSecond, nowNanos);
  }

  void addUnreported(Usage change) {
    unreported = unreported.add(change);
  }

  void addWriteBytes(long bytes, long bytesPerSecond, long nowNanos) {
    bucket.addBytes(bytes, bytesPerSecond, nowNanos);
    unreportedWriteBytes += bytes;
  }

  /** Returns whether the same writes on each of {@code serverCount} would come near a limit. */
  boolean isReportUrgent(QuotaLimits limits, int serverCount) {
    long divisor = (long) URGENCY_DIVISOR * serverCount;
    return isLarge(unreported.logCount(), limits.maxLogs(), total.logCount(), divisor)
        || isLarge(unreported.bytes(), limits.maxBytes(), total.bytes(), divisor)
        || isLarge(unreportedWriteBytes, limits.bytesPerSecond(), 0, divisor);
  }

  private static boolean isLarge(long change, @Nullable Long limit, long used, long divisor) {
    return limit != null && Math.abs(change) > Math.abs(limit - used) / divisor;
  }

  /** Notes that the open report includes {@code change}. */
  void markReported(Usage change) {
    unreported = unreported.subtract(change);
    unacknowledged = unacknowledged.add(change);
  }

  /** Returns the written bytes for the open report. */
  long takeWriteBytes() {
    long bytes = unreportedWriteBytes;
    unacknowledgedWriteBytes += bytes;
    unreportedWriteBytes = 0;
    return bytes;
  }

  /** Ends the open report. Its changes stay in the total until the leader sends another. */
  void finishReport() {
    total = total.add(unacknowledged);
    unacknowledged = Usage.ZERO;
    unacknowledgedWriteBytes = 0;
  }

  void setTotal(Usage usage, boolean isLowerBound) {
    total = isLowerBound ? total.selectMaximum(usage) : usage;
  }

  void setLevelBytes(long levelBytes, long nowNanos) {
    bucket.setLevelBytes(levelBytes + unreportedWriteBytes + unacknowledgedWriteBytes, nowNanos);
  }
}
