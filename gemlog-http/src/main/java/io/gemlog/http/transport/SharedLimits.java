package io.gemlog.http.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.gemlog.runtime.Settings;
import java.lang.management.ManagementFactory;

/** The limits that hold over all event loops of one listener. Any thread may call them. */
record SharedLimits(AdmissionLimit connections, AdmissionLimit streams, BufferBudget budget) {
  static SharedLimits of(Settings settings) {
    return new SharedLimits(
        new AdmissionLimit(
            "connections",
            Math.clamp(getDescriptorAllowance(), 1, settings.get(HttpSettings.MAX_CONNECTIONS))),
        new AdmissionLimit("streams", settings.get(HttpSettings.MAX_STREAMS)),
        new BufferBudget(settings.get(HttpSettings.BUFFER_SIZE)));
  }

  /** Leaves an eighth of the file descriptors to the node, which halts if it cannot open a file. */
  private static long getDescriptorAllowance() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? system.getMaxFileDescriptorCount() / 8 * 7 - AdmissionLimit.MAX_EXCESS_COUNT
        : Long.MAX_VALUE;
  }
}
