package io.gemlog.bench.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Draws from one partition of the ranks of a Zipf distribution. When each partition draws at a rate
 * proportional to its {@link #getShare share}, together they follow the whole distribution.
 */
public final class ZipfSampler {
  private final double[] cumulativeWeights;
  private final double partitionWeight;
  private final double share;

  public ZipfSampler(int rankCount, double exponent, Partition partition) {
    cumulativeWeights = new double[partition.countMembers(rankCount)];
    double sum = 0;
    for (int index = 0; index < cumulativeWeights.length; index++) {
      sum += Math.pow(partition.getMember(index) + 1, -exponent);
      cumulativeWeights[index] = sum;
    }
    partitionWeight = sum;
    double totalWeight =
        IntStream.rangeClosed(1, rankCount).mapToDouble(rank -> Math.pow(rank, -exponent)).sum();
    share = rankCount == 0 ? 0 : partitionWeight / totalWeight;
  }

  /** Returns the probability of this partition's ranks in the whole distribution. */
  public double getShare() {
    return share;
  }

  /** Returns the local index of a rank. The share must be positive. */
  public int sampleIndex(RandomGenerator random) {
    return findIndex(random.nextDouble(partitionWeight));
  }

  /** Returns the local index of the rank at {@code quantile}, which is at least 0 and below 1. */
  public int getIndexAtQuantile(double quantile) {
    return findIndex(quantile * partitionWeight);
  }

  private int findIndex(double cumulativeWeight) {
    int index = Arrays.binarySearch(cumulativeWeights, cumulativeWeight);
    return index >= 0 ? index : -index - 1;
  }
}
