package io.gemlog.runtime.netty;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The parts of the process's file descriptor limit that others can make a node use. Together they
 * leave an eighth for its files and its peers, since it halts if it cannot open a file. Any thread
 * may call it.
 */
@SuppressWarnings("ImmutableEnumChecker") // Descriptors belong to the process.
public enum DescriptorShare {
  /** Always counts as fully used. */
  UNIDENTIFIED(1, 1),
  /** A relayed client has a second connection. */
  CLIENTS(8, 2),
  HTTP(12, 1);

  /** What {@link #CLIENTS} and {@link #HTTP} may use together. */
  private static final int POOL_SIXTEENTHS = 13;

  private static final long SIXTEENTH_COUNT =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
          ? system.getMaxFileDescriptorCount() / 16
          : Integer.MAX_VALUE;

  private final int maxSixteenths;
  private final int descriptorsPerConnection;
  private final AtomicLong usedCount = new AtomicLong();

  DescriptorShare(int maxSixteenths, int descriptorsPerConnection) {
    this.maxSixteenths = maxSixteenths;
    this.descriptorsPerConnection = descriptorsPerConnection;
  }

  /** Records that {@code connectionCount} have opened, or closed if it is negative. */
  public void addConnections(int connectionCount) {
    usedCount.addAndGet((long) connectionCount * descriptorsPerConnection);
  }

  /**
   * Returns {@code connectionCount}, lowered to fit in this share beside the other's current use.
   */
  public int limitCount(int connectionCount) {
    long otherCount =
        switch (this) {
          case UNIDENTIFIED -> 0;
          case CLIENTS -> HTTP.usedCount.get();
          case HTTP -> CLIENTS.usedCount.get();
        };
    long descriptorCount =
        Math.min(maxSixteenths * SIXTEENTH_COUNT, POOL_SIXTEENTHS * SIXTEENTH_COUNT - otherCount);
    return (int) Math.min(connectionCount, descriptorCount / descriptorsPerConnection);
  }
}
