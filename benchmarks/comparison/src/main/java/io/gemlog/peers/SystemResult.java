package io.gemlog.peers;

import io.gemlog.bench.load.RateSearch;
import io.gemlog.bench.result.HostFacts;
import io.gemlog.bench.result.LoadPoint;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything measured of one system, as kept in its result file. The result of a phase that did not
 * run is null or empty.
 *
 * @param coresPerServer 0 if the servers were not pinned
 * @param lowLoad the measurement at 1,000 appends/s
 */
record SystemResult(
    String system,
    HostFacts host,
    int coresPerServer,
    @Nullable LoadPoint lowLoad,
    RateSearch.@Nullable Result search,
    List<FaultResult> faults,
    long violationCount) {

  /**
   * The effect of one fault.
   *
   * @param rate the appends per second during the fault
   * @param baselineLongestSaveMillis the longest save at that rate before the fault
   * @param errorCount the saves that failed, including those before the fault
   */
  record FaultResult(
      String fault,
      double rate,
      double baselineLongestSaveMillis,
      double longestSaveMillis,
      long errorCount) {}

  /** Returns the points of the latency-against-load curve. */
  List<LoadPoint> listLoadPoints() {
    return Stream.concat(
            Stream.ofNullable(lowLoad), search == null ? Stream.empty() : search.points().stream())
        .toList();
  }
}
