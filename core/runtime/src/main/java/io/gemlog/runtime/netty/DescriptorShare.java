package io.gemlog.runtime.netty;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * The parts of the process's file descriptor limit that others can make a node use. An eighth
 * remains for its files and its peers, since it halts if it cannot open a file.
 */
public enum DescriptorShare {
  UNIDENTIFIED(1),
  /** Counts twice, since a relayed client has a second connection. */
  CLIENTS(4),
  HTTP(5);

  private final int sixteenths;

  DescriptorShare(int sixteenths) {
    this.sixteenths = sixteenths;
  }

  /** Returns {@code connectionCount}, lowered to fit in this share. */
  public int limitCount(int connectionCount) {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? (int) Math.min(connectionCount, system.getMaxFileDescriptorCount() / 16 * sixteenths)
        : connectionCount;
  }
}
