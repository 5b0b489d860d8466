package io.gemlog.bench.failure;

import io.gemlog.bench.failure.FaultFile.Field;
import io.gemlog.bench.result.Latency;
import io.gemlog.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Scenarios in which every process keeps running, but something is slow or overloaded. */
final class Degradations {
  private static final Duration LONG_STALL = Duration.ofSeconds(2);
  private static final Duration LONG_STALL_PERIOD = Duration.ofSeconds(4);
  private static final Duration SHORT_STALL = Duration.ofMillis(150);
  private static final Duration SHORT_STALL_PERIOD = Duration.ofSeconds(2);
  private static final Duration SYNC_DELAY = Duration.ofMillis(80);
  private static final Duration PEAK_SEARCH_STEP = Duration.ofSeconds(3);
  private static final Duration PEAK_DURATION = Duration.ofSeconds(20);
  private static final double SUSTAINED_SHARE = 0.9;

  private interface Fault {
    void inject() throws IOException, InterruptedException;
  }

  private Degradations() {}

  /** The fault phase is the first stall, and the later phase has all the others. */
  static void stallDisk(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    run.expectRemoval(run.faultyServer);
    Fault stall = () -> stallDisks(List.of(run.faultyServer), LONG_STALL);
    repeatFault(LONG_STALL_PERIOD, LONG_STALL_PERIOD, stall);
    run.beginNextPhase();
    repeatFault(run.workload.duration(), LONG_STALL_PERIOD, stall);
  }

  /** The later phase is the second half of the time for which the disk is slow. */
  static void slowDisk(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    run.expectRemoval(run.faultyServer);
    setFault(List.of(run.faultyServer), Field.SYNC_DELAY_MILLIS, SYNC_DELAY.toMillis());
    Thread.sleep(run.workload.duration().dividedBy(2));
    run.beginNextPhase();
    Thread.sleep(run.workload.duration().dividedBy(2));
  }

  static void stallDiskBriefly(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    repeatFault(
        run.workload.duration(),
        SHORT_STALL_PERIOD,
        () -> stallDisks(List.of(run.faultyServer), SHORT_STALL));
  }

  static void pauseServerBriefly(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    repeatFault(
        run.workload.duration(),
        SHORT_STALL_PERIOD,
        () -> {
          run.faultyServer.pause();
          Thread.sleep(SHORT_STALL);
          run.faultyServer.resume();
        });
  }

  static void stallAllDisks(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    repeatFault(
        run.workload.duration(), LONG_STALL_PERIOD, () -> stallDisks(run.getServers(), LONG_STALL));
  }

  static void dropDatagrams(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    setFault(run.getServers(), Field.DATAGRAM_LOSS_PERCENT, 1);
    Thread.sleep(run.workload.duration());
  }

  /**
   * Doubles the rate until the cluster falls behind, and then offers twice what it achieves there.
   */
  static void overloadCluster(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    double offeredRate = run.workload.rate();
    double peakRate;
    do {
      offeredRate *= 2;
      peakRate = measureRate(run, offeredRate, PEAK_SEARCH_STEP);
      if (peakRate < SUSTAINED_SHARE * offeredRate) {
        // A short step can fall behind only because code is still being compiled.
        peakRate = measureRate(run, offeredRate, PEAK_DURATION);
      }
    } while (peakRate >= SUSTAINED_SHARE * offeredRate);
    offeredRate = 2 * peakRate;
    run.putFigure(Figure.PEAK_RATE, peakRate);
    run.putFigure(Figure.OFFERED_RATE, offeredRate);
    run.restartPhase();
    run.generator.startLoad(offeredRate, Duration.ZERO);
    Thread.sleep(run.workload.duration());
    double peakMib = 0;
    for (LocalNode server : run.getServers()) {
      peakMib = Math.max(peakMib, readPeakResidentMib(server.findProcess().orElseThrow()));
    }
    run.putFigure(Figure.PEAK_MEMORY, peakMib);
  }

  private static double measureRate(FailureRun run, double offeredRate, Duration duration)
      throws InterruptedException {
    run.generator.stopLoad();
    run.generator.startLoad(offeredRate, Duration.ZERO);
    return run.generator.measure(duration).sumSeries().getRate(Latency.APPEND);
  }

  private static double readPeakResidentMib(ProcessHandle process) throws IOException {
    return Files.readAllLines(Path.of("/proc", Long.toString(process.pid()), "status")).stream()
        .filter(line -> line.startsWith("VmHWM:"))
        .mapToDouble(line -> Double.parseDouble(line.replaceAll("\\D", "")) / 1024)
        .sum();
  }

  private static void repeatFault(Duration duration, Duration period, Fault fault)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    for (long offset = 0; offset < duration.toNanos(); offset += period.toNanos()) {
      fault.inject();
      Thread.sleep(period.plusNanos(startNanos + offset - System.nanoTime()));
    }
  }

  private static void stallDisks(List<LocalNode> servers, Duration duration) throws IOException {
    setFault(servers, Field.STALL_END_MILLIS, System.currentTimeMillis() + duration.toMillis());
  }

  private static void setFault(List<LocalNode> servers, Field field, long value)
      throws IOException {
    for (LocalNode server : servers) {
      new FaultFile(server.getDataDirectory()).setValue(field, value);
    }
  }
}
