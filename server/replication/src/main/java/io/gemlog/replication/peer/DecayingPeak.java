package io.gemlog.replication.peer;

/** The greatest of the values so far, each halved for every half-life since it was recorded. */
final class DecayingPeak {
  private final long halfLifeNanos;
  private long peakValue;
  private long peakNanos;

  DecayingPeak(long halfLifeNanos) {
    this.halfLifeNanos = halfLifeNanos;
  }

  void raiseValue(long value, long nowNanos) {
    peakValue = Math.max(getValue(nowNanos), value);
    peakNanos = nowNanos;
  }

  long getValue(long nowNanos) {
    double halfLifeCount = (double) Math.max(0, nowNanos - peakNanos) / halfLifeNanos;
    return (long) (peakValue * StrictMath.pow(0.5, halfLifeCount));
  }
}
