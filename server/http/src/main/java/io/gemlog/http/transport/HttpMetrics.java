package io.gemlog.http.transport;

import io.gemlog.protocol.cluster.LatencyHistogram;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The responses of one HTTP loop, which alone changes them. A scrape reads them from another thread
 * without a lock, and may miss the latest.
 */
public final class HttpMetrics {
  /** The measurements of all loops of a listener. */
  public record Totals(
      SortedMap<Integer, Long> responseCountsByStatus,
      LatencyHistogram writeLatency,
      int connectionCount,
      int streamCount) {}

  private static final int MAX_STATUS = 599;

  private final long[] responseCounts = new long[MAX_STATUS + 1];
  private final LatencyHistogram writeLatency = new LatencyHistogram();

  void recordResponse(int status) {
    responseCounts[status]++;
  }

  void recordWriteLatency(long nanos) {
    writeLatency.recordMicros(TimeUnit.NANOSECONDS.toMicros(nanos));
  }

  static Totals sumMetrics(Iterable<HttpMetrics> loops, int connectionCount, int streamCount) {
    SortedMap<Integer, Long> counts = new TreeMap<>(Map.of(200, 0L));
    LatencyHistogram latency = new LatencyHistogram();
    for (HttpMetrics loop : loops) {
      latency = latency.combineWith(loop.writeLatency);
      for (int status = 0; status <= MAX_STATUS; status++) {
        if (loop.responseCounts[status] > 0) {
          counts.merge(status, loop.responseCounts[status], Long::sum);
        }
      }
    }
    return new Totals(counts, latency, connectionCount, streamCount);
  }
}
