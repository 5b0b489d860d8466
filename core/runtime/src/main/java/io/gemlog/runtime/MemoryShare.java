package io.gemlog.runtime;

import io.gemlog.protocol.Limits;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * The parts of a node's one memory budget. Every cache, queue and buffer that a client or a peer
 * can fill takes its limit from a share. A share's minimum admits a message of the largest legal
 * size. See docs/capacity.md.
 */
public enum MemoryShare {
  /** Uncommitted records in every role, and committed changes until they are flushed. */
  WRITES(24, 64),
  /** The part of {@link #WRITES} that a server accepts from clients. */
  PENDING_WRITES(4, 16, /* instanceCount= */ 0),
  /** The part of {@link #WRITES} that is flushed at once. */
  MEMTABLE(3.25, 6, /* instanceCount= */ 0),
  /** The part of {@link #PENDING_WRITES} above which busy clients wait. */
  WRITE_WINDOW(0.2, 2, /* instanceCount= */ 0),
  LOG_INDEX(22, 8),
  TAIL_CACHE(7, 2),
  /** Counts twice, since the cache of listed names has the same size. */
  READ_CACHE(1.5, 1, /* instanceCount= */ 2),
  /** Counts once for each of 8 long reads. */
  READ_AHEAD(0.125, 0.25, /* instanceCount= */ 8),
  PROPERTY_CACHE(3, 6),
  SESSIONS(6, 6),
  EXPIRY_TIMERS(2, 1),
  SUBSCRIPTIONS(7, 4),
  PENDING_READS(3, 6),
  RUNNING_READS(3, 12),
  CLIENT_CONNECTIONS(3, 4),
  CLIENT_BUFFERS(4, 24),
  HTTP_CONNECTIONS(8, 8),
  HTTP_BUFFERS(4, 32);

  /** Without {@link #resolveBudget}, as in a simulation, the budget is independent of the JVM. */
  public static final Setting<Long> BUDGET =
      Setting.ofPositiveBytes(
              "memory-budget",
              Setting.AUTOMATIC,
              "Memory from which every automatic size and limit derives. By default, three quarters"
                  + " of the heap above 64 MiB.")
          .withAutomaticValue(settings -> "1GiB");

  /** The heap of an idle node, and the temporary copies of the messages being processed. */
  private static final long UNCHARGED_HEAP_BYTES = 64 << 20;

  /** How often the share counts against the budget: 0 for a part of another share. */
  final int instanceCount;

  private final double percent;
  private final long minBytes;

  MemoryShare(double percent, double minMebibytes) {
    this(percent, minMebibytes, /* instanceCount= */ 1);
  }

  MemoryShare(double percent, double minMebibytes, int instanceCount) {
    this.instanceCount = instanceCount;
    this.percent = percent;
    this.minBytes = (long) (minMebibytes * (1 << 20));
  }

  /** Derives an automatic budget from {@code heapBytes}, and leaves a quarter to the collector. */
  public static Settings resolveBudget(Settings settings, long heapBytes) {
    long budgetBytes = Math.max(1, (heapBytes - UNCHARGED_HEAP_BYTES) / 4 * 3);
    return settings.isAutomatic(BUDGET) ? settings.with(BUDGET, budgetBytes + "B") : settings;
  }

  public long getBytes(Settings settings) {
    long budgetBytes = settings.get(BUDGET);
    long totalMinBytes =
        Stream.of(values()).mapToLong(share -> share.instanceCount * share.minBytes).sum();
    if (budgetBytes < totalMinBytes) {
      // The minimums apply to a server, and its partitions have equal parts of its budget.
      // A frame arrives in parts, so unlike other messages it cannot exceed an idle share.
      long floorBytes =
          Math.max(
              minBytes / settings.get(NodeSettings.PARTITIONS),
              this == CLIENT_BUFFERS ? Limits.MAX_FRAME_BYTES : 0);
      return Math.max(floorBytes, minBytes * budgetBytes / totalMinBytes);
    }
    return Math.max(minBytes, (long) (percent * computeBytesPerPercent(budgetBytes)));
  }

  /** Divides what the shares at their minimum leave of {@code budgetBytes} among the others. */
  private static double computeBytesPerPercent(long budgetBytes) {
    double bytesPerPercent = budgetBytes / 100.0;
    while (true) {
      double remainingBytes = budgetBytes;
      double remainingPercent = 0;
      for (MemoryShare share : values()) {
        if (share.minBytes >= share.percent * bytesPerPercent) {
          remainingBytes -= share.instanceCount * share.minBytes;
        } else {
          remainingPercent += share.instanceCount * share.percent;
        }
      }
      if (remainingPercent == 0 || remainingBytes / remainingPercent >= bytesPerPercent) {
        return bytesPerPercent;
      }
      bytesPerPercent = remainingBytes / remainingPercent;
    }
  }

  /** Returns the automatic value of a size: this share, up to {@code maxBytes}. */
  public Function<Settings, String> toSize(long maxBytes) {
    return settings -> Math.min(getBytes(settings), maxBytes) + "B";
  }

  /** Returns the automatic value of a size that equals this share. */
  public Function<Settings, String> toSize() {
    return toSize(Long.MAX_VALUE);
  }

  /** Returns the automatic value of a count of items that take {@code itemBytes} each. */
  public Function<Settings, String> toCount(int itemBytes) {
    return settings -> Long.toString(Math.max(1, getBytes(settings) / itemBytes));
  }
}
