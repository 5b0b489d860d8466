package io.gemlog.http.operations;

import io.gemlog.http.transport.HttpMetrics;
import io.gemlog.protocol.cluster.LatencyHistogram;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.cluster.ServerStatistics;
import io.prometheus.metrics.model.snapshots.Labels;
import java.time.Instant;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What the data server in this process has measured, copied off its event loop.
 *
 * @param certificateExpiry null on a server without credentials
 */
public record Measurements(
    ServerStatistics statistics,
    LatencyHistogram commitLatency,
    LatencyHistogram readLatency,
    @Nullable Instant certificateExpiry) {
  /** Returns the measurements of a server, given these and those of another of its partitions. */
  public Measurements combineWith(Measurements other) {
    return new Measurements(
        statistics.combineWith(other.statistics),
        commitLatency.combineWith(other.commitLatency),
        readLatency.combineWith(other.readLatency),
        certificateExpiry);
  }

  /** Returns the body of {@code /metrics}. No event loop may call this. */
  byte[] encodeMetrics(HttpMetrics.Totals http) {
    MetricsPage page = new MetricsPage(certificateExpiry);
    for (Metric metric : Metric.values()) {
      addMetric(page, metric);
    }
    page.addHistogram(
        "commit_latency_seconds",
        "Time from accepting a write to its commit, sampled in each shard.",
        commitLatency);
    page.addHistogram(
        "read_latency_seconds",
        "Time from receiving a read to answering it, sampled.",
        readLatency);
    page.addHistogram(
        "http_write_latency_seconds",
        "Time from the headers of a POST, PUT or DELETE to its whole response.",
        http.writeLatency());
    page.addCounters(
        "http_responses",
        "Responses over HTTP and WebSockets, by status.",
        http.responseCountsByStatus().entrySet().stream()
            .collect(
                Collectors.toMap(
                    count -> Labels.of("status", count.getKey().toString()),
                    count -> (double) count.getValue())));
    page.addGauge("http_connections", "Open HTTP connections.", http.connectionCount());
    page.addGauge("http_streams", "Open HTTP/2 and WebSocket requests.", http.streamCount());
    return page.encodeText();
  }

  /** Converts times to seconds, the base unit of Prometheus. */
  private void addMetric(MetricsPage page, Metric metric) {
    String name = metric.name().toLowerCase(Locale.ROOT);
    double divisor =
        name.contains("_microseconds") ? 1e6 : name.contains("_milliseconds") ? 1e3 : 1;
    double value = (double) statistics.getValue(metric) / divisor;
    name = name.replaceFirst("_(micro|milli)seconds", "_seconds");
    if (metric.isCounter()) {
      page.addCounter(name.replaceFirst("_total$", ""), metric.getDescription(), value);
    } else {
      page.addGauge(name, metric.getDescription(), value);
    }
  }
}
