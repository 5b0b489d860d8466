package io.gemlog.peers;

import io.gemlog.peers.SystemResult.FaultResult;
import java.util.List;
import java.util.Locale;

/** The side-by-side figures, as Markdown. */
final class ComparisonTable {
  private static final String HEADER =
      """
      | System | p50/p99 at 1,000/s | Rate at p99 <= 10 ms | Peak | Longest save: crash \
      | Longest save: pause | Violations | Sync, round trip | Server cores |
      |---|---|---|---|---|---|---|---|---|
      """;

  private ComparisonTable() {}

  static String formatTable(List<SystemResult> results) {
    StringBuilder table = new StringBuilder(HEADER);
    for (SystemResult result : results) {
      double rateWithinLimit = result.search().rateWithinLimit();
      int coreCount = result.host().pinnedServerCores();
      table.append(
          String.format(
              Locale.ROOT,
              "| %s | %.2f/%.2f ms | %s | %s | %s | %s | %d | %.2f, %.2f ms | %s |%n",
              result.system(),
              result.lowLoad().p50Millis(),
              result.lowLoad().p99Millis(),
              rateWithinLimit == 0 ? "none" : formatRate(rateWithinLimit),
              formatRate(result.search().peakRate()),
              formatFault(result.crash()),
              formatFault(result.pause()),
              result.violationCount(),
              result.host().syncMillis(),
              result.host().roundTripMillis(),
              coreCount == 0 ? "not pinned" : Integer.toString(coreCount)));
    }
    return table.toString();
  }

  private static String formatRate(double rate) {
    return String.format(Locale.ROOT, "%,.0f/s", rate);
  }

  private static String formatFault(FaultResult fault) {
    return String.format(
        Locale.ROOT,
        "%.2f s at %s%s",
        fault.longestSaveMillis() / 1000,
        formatRate(fault.rate()),
        fault.errorCount() == 0 ? "" : ", " + fault.errorCount() + " failed");
  }
}
