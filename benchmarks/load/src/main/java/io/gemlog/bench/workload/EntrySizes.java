package io.gemlog.bench.workload;

import java.util.random.RandomGenerator;

/** Log-normal entry sizes, of which a share is replaced by large, log-uniform sizes. */
public final class EntrySizes {
  /** The size of the header that makes a payload checkable. Smaller samples are raised to it. */
  public static final int MIN_BYTES = 28;

  public static final int MAX_BYTES = 1 << 20;

  private final int medianBytes;
  private final double sigma;
  private final double largeShare;
  private final int largeMinBytes;
  private final double largeRatio;

  EntrySizes(
      int medianBytes, int meanBytes, double largeShare, int largeMinBytes, int largeMaxBytes) {
    this.medianBytes = medianBytes;
    // For a log-normal distribution, mean = median * exp(sigma^2 / 2).
    this.sigma = Math.sqrt(2 * Math.log((double) meanBytes / medianBytes));
    this.largeShare = largeShare;
    this.largeMinBytes = largeMinBytes;
    this.largeRatio = (double) largeMaxBytes / largeMinBytes;
  }

  public int sampleBytes(RandomGenerator random) {
    if (random.nextDouble() < largeShare) {
      return (int) (largeMinBytes * Math.pow(largeRatio, random.nextDouble()));
    }
    if (sigma == 0) {
      return medianBytes;
    }
    long bytes = Math.round(medianBytes * Math.exp(sigma * random.nextGaussian()));
    return Math.clamp(bytes, MIN_BYTES, MAX_BYTES);
  }
}
