package io.gemlog.peers;

import io.gemlog.bench.driver.Driver;
import io.gemlog.bench.host.CoreAssignment;
import io.gemlog.bench.host.HostProbe;
import io.gemlog.bench.load.LoadGenerator;
import io.gemlog.bench.load.RateSearch;
import io.gemlog.bench.result.HostFacts;
import io.gemlog.bench.result.LoadPoint;
import io.gemlog.bench.result.Measurement;
import io.gemlog.bench.result.Metrics;
import io.gemlog.bench.result.RunResult;
import io.gemlog.bench.workload.Partition;
import io.gemlog.bench.workload.Workload;
import io.gemlog.peers.Deployment.Environment;
import io.gemlog.peers.SystemResult.FaultResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Measures one system: latency against load on one deployment, and each fault on a fresh one. */
final class SystemBenchmark {
  private static final double LOW_RATE = 1000;
  private static final long SEED = 1;

  private static final Duration FAULT_BASELINE = Duration.ofSeconds(2);

  /** Saves that were in flight when the fault began were due at most this long before it. */
  private static final Duration FAULT_LEAD = Duration.ofMillis(200);

  /**
   * The procedure, which is the same for every system.
   *
   * @param workload its rate is that of the warm-up, and its duration that of each step
   * @param faultWorkload has one more server, so that three remain after a fault. All of them take
   *     load from the start, because an idle spare would not be warmed up
   */
  record Plan(
      List<Phase> phases,
      Workload workload,
      Workload faultWorkload,
      Path parentDirectory,
      CoreAssignment cores,
      double firstSearchRate,
      List<Integer> faultRates) {}

  @FunctionalInterface
  private interface Fault {
    void inject(Deployment deployment) throws IOException;
  }

  private final SystemUnderTest system;
  private final Plan plan;
  private @Nullable LoadPoint lowLoad;
  private RateSearch.@Nullable Result search;
  private long violationCount;

  SystemBenchmark(SystemUnderTest system, Plan plan) {
    this.system = system;
    this.plan = plan;
  }

  SystemResult measureSystem() throws Exception {
    HostFacts host =
        HostProbe.probeHost(
            plan.parentDirectory,
            List.of(),
            plan.cores.getMachineCoreCount(),
            plan.cores.getServerCores().size());
    if (plan.phases.contains(Phase.LATENCY) || plan.phases.contains(Phase.SEARCH)) {
      measureSpeed();
    }
    List<FaultResult> faults = new ArrayList<>();
    if (plan.phases.contains(Phase.FAULTS)) {
      for (int rate : plan.faultRates) {
        faults.add(measureFault("crash", Deployment::crashServer, rate));
        faults.add(measureFault("pause", Deployment::pauseServer, rate));
      }
    }
    return new SystemResult(
        system.toString(),
        host,
        getPinnedCoresPerServer(),
        lowLoad,
        search,
        faults,
        violationCount);
  }

  private void measureSpeed() throws Exception {
    Workload workload = plan.workload;
    try (Deployment deployment = deploySystem(workload, /* fastFailover= */ false);
        Driver driver = deployment.connect();
        LoadGenerator generator = LoadGenerator.prepare(driver, workload, Partition.ALL, SEED)) {
      warmUpSystem(generator, workload.rate());
      // The verification needs a measurement, so this short one precedes every search too.
      generator.warmUp(LOW_RATE, generator.getStepWarmup());
      Measurement measurement = generator.measure(workload.duration());
      if (plan.phases.contains(Phase.LATENCY)) {
        lowLoad = LoadPoint.of(measurement);
        printProgress(lowLoad);
      }
      if (plan.phases.contains(Phase.SEARCH)) {
        search =
            RateSearch.findRates(
                rate -> {
                  LoadPoint point = generator.measureRate(rate, workload.duration());
                  printProgress(point);
                  return point;
                },
                plan.firstSearchRate,
                RateSearch.DEFAULT_P99_LIMIT_MILLIS);
      }
      verifyRun(generator, measurement);
    }
  }

  private FaultResult measureFault(String name, Fault fault, double rate) throws Exception {
    Workload workload = plan.faultWorkload;
    try (Deployment deployment = deploySystem(workload, /* fastFailover= */ true);
        Driver driver = deployment.connect();
        LoadGenerator generator = LoadGenerator.prepare(driver, workload, Partition.ALL, SEED)) {
      warmUpSystem(generator, Collections.max(plan.faultRates));
      generator.startLoad(rate, Duration.ZERO);
      long baselineNanos = System.nanoTime();
      Thread.sleep(FAULT_BASELINE);
      Metrics metrics = generator.getMetrics();
      long faultNanos = System.nanoTime();
      Duration baselineLongestSave = metrics.getLongestSave(baselineNanos, faultNanos);
      fault.inject(deployment);
      // The measurement ends only when every save has completed, however long the failover takes.
      Measurement measurement = generator.measure(workload.duration());
      Duration longestSave =
          metrics.getLongestSave(faultNanos - FAULT_LEAD.toNanos(), System.nanoTime());
      FaultResult result =
          new FaultResult(
              name,
              rate,
              baselineLongestSave.toNanos() / 1e6,
              longestSave.toNanos() / 1e6,
              metrics.getErrors().getCount());
      printProgress(result);
      verifyRun(generator, measurement);
      return result;
    }
  }

  private Deployment deploySystem(Workload workload, boolean fastFailover) throws Exception {
    printProgress("starting");
    int coreCount = workload.cluster().servers() * getPinnedCoresPerServer();
    List<Integer> cores = plan.cores.getServerCores().subList(0, coreCount);
    return system.deploy(new Environment(workload, plan.parentDirectory, cores, fastFailover));
  }

  private int getPinnedCoresPerServer() {
    return plan.cores.getServerCores().isEmpty() ? 0 : plan.workload.cluster().coresPerServer();
  }

  private void warmUpSystem(LoadGenerator generator, double rate) throws InterruptedException {
    printProgress("warming up");
    generator.warmUp(rate, plan.workload.warmup());
    generator.stopLoad();
  }

  private void verifyRun(LoadGenerator generator, Measurement measurement)
      throws InterruptedException {
    RunResult result = generator.verify(measurement, Deployment.CLIENT_TIMEOUT);
    result.errors().stream().distinct().forEach(error -> printProgress("error: " + error));
    result.violations().forEach(violation -> printProgress("violation: " + violation));
    violationCount += result.violationCount();
  }

  private void printProgress(Object message) {
    System.err.println(system + ": " + message);
  }
}
