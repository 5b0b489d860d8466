package io.gemlog.http.operations;

import io.gemlog.protocol.cluster.LatencyHistogram;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.ServerStatistics;
import java.time.Instant;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What the data server in this process has measured, copied off its event loop.
 *
 * @param certificateExpiry null on a server without credentials
 */
public record Measurements(
    ServerStatistics statistics,
    LatencyHistogram commitLatency,
    @Nullable Instant certificateExpiry) {
  /** Returns the measurements of a server, given these and those of another of its partitions. */
  public Measurements combineWith(Measurements other) {
    return new Measurements(
        statistics.combineWith(other.statistics),
        commitLatency.combineWith(other.commitLatency),
        certificateExpiry);
  }

  /** Formats the measurements in the Prometheus text format, version 0.0.4. */
  String formatForPrometheus() {
    StringBuilder text = new StringBuilder();
    for (Metric metric : Metric.values()) {
      appendMetric(text, metric);
    }
    appendCertificateExpiry(text);
    String name = "gemlog_commit_latency_seconds";
    appendHeader(
        text,
        name,
        "histogram",
        "Time from accepting a write to its commit, sampled in each shard.");
    long count = 0;
    for (int bucket = 0; bucket < LatencyHistogram.BUCKET_COUNT; bucket++) {
      count += commitLatency.getCount(bucket);
      boolean last = bucket == LatencyHistogram.BUCKET_COUNT - 1;
      String bound = last ? "+Inf" : Double.toString(LatencyHistogram.getBoundMicros(bucket) / 1e6);
      text.append(name + "_bucket{le=\"" + bound + "\"} " + count + "\n");
    }
    text.append(name + "_sum " + commitLatency.getSumMicros() / 1e6 + "\n");
    return text.append(name + "_count " + count + "\n").toString();
  }

  private void appendCertificateExpiry(StringBuilder text) {
    String name = "gemlog_certificate_expiry_timestamp_seconds";
    appendHeader(
        text, name, "gauge", "Unix time at which the server's certificate or its CA expires.");
    text.append(
        name
            + " "
            + (certificateExpiry == null ? "+Inf" : certificateExpiry.getEpochSecond())
            + "\n");
  }

  /** Converts times to seconds, the base unit of Prometheus. */
  private void appendMetric(StringBuilder text, Metric metric) {
    String name = "gemlog_" + metric.name().toLowerCase(Locale.ROOT);
    String value = Long.toString(statistics.getValue(metric));
    if (name.matches(".*_(micro|milli)seconds.*")) {
      value =
          Double.toString(
              statistics.getValue(metric) / (name.contains("_microseconds") ? 1e6 : 1e3));
      name = name.replaceFirst("_(micro|milli)seconds", "_seconds");
    }
    appendHeader(text, name, metric.isCounter() ? "counter" : "gauge", metric.getDescription());
    text.append(name).append(' ').append(value).append('\n');
  }

  private static void appendHeader(StringBuilder text, String name, String type, String help) {
    text.append("# HELP " + name + " " + help + "\n# TYPE " + name + " " + type + "\n");
  }
}
