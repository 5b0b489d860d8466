package io.gemlog.bench.failure;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.util.Objects.requireNonNull;

import io.gemlog.bench.BenchCluster;
import io.gemlog.bench.driver.GemlogDriver;
import io.gemlog.bench.load.Load;
import io.gemlog.bench.load.LoadGenerator;
import io.gemlog.bench.result.HostFacts;
import io.gemlog.bench.tabs.TabGenerator;
import io.gemlog.bench.timeline.TracedNetwork;
import io.gemlog.bench.workload.Partition;
import io.gemlog.bench.workload.Workload;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** {@code gemlog bench failure}: runs a {@link Scenario}, each time on a new temporary cluster. */
public final class FailureBenchmark {
  /**
   * What the command line selects besides the scenario and the workload.
   *
   * @param dataBytes what a server must copy in the scenarios that have bulk data
   * @param logDirectory where to keep the nodes' logs, or null to delete them with the cluster
   * @param timeline whether the servers write traces, from which the report gains further figures
   */
  public record Options(
      int runCount,
      long seed,
      long dataBytes,
      Path temporaryDirectory,
      @Nullable String serverCores,
      @Nullable Path logDirectory,
      boolean timeline,
      Supplier<LaunchOptions> launchOptions) {}

  private final Scenario scenario;
  private final Workload workload;
  private final Options options;

  /** Throws {@link IllegalArgumentException} if a name or a workload value is invalid. */
  public FailureBenchmark(
      String scenarioName, String workloadName, Map<String, String> overrides, Options options)
      throws IOException {
    this.scenario = Scenario.parse(scenarioName);
    this.workload = scenario.loadWorkload(workloadName, overrides);
    this.options = options;
  }

  public FailureReport runScenario(Consumer<String> progressListener)
      throws IOException, InterruptedException {
    List<FailureRun.Result> results = new ArrayList<>();
    HostFacts host = null;
    for (int number = 1; number <= options.runCount(); number++) {
      progressListener.accept("%s: run %d of %d".formatted(scenario, number, options.runCount()));
      try (BenchCluster cluster =
          BenchCluster.startTemporary(
              workload.cluster(),
              options.temporaryDirectory(),
              options.serverCores(),
              createLaunchOptions())) {
        host = cluster.probeHost();
        results.add(runOnce(requireNonNull(cluster.getLocalCluster()), number));
      }
    }
    return new FailureReport(scenario, requireNonNull(host), results);
  }

  private LaunchOptions createLaunchOptions() {
    return options
        .launchOptions()
        .get()
        .setServerCommand(FaultInjector.SERVER_COMMAND)
        .addJvmOptions(
            NodeId.Role.SERVER, List.of("-D" + TracedNetwork.PROPERTY + "=" + options.timeline()));
  }

  private FailureRun.Result runOnce(LocalCluster cluster, int number)
      throws IOException, InterruptedException {
    long seed = options.seed() + number - 1;
    if (workload.tabs().isEnabled()) {
      try (Load load =
          new TabGenerator(
              workload, cluster, cluster.createOwnerCredentials(), Partition.ALL, seed)) {
        return injectFaults(cluster, load, seed, number);
      }
    }
    try (GemlogDriver driver = new GemlogDriver(cluster.createClientBuilder(), workload);
        Load load = LoadGenerator.prepare(driver, workload, Partition.ALL, seed)) {
      return injectFaults(cluster, load, seed, number);
    }
  }

  private FailureRun.Result injectFaults(LocalCluster cluster, Load load, long seed, int number)
      throws IOException, InterruptedException {
    int faultyServerId = 1 + Math.floorMod(seed, workload.cluster().servers());
    try (FailureRun run =
        new FailureRun(
            cluster, workload, load, options.dataBytes(), faultyServerId, options.timeline())) {
      scenario.getScript().injectFaults(run);
      FailureRun.Result result = run.verifyAnswers();
      if (options.logDirectory() != null) {
        Files.write(createLogDirectory(number).resolve("slow-saves.log"), run.describeSlowSaves());
      }
      return result;
    } finally {
      copyLogs(cluster, number);
    }
  }

  private Path createLogDirectory(int runNumber) throws IOException {
    return Files.createDirectories(
        requireNonNull(options.logDirectory()).resolve("run-" + runNumber));
  }

  private void copyLogs(LocalCluster cluster, int runNumber) throws IOException {
    if (options.logDirectory() != null) {
      Path directory = createLogDirectory(runNumber);
      for (LocalNode node : cluster.getNodes()) {
        Files.copy(node.getLogFile(), directory.resolve(node + ".log"), REPLACE_EXISTING);
      }
    }
  }
}
