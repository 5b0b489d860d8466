package io.gemlog.peers;

import io.gemlog.bench.driver.Driver;
import io.gemlog.bench.host.CoreAssignment;
import io.gemlog.bench.host.HostProbe;
import io.gemlog.bench.load.LoadGenerator;
import io.gemlog.bench.load.RateSearch;
import io.gemlog.bench.result.HostFacts;
import io.gemlog.bench.result.LoadPoint;
import io.gemlog.bench.result.Measurement;
import io.gemlog.bench.result.RunResult;
import io.gemlog.bench.workload.Partition;
import io.gemlog.bench.workload.Workload;
import io.gemlog.peers.Deployment.Environment;
import io.gemlog.peers.SystemResult.FaultResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Measures one system: latency against load on one deployment, and each fault on a fresh one. */
final class SystemBenchmark {
  private static final double LOW_RATE = 1000;
  private static final long SEED = 1;

  /** Saves that were in flight when the fault began were due at most this long before it. */
  private static final Duration FAULT_LEAD = Duration.ofMillis(200);

  /**
   * The procedure, which is the same for every system.
   *
   * @param workload its rate is that of the warm-up, and its duration that of each step
   */
  record Plan(
      Workload workload,
      Path parentDirectory,
      CoreAssignment cores,
      double firstSearchRate,
      double faultRate,
      Duration faultWarmup) {}

  @FunctionalInterface
  private interface Fault {
    void inject(Deployment deployment) throws IOException;
  }

  private final SystemUnderTest system;
  private final Plan plan;
  private final Workload workload;
  private long violationCount;

  SystemBenchmark(SystemUnderTest system, Plan plan) {
    this.system = system;
    this.plan = plan;
    workload = plan.workload;
  }

  SystemResult measureSystem() throws Exception {
    HostFacts host =
        HostProbe.probeHost(
            plan.parentDirectory,
            List.of(),
            plan.cores.getMachineCoreCount(),
            plan.cores.getServerCores().size());
    LoadPoint lowLoad;
    RateSearch.Result search;
    try (Deployment deployment = deploySystem(/* fastFailover= */ false);
        Driver driver = deployment.connect();
        LoadGenerator generator = LoadGenerator.prepare(driver, workload, Partition.ALL, SEED)) {
      printProgress("warming up");
      generator.warmUp(workload.rate(), workload.warmup());
      generator.stopLoad();
      generator.warmUp(LOW_RATE, LoadGenerator.STEP_WARMUP);
      Measurement measurement = generator.measure(workload.duration());
      lowLoad = LoadPoint.of(measurement);
      printProgress(lowLoad);
      search =
          RateSearch.findRates(
              rate -> {
                LoadPoint point = generator.measureRate(rate, workload.duration());
                printProgress(point);
                return point;
              },
              plan.firstSearchRate,
              RateSearch.DEFAULT_P99_LIMIT_MILLIS);
      verifyRun(generator, measurement);
    }
    FaultResult crash = measureFault("crash", Deployment::crashServer);
    FaultResult pause = measureFault("pause", Deployment::pauseServer);
    return new SystemResult(system.toString(), host, lowLoad, search, crash, pause, violationCount);
  }

  private FaultResult measureFault(String name, Fault fault) throws Exception {
    try (Deployment deployment = deploySystem(/* fastFailover= */ true);
        Driver driver = deployment.connect();
        LoadGenerator generator = LoadGenerator.prepare(driver, workload, Partition.ALL, SEED)) {
      deployment.prepareForFault();
      generator.warmUp(plan.faultRate, plan.faultWarmup);
      long errorCountBefore = generator.getMetrics().getErrors().getCount();
      long fromNanos = System.nanoTime() - FAULT_LEAD.toNanos();
      fault.inject(deployment);
      // The measurement ends only when every save has completed, however long the failover takes.
      Measurement measurement = generator.measure(workload.duration());
      FaultResult result =
          new FaultResult(
              plan.faultRate,
              generator.getMetrics().getLongestSave(fromNanos, System.nanoTime()).toNanos() / 1e6,
              generator.getMetrics().getErrors().getCount() - errorCountBefore);
      printProgress(name + " " + result);
      verifyRun(generator, measurement);
      return result;
    }
  }

  private Deployment deploySystem(boolean fastFailover) throws Exception {
    printProgress("starting");
    return system.deploy(
        new Environment(workload, plan.parentDirectory, plan.cores.getServerCores(), fastFailover));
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
