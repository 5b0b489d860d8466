package io.gemlog.bench.failure;

import io.gemlog.bench.failure.FaultFile.Field;
import io.gemlog.bench.host.CoreAssignment;
import io.gemlog.bench.host.ProcessMemory;
import io.gemlog.bench.result.Latency;
import io.gemlog.cluster.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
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
  private static final Duration RECOVERY_DELAY = Duration.ofSeconds(1);
  private static final Duration RECOVERED_DURATION = Duration.ofSeconds(5);
  private static final double SUSTAINED_SHARE = 0.9;
  private static final Duration DETECTION_TIME = Duration.ofSeconds(1);
  private static final Duration QUOTA_PAUSE = Duration.ofMillis(120);
  private static final Duration QUOTA_PERIOD = Duration.ofMillis(200);
  private static final Duration NETWORK_DELAY = Duration.ofMillis(50);
  private static final int LOSS_PERCENT = 15;
  private static final int BUSY_PROCESS_COUNT = 32;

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

  static void slowDisk(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    degradeServer(run, Field.SYNC_DELAY_MILLIS, SYNC_DELAY.toMillis());
  }

  static void delayInput(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    degradeServer(run, Field.INPUT_DELAY_MILLIS, NETWORK_DELAY.toMillis());
  }

  static void loseInput(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    degradeServer(run, Field.INPUT_LOSS_PERCENT, LOSS_PERCENT);
  }

  /** Measures the server's input for a second, and then limits it to half of that. */
  static void limitBandwidth(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    FaultFile faults = new FaultFile(run.faultyServer.getDataDirectory());
    faults.setValue(Field.INPUT_BYTES_PER_SECOND, Long.MAX_VALUE);
    Thread.sleep(Duration.ofSeconds(1));
    run.restartPhase();
    degradeServer(run, Field.INPUT_BYTES_PER_SECOND, faults.getValue(Field.INPUT_BYTES) / 2);
  }

  /** Stops the server for most of each period, as a CPU quota does. */
  static void throttleCpu(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    run.expectRemoval(run.faultyServer);
    Fault pause = () -> pauseServer(run.faultyServer, QUOTA_PAUSE);
    repeatFault(DETECTION_TIME, QUOTA_PERIOD, pause);
    run.beginNextPhase();
    repeatFault(run.workload.duration(), QUOTA_PERIOD, pause);
  }

  /** Makes the server share one core with busy processes. */
  static void starveCpu(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    ProcessHandle server = run.faultyServer.findProcess().orElseThrow();
    List<Integer> core = CoreAssignment.readAllowedCores(server).subList(0, 1);
    run.expectRemoval(run.faultyServer);
    CoreAssignment.pinProcess(server, core);
    // The loop also ends if this process is killed.
    ProcessBuilder busyLoop =
        new ProcessBuilder(
            "taskset",
            "--cpu-list",
            CoreAssignment.formatCoreList(core),
            "sh",
            "-c",
            "while kill -0 $PPID; do :; done");
    List<Process> busyProcesses = new ArrayList<>();
    try {
      while (busyProcesses.size() < BUSY_PROCESS_COUNT) {
        busyProcesses.add(busyLoop.start());
      }
      measureDegradedServer(run);
    } finally {
      busyProcesses.forEach(Process::destroyForcibly);
    }
  }

  private static void degradeServer(FailureRun run, Field field, long value)
      throws IOException, InterruptedException {
    run.expectRemoval(run.faultyServer);
    setFault(List.of(run.faultyServer), field, value);
    measureDegradedServer(run);
  }

  /** The fault phase is the time allowed for detection, and the later phase is the rest. */
  private static void measureDegradedServer(FailureRun run) throws InterruptedException {
    Thread.sleep(DETECTION_TIME);
    run.beginNextPhase();
    Thread.sleep(run.workload.duration());
    run.endLoad();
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
        () -> pauseServer(run.faultyServer, SHORT_STALL));
  }

  static void pauseEachServerBriefly(FailureRun run) throws IOException, InterruptedException {
    run.beginFault();
    List<LocalNode> servers = new ArrayList<>(run.getServers());
    repeatFault(
        run.workload.duration(),
        SHORT_STALL_PERIOD.dividedBy(servers.size()),
        () -> {
          Collections.rotate(servers, 1);
          pauseServer(servers.getFirst(), SHORT_STALL);
        });
  }

  private static void pauseServer(LocalNode server, Duration duration)
      throws IOException, InterruptedException {
    server.pause();
    Thread.sleep(duration);
    server.resume();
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
   * Doubles the rate until the cluster falls behind, and then offers a multiple of what it achieves
   * there.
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
    offeredRate = run.workload.overloadFactor() * peakRate;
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

  /** Returns from the overload to the baseline's rate. The later phase begins a second after. */
  static void overloadAndRecover(FailureRun run) throws IOException, InterruptedException {
    overloadCluster(run);
    run.generator.changeRate(run.workload.rate());
    run.beginNextPhase();
    Thread.sleep(RECOVERY_DELAY);
    run.beginNextPhase();
    Thread.sleep(RECOVERED_DURATION);
  }

  private static double measureRate(FailureRun run, double offeredRate, Duration duration)
      throws InterruptedException {
    run.generator.stopLoad();
    run.generator.startLoad(offeredRate, Duration.ZERO);
    return run.generator.measure(duration).sumSeries().getRate(Latency.APPEND);
  }

  private static double readPeakResidentMib(ProcessHandle process) {
    return ProcessMemory.readPeakResidentKib(process) / 1024.0;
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
