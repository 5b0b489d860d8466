package io.gemlog.peers;

import io.gemlog.bench.load.RateSearch;
import io.gemlog.bench.result.LoadPoint;
import io.gemlog.peers.SystemResult.FaultResult;
import java.util.List;
import java.util.Locale;

/** The side-by-side figures, as Markdown: a row for each system, and then one for each fault. */
final class ComparisonTable {
  private static final String NOT_MEASURED = "-";
  private static final String SYSTEM_HEADER =
      """
      | System | p50/p99 at 1,000/s | Rate at p99 <= 10 ms | Peak | Violations | Sync, round trip \
      | Cores per server |
      |---|---|---|---|---|---|---|
      """;
  private static final String FAULT_HEADER =
      """

      | System | Fault | Rate | Longest save | Longest save before the fault | Failed saves |
      |---|---|---|---|---|---|
      """;

  private ComparisonTable() {}

  static String formatTables(List<SystemResult> results) {
    StringBuilder systemRows = new StringBuilder();
    StringBuilder faultRows = new StringBuilder();
    for (SystemResult result : results) {
      systemRows.append(formatSystemRow(result));
      result.faults().forEach(fault -> faultRows.append(formatFaultRow(result.system(), fault)));
    }
    return SYSTEM_HEADER + systemRows + (faultRows.isEmpty() ? "" : FAULT_HEADER + faultRows);
  }

  private static String formatSystemRow(SystemResult result) {
    LoadPoint lowLoad = result.lowLoad();
    RateSearch.Result search = result.search();
    return String.format(
        Locale.ROOT,
        "| %s | %s | %s | %s | %d | %.2f, %.2f ms | %s |%n",
        result.system(),
        lowLoad == null
            ? NOT_MEASURED
            : String.format(Locale.ROOT, "%.2f/%.2f ms", lowLoad.p50Millis(), lowLoad.p99Millis()),
        search == null ? NOT_MEASURED : formatRate(search.rateWithinLimit()),
        search == null ? NOT_MEASURED : formatRate(search.peakRate()),
        result.violationCount(),
        result.host().syncMillis(),
        result.host().roundTripMillis(),
        result.coresPerServer() == 0 ? "not pinned" : Integer.toString(result.coresPerServer()));
  }

  private static String formatFaultRow(String system, FaultResult result) {
    return String.format(
        Locale.ROOT,
        "| %s | %s | %s | %,.0f ms | %,.0f ms | %d |%n",
        system,
        result.fault(),
        formatRate(result.rate()),
        result.longestSaveMillis(),
        result.baselineLongestSaveMillis(),
        result.errorCount());
  }

  private static String formatRate(double rate) {
    return rate == 0 ? "none" : String.format(Locale.ROOT, "%,.0f/s", rate);
  }
}
