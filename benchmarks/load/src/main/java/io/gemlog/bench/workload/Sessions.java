package io.gemlog.bench.workload;

import java.time.Duration;

/**
 * The editing sessions of a {@link Workload}, which run beside its other traffic on logs and
 * clients of their own. Each component is a key of the workload file.
 */
public record Sessions(
    int editors,
    int viewers,
    Duration meanDuration,
    Duration meanPause,
    double burstLength,
    Duration meanBurstGap,
    double conditionalShare,
    double stalledShare,
    int flashViewers,
    Duration flashPeriod,
    int flushEdits,
    Duration flushPeriod,
    int clients,
    int eventLoops,
    Duration restartPeriod,
    Documents documents) {
  private static final int MAX_COUNT = 1_000_000;

  /** The logs that sessions open. */
  public record Documents(int count, double zipfExponent, int initialEntries, int batchEntries) {}

  static Sessions readFrom(WorkloadFile file) {
    return new Sessions(
        file.getInt("sessions.editors", 0, MAX_COUNT),
        file.getInt("sessions.viewers", 0, MAX_COUNT),
        file.getSeconds("sessions.meanSeconds", 0.01, Workload.MAX_SECONDS),
        file.getSeconds("sessions.pauseSeconds", 0.001, Workload.MAX_SECONDS),
        file.getDouble("sessions.burstLength", 1, MAX_COUNT),
        file.getSeconds("sessions.burstGapSeconds", 0, Workload.MAX_SECONDS),
        file.getShare("sessions.conditionalShare"),
        file.getShare("sessions.stalledShare"),
        file.getInt("sessions.flashViewers", 0, MAX_COUNT),
        file.getSeconds("sessions.flashPeriodSeconds", 0, Workload.MAX_SECONDS),
        file.getInt("sessions.flushEdits", 0, MAX_COUNT),
        file.getSeconds("sessions.flushPeriodSeconds", 0, Workload.MAX_SECONDS),
        file.getInt("sessions.clients", 1, 20_000),
        file.getInt("sessions.eventLoops", 1, 256),
        file.getSeconds("sessions.restartPeriodSeconds", 0, Workload.MAX_SECONDS),
        new Documents(
            file.getInt("documents.count", 1, 10_000_000),
            file.getDouble("documents.zipfExponent", 0, 10),
            file.getInt("documents.initialEntries", 0, MAX_COUNT),
            file.getInt("documents.batchEntries", 1, MAX_COUNT)));
  }

  public boolean isEnabled() {
    return editors + viewers > 0;
  }
}
