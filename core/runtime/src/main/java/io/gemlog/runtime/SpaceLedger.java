package io.gemlog.runtime;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The disk space that each partition of one server needs. They share a volume, so each must leave
 * free what the others need. Any thread may call it.
 */
public final class SpaceLedger {
  /**
   * What one partition, or all others together, may still write.
   *
   * @param pendingBytes those of flushes and rebuilds, less those of temporary files
   * @param largestRunBytes the most that the rewrite of one run takes
   * @param mergeBytes the most that the running merges take
   */
  public record Demand(long pendingBytes, long largestRunBytes, long mergeBytes) {
    public static final Demand NONE = new Demand(0, 0, 0);

    private Demand combineWith(Demand other) {
      return new Demand(
          pendingBytes + other.pendingBytes,
          Math.max(largestRunBytes, other.largestRunBytes),
          mergeBytes + other.mergeBytes);
    }
  }

  private final Map<Integer, Demand> demandsByPartition = new ConcurrentHashMap<>();

  public void putDemand(int partition, Demand demand) {
    demandsByPartition.put(partition, demand);
  }

  /** Returns the demand of all partitions except {@code partition}. */
  public Demand getSiblingDemand(int partition) {
    Demand total = Demand.NONE;
    for (Map.Entry<Integer, Demand> entry : demandsByPartition.entrySet()) {
      total = entry.getKey() == partition ? total : total.combineWith(entry.getValue());
    }
    return total;
  }
}
