package io.gemlog.peers;

import io.gemlog.bench.load.RateSearch;
import io.gemlog.bench.result.HostFacts;
import io.gemlog.bench.result.LoadPoint;

/**
 * Everything measured of one system, as kept in its result file.
 *
 * @param lowLoad the measurement at 1,000 appends/s
 */
record SystemResult(
    String system,
    HostFacts host,
    LoadPoint lowLoad,
    RateSearch.Result search,
    FaultResult crash,
    FaultResult pause,
    long violationCount) {

  /**
   * The effect of one fault.
   *
   * @param rate the appends per second during the fault
   * @param errorCount the saves that failed
   */
  record FaultResult(double rate, double longestSaveMillis, long errorCount) {}
}
