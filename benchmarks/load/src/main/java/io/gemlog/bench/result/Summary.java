package io.gemlog.bench.result;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** The figures of a {@link Report}, as one line of JSON or as text. */
public final class Summary {
  private static final List<Map.Entry<String, Double>> PERCENTILES =
      List.of(
          Map.entry("P50", 50.0),
          Map.entry("P99", 99.0),
          Map.entry("P999", 99.9),
          Map.entry("Max", 100.0));

  private final ObjectNode json = JsonNodeFactory.instance.objectNode();
  private final List<String> latencyPrefixes = new ArrayList<>();

  public Summary(Report report) {
    RunResult result = report.result();
    Measurement measurement = result.measurement();
    Interval period = measurement.sumSeries();
    Interval all = measurement.sumWithDrain();
    json.put("workload", report.workload());
    json.put("durationSeconds", round(period.seconds()));
    json.put("offeredAppendsPerSecond", round(measurement.offeredRate()));
    putRates(json, period);
    json.put("conflictsPerSecond", round(period.getRate(Counter.CONFLICTS)));
    json.put("readRequestsPerSecond", round(period.getRate(Latency.READ)));
    json.put("deliveriesPerSecond", round(period.getRate(Latency.DELIVERY)));
    putPercentiles("append", all, Latency.APPEND);
    putPercentiles("read", all, Latency.READ);
    putPercentiles("delivery", all, Latency.DELIVERY);
    boolean hasTabs = period.getCount(Counter.CONNECTED_TABS) > 0;
    if (hasTabs) {
      putTabs(measurement.series().getLast(), period, all);
    } else if (all.getCount(Latency.OPEN) + all.getCount(Latency.EDIT) > 0) {
      putSessions(period, all);
    }
    putPercentiles("pacerLag", all, Latency.PACER_LAG);
    json.put("errorCount", all.getErrorCount());
    json.put("rejectionCount", all.getCount(Counter.REJECTED_APPENDS));
    json.put("unknownOutcomeCount", all.getCount(Counter.UNKNOWN_OUTCOMES));
    // HTTP does not report the copies behind an acknowledgment.
    json.put(
        "underReplicatedCount", hasTabs ? null : all.getCount(Counter.UNDER_REPLICATED_APPENDS));
    json.put("violationCount", result.violationCount());
    json.put("readBackLogCount", result.readBackLogCount());
    putCpu(period);
    putHost(report.host());
    result.violations().forEach(json.putArray("violations")::add);
    result.errors().forEach(json.putArray("errors")::add);
    putSeries(measurement.series());
  }

  /** Returns the JSON object, to which a caller may add fields. */
  public ObjectNode getJson() {
    return json;
  }

  private static void putRates(ObjectNode node, Interval interval) {
    node.put("appendsPerSecond", round(interval.getRate(Counter.ACKNOWLEDGED_APPENDS)));
    node.put(
        "readsPerSecond",
        round(interval.getRate(Latency.READ) + interval.getRate(Latency.DELIVERY)));
  }

  private void putSessions(Interval period, Interval all) {
    json.put("opensPerSecond", round(period.getRate(Latency.OPEN)));
    json.put("editsPerSecond", round(period.getRate(Latency.EDIT)));
    json.put("editConflictsPerSecond", round(period.getRate(Counter.EDIT_CONFLICTS)));
    putPercentiles("open", all, Latency.OPEN);
    putPercentiles("edit", all, Latency.EDIT);
    putPercentiles("editDelivery", all, Latency.EDIT_DELIVERY);
    putPercentiles("flush", all, Latency.FLUSH);
    putPercentiles("flushDelivery", all, Latency.FLUSH_DELIVERY);
  }

  private void putTabs(Interval lastSecond, Interval period, Interval all) {
    double tabCount = period.getMean(Counter.CONNECTED_TABS);
    json.put("tabCount", Math.round(tabCount));
    json.put("busiestServerTabCount", Math.round(lastSecond.getMean(Counter.BUSIEST_SERVER_TABS)));
    json.put("reconnectionCount", all.getCount(Counter.RECONNECTIONS));
    json.put("opensPerSecond", round(period.getRate(Latency.OPEN)));
    json.put("presenceUpdatesPerSecond", round(period.getRate(Counter.PRESENCE_UPDATES)));
    json.put("presenceDeliveriesPerSecond", round(period.getRate(Latency.PRESENCE_DELIVERY)));
    putPercentiles("open", all, Latency.OPEN);
    putPercentiles("presence", all, Latency.PRESENCE_DELIVERY);
    if (all.getCount(Latency.EDIT) > 0) {
      json.put("editsPerSecond", round(period.getRate(Latency.EDIT)));
      json.put("editDeliveriesPerSecond", round(period.getRate(Latency.EDIT_DELIVERY)));
      putPercentiles("edit", all, Latency.EDIT);
      putPercentiles("editDelivery", all, Latency.EDIT_DELIVERY);
    }
    if (period.getCount(Counter.SERVER_CPU_NANOS) > 0) {
      json.put(
          "serverMicrosPerTabSecond",
          round(period.getRate(Counter.SERVER_CPU_NANOS) / 1e3 / tabCount));
      json.put(
          "serverKibPerTab",
          round(lastSecond.getMean(Counter.SERVER_MEMORY_GROWTH_KIB) / tabCount));
    }
  }

  private void putPercentiles(String prefix, Interval interval, Latency latency) {
    latencyPrefixes.add(prefix);
    for (Map.Entry<String, Double> percentile : PERCENTILES) {
      json.put(
          prefix + percentile.getKey() + "Millis",
          interval.getPercentileMillis(latency, percentile.getValue()));
    }
  }

  private void putCpu(Interval period) {
    double pacerCores = period.getRate(Counter.PACER_CPU_NANOS) / 1e9;
    json.put("clientCpuCores", round(period.getRate(Counter.PROCESS_CPU_NANOS) / 1e9 - pacerCores));
    json.put("pacerCpuCores", round(pacerCores));
    double serverCores = period.getRate(Counter.SERVER_CPU_NANOS) / 1e9;
    json.put("serverCpuCores", serverCores == 0 ? null : round(serverCores));
  }

  private void putHost(HostFacts host) {
    json.put("machineCores", host.machineCores());
    json.put("pinnedServerCores", host.pinnedServerCores());
    json.put("syncMillis", host.syncMillis());
    json.put("fileSystem", host.fileSystem());
    json.put("roundTripMillis", host.roundTripMillis());
  }

  /** The worst second is the one with the highest p99, or one in which no append completed. */
  private void putSeries(List<Interval> series) {
    int worstIndex =
        IntStream.range(0, series.size())
            .boxed()
            .max(
                Comparator.comparing((Integer index) -> isStalled(series.get(index)))
                    .thenComparingDouble(
                        index -> series.get(index).getPercentileMillis(Latency.APPEND, 99)))
            .orElseThrow();
    putSecond(json.putObject("worstSecond"), series, worstIndex);
    ArrayNode seconds = json.putArray("series");
    for (int index = 0; index < series.size(); index++) {
      putSecond(seconds.addObject(), series, index);
    }
  }

  private static boolean isStalled(Interval interval) {
    return interval.getCount(Latency.APPEND) == 0 && interval.seconds() > 0.9;
  }

  private static void putSecond(ObjectNode node, List<Interval> series, int index) {
    Interval interval = series.get(index);
    node.put("second", index);
    putRates(node, interval);
    node.put("appendP99Millis", interval.getPercentileMillis(Latency.APPEND, 99));
    node.put("appendMaxMillis", interval.getPercentileMillis(Latency.APPEND, 100));
    node.put("deliveryP99Millis", interval.getPercentileMillis(Latency.DELIVERY, 99));
    node.put("errorCount", interval.getErrorCount());
    node.put("underReplicatedCount", interval.getCount(Counter.UNDER_REPLICATED_APPENDS));
  }

  /** Rounds to three decimals, in a type that JSON prints without an exponent. */
  private static BigDecimal round(double value) {
    return BigDecimal.valueOf(value).setScale(3, RoundingMode.HALF_UP);
  }

  /** Returns a table of the latencies, followed by every other figure but the series. */
  public String toText() {
    ObjectNode remaining = json.deepCopy().without("series");
    StringBuilder table = new StringBuilder(formatRow("ms", "p50", "p99", "p99.9", "max"));
    for (String prefix : latencyPrefixes) {
      table.append(
          formatRow(
              prefix,
              PERCENTILES.stream()
                  .map(percentile -> remaining.remove(prefix + percentile.getKey() + "Millis"))
                  .map(JsonNode::asText)
                  .toArray(String[]::new)));
    }
    StringBuilder text = new StringBuilder();
    for (Map.Entry<String, JsonNode> field : remaining.properties()) {
      JsonNode value = field.getValue();
      for (JsonNode element : value.isArray() ? value : List.of(value)) {
        if (!element.isNull()) {
          String formatted = element.isValueNode() ? element.asText() : element.toString();
          text.append(String.format(Locale.ROOT, "%-27s %s%n", field.getKey(), formatted));
        }
      }
    }
    return text + System.lineSeparator() + table;
  }

  private static String formatRow(String label, String... cells) {
    StringBuilder row = new StringBuilder(String.format(Locale.ROOT, "%-13s", label));
    for (String cell : cells) {
      row.append(String.format(Locale.ROOT, "%11s", cell));
    }
    return row + System.lineSeparator();
  }
}
