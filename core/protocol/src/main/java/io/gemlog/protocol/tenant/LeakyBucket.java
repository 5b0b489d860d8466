package io.gemlog.protocol.tenant;

import java.util.concurrent.TimeUnit;

/**
 * The bytes that were written under a quota ahead of its {@link QuotaLimits#bytesPerSecond}. They
 * have no upper bound, so writes that several servers admit at once are paid for later. Owned by
 * one loop.
 */
public final class LeakyBucket {
  private static final double NANOS_PER_SECOND = TimeUnit.SECONDS.toNanos(1);

  private double levelBytes;
  private long updatedNanos;

  public long getLevelBytes(long bytesPerSecond, long nowNanos) {
    double leakedBytes = (nowNanos - updatedNanos) / NANOS_PER_SECOND * (double) bytesPerSecond;
    levelBytes = Math.max(0, levelBytes - leakedBytes);
    updatedNanos = nowNanos;
    return (long) levelBytes;
  }

  public void addBytes(long bytes, long bytesPerSecond, long nowNanos) {
    getLevelBytes(bytesPerSecond, nowNanos);
    levelBytes += (double) bytes;
  }

  public void setLevelBytes(long bytes, long nowNanos) {
    levelBytes = (double) bytes;
    updatedNanos = nowNanos;
  }
}
