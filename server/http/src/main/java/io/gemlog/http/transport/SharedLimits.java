package io.gemlog.http.transport;

import io.gemlog.runtime.Settings;
import io.gemlog.runtime.netty.DescriptorShare;

/** The limits that hold over all event loops of one listener. Any thread may call them. */
record SharedLimits(
    AdmissionLimit connections, AdmissionLimit streams, BufferBudget budget, HeadBudget heads) {
  static SharedLimits of(Settings settings) {
    return new SharedLimits(
        new AdmissionLimit("connections", getMaxConnectionCount(settings)),
        new AdmissionLimit("streams", settings.get(HttpSettings.MAX_STREAMS)),
        new BufferBudget(settings.get(HttpSettings.BUFFER_SIZE)),
        new HeadBudget(settings.get(HttpSettings.BUFFER_SIZE)));
  }

  private static int getMaxConnectionCount(Settings settings) {
    int descriptorCount =
        settings.get(HttpSettings.MAX_CONNECTIONS) + AdmissionLimit.MAX_EXCESS_COUNT;
    return Math.max(
        1, DescriptorShare.HTTP.limitCount(descriptorCount) - AdmissionLimit.MAX_EXCESS_COUNT);
  }
}
