package io.gemlog.http.operations;

import io.gemlog.protocol.cluster.LatencyHistogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmRuntimeInfoMetric;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One response of {@code /metrics}. The event loops keep plain counters, so the Prometheus library
 * runs only during a scrape, and is not loaded before the first. No event loop may use this class.
 */
public final class MetricsPage {
  static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;

  private static final String PREFIX = "gemlog_";

  /** It omits the metrics of threads, since reading their states pauses the JVM. */
  private static final PrometheusRegistry JVM_METRICS = new PrometheusRegistry();

  static {
    JvmMemoryMetrics.builder().register(JVM_METRICS);
    JvmGarbageCollectorMetrics.builder().register(JVM_METRICS);
    JvmBufferPoolMetrics.builder().register(JVM_METRICS);
    JvmRuntimeInfoMetric.builder().register(JVM_METRICS);
    ProcessMetrics.builder().register(JVM_METRICS);
  }

  private final List<MetricSnapshot> snapshots = new ArrayList<>();

  /**
   * Starts with the metrics of every node. {@code certificateExpiry} is null without credentials.
   */
  MetricsPage(@Nullable Instant certificateExpiry) {
    JVM_METRICS.scrape().forEach(snapshots::add);
    addGauge(
        "certificate_expiry_timestamp_seconds",
        "Unix time at which the node's certificate or its CA expires.",
        certificateExpiry == null
            ? Double.POSITIVE_INFINITY
            : (double) certificateExpiry.getEpochSecond());
  }

  public void addGauge(String name, String help, double value) {
    GaugeDataPointSnapshot point = GaugeDataPointSnapshot.builder().value(value).build();
    snapshots.add(GaugeSnapshot.builder().name(PREFIX + name).help(help).dataPoint(point).build());
  }

  /** The library adds {@code _total} to {@code name}. */
  public void addCounter(String name, String help, double value) {
    addCounters(name, help, Map.of(Labels.EMPTY, value));
  }

  void addCounters(String name, String help, Map<Labels, Double> values) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name(PREFIX + name).help(help);
    values.forEach(
        (labels, value) ->
            counter.dataPoint(
                CounterDataPointSnapshot.builder().labels(labels).value(value).build()));
    snapshots.add(counter.build());
  }

  void addHistogram(String name, String help, LatencyHistogram histogram) {
    ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
    for (int bucket = 0; bucket < LatencyHistogram.BUCKET_COUNT; bucket++) {
      boolean last = bucket == LatencyHistogram.BUCKET_COUNT - 1;
      buckets.bucket(
          last ? Double.POSITIVE_INFINITY : LatencyHistogram.getBoundMicros(bucket) / 1e6,
          histogram.getCount(bucket));
    }
    HistogramDataPointSnapshot point =
        HistogramDataPointSnapshot.builder()
            .classicHistogramBuckets(buckets.build())
            .sum(histogram.getSumMicros() / 1e6)
            .build();
    snapshots.add(
        HistogramSnapshot.builder().name(PREFIX + name).help(help).dataPoint(point).build());
  }

  byte[] encodeText() {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(snapshots));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toByteArray();
  }
}
