package io.gemlog.http.transport;

import io.gemlog.runtime.Settings;
import io.gemlog.runtime.netty.DescriptorShare;

/** The limits that hold over all event loops of one listener. Any thread may call them. */
record SharedLimits(
    AdmissionLimit connections, AdmissionLimit streams, BufferBudget budget, HeadBudget heads) {
  static SharedLimits of(Settings settings) {
    int maxConnections = settings.get(HttpSettings.MAX_CONNECTIONS);
    int maxStreams = settings.get(HttpSettings.MAX_STREAMS);
    return new SharedLimits(
        new AdmissionLimit("connections", () -> fitInDescriptors(maxConnections)),
        new AdmissionLimit("streams", () -> maxStreams),
        new BufferBudget(settings.get(HttpSettings.BUFFER_SIZE)),
        new HeadBudget(settings.get(HttpSettings.BUFFER_SIZE)));
  }

  private static int fitInDescriptors(int connectionCount) {
    int descriptorCount = connectionCount + AdmissionLimit.MAX_EXCESS_COUNT;
    return Math.max(
        1, DescriptorShare.HTTP.limitCount(descriptorCount) - AdmissionLimit.MAX_EXCESS_COUNT);
  }
}
