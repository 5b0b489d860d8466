package io.gemlog.check;

import io.gemlog.check.checker.HistoryChecker;
import io.gemlog.check.fault.Fault;
import io.gemlog.check.fault.FaultInjector;
import io.gemlog.check.fault.ShiftedClock;
import io.gemlog.check.history.FaultWindow;
import io.gemlog.check.history.History;
import io.gemlog.check.workload.Workload;
import io.gemlog.client.ClientBuilder;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.ClientOptions;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId.Role;
import io.gemlog.cluster.TemporaryCluster;
import io.gemlog.protocol.Address;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The {@code gemlog verify} command. */
@Command(
    description = {
      "Check the documented promises while nodes fail under load.",
      "Without --duration, it injects faults into a temporary cluster."
    })
public final class VerifyCommand implements Callable<Integer> {
  private static final int CONTROLLER_COUNT = 3;
  private static final int MAX_LOG_COUNT = 1000;
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration TIME_BETWEEN_FAULTS = Duration.ofMillis(500);

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec command;

  @Option(
      names = "--faults",
      paramLabel = "FAULT",
      split = ",",
      description = "Faults to inject, in order. Default: ${COMPLETION-CANDIDATES}.")
  private List<Fault> faults = List.of(Fault.values());

  @Option(names = "--rounds", paramLabel = "N", description = "Repeat the faults. Default: 1.")
  private int roundCount = 1;

  @Option(names = "--servers", paramLabel = "N", description = "Data servers. Default: 5.")
  private int serverCount = 5;

  @Option(
      names = "--min-replicas",
      paramLabel = "N",
      description = "Require this copy count, and set it on a temporary cluster. Default: 1.")
  private int minReplicas = 1;

  @Option(names = "--logs", paramLabel = "N", description = "Long-lived logs. Default: 32.")
  private int logCount = 32;

  @Option(names = "--seed", paramLabel = "N", description = "Seed of the random choices.")
  private long seed = new Random().nextInt(Integer.MAX_VALUE);

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "Load an existing cluster for this long, while you inject the faults.")
  private @Nullable Integer durationSeconds;

  @Option(
      names = "--no-http",
      description = "Omit the HTTP clients, which need plain HTTP on each server's port plus 1.")
  private boolean httpDisabled;

  // Off by default, since it writes about 13 MB/s to three disks. It is the only load that reaches
  // the write window and the rejection of overload. See journal/black-box-check.md.
  @Option(
      names = "--floods",
      description = "Also overload shards with up to 150 MB of appends, twice in about 15 seconds.")
  private boolean floodsEnabled;

  @Mixin private ClientOptions clientOptions = new ClientOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkRange("--rounds", roundCount, 1, 100);
    checkRange("--servers", serverCount, 3, 100);
    checkRange("--min-replicas", minReplicas, 1, 3);
    checkRange("--logs", logCount, 1, MAX_LOG_COUNT);
    if (durationSeconds != null) {
      checkRange("--duration", durationSeconds, 1, 3600);
      for (String option : List.of("--faults", "--rounds", "--servers")) {
        if (command.commandLine().getParseResult().hasMatchedOption(option)) {
          throw new ParameterException(
              command.commandLine(),
              option + " applies only to a temporary cluster, and --duration injects no faults");
        }
      }
      return verifyExistingCluster(Duration.ofSeconds(durationSeconds));
    }
    if (command.commandLine().getParseResult().hasMatchedOption("--bootstrap")
        || clientOptions.getDirectory() != null) {
      throw new ParameterException(command.commandLine(), "an existing cluster needs --duration");
    }
    printProgress("Starting %d data servers and %d controllers", serverCount, CONTROLLER_COUNT);
    try (TemporaryCluster temporary =
        TemporaryCluster.start(
            Path.of(System.getProperty("java.io.tmpdir")),
            ClusterLayout.onFreePorts(serverCount, CONTROLLER_COUNT),
            new LaunchOptions()
                .putSetting(Role.SERVER, "min-replicas", String.valueOf(minReplicas))
                .setServerCommand(ShiftedClock.SERVER_COMMAND))) {
      return verifyLocalCluster(temporary.getCluster());
    }
  }

  private int verifyExistingCluster(Duration duration) throws IOException, InterruptedException {
    try (GemlogClient client = clientOptions.connect()) {
      client.getLastEntryNumber("verify").join(); // Fails at once if the addresses are wrong.
    }
    try (AdminClient admin = clientOptions.connectAdmin();
        Workload workload =
            createWorkload(
                clientOptions.createClientBuilder(), clientOptions.getBootstrapAddresses())) {
      startLoad(workload, admin);
      printProgress("Recording for %d s with seed=%d", duration.toSeconds(), seed);
      Thread.sleep(duration);
      return checkHistory(workload, List.of(), List.of());
    }
  }

  private int verifyLocalCluster(LocalCluster cluster) throws IOException, InterruptedException {
    List<Address> servers = cluster.getBootstrapAddresses();
    try (AdminClient admin = cluster.connectAdmin(ADMIN_TIMEOUT);
        Workload workload = createWorkload(GemlogClient.builder(servers), servers);
        FaultInjector injector =
            new FaultInjector(cluster, workload, minReplicas, new Random(seed))) {
      startLoad(workload, admin);
      printProgress("Recording with seed=%d", seed);
      return checkHistory(workload, injectFaults(injector), cluster.getNodes());
    }
  }

  private Workload createWorkload(ClientBuilder clientBuilder, List<Address> servers) {
    return new Workload(clientBuilder, httpDisabled ? List.of() : servers, seed);
  }

  private void startLoad(Workload workload, AdminClient admin) {
    workload.startUsers(logCount);
    workload.startTenantUser(admin.getTenants());
    if (floodsEnabled) {
      workload.startFloods();
    }
  }

  /** Stops at the first fault from which the cluster does not recover. */
  private List<FaultWindow> injectFaults(FaultInjector injector) throws InterruptedException {
    List<FaultWindow> windows = new ArrayList<>();
    int faultCount = roundCount * faults.size();
    while (windows.size() < faultCount && (windows.isEmpty() || windows.getLast().recovered())) {
      Fault fault = faults.get(windows.size() % faults.size());
      Thread.sleep(TIME_BETWEEN_FAULTS);
      printProgress("Fault %d of %d: %s", windows.size() + 1, faultCount, fault);
      try {
        windows.add(injector.injectFault(fault));
      } catch (IOException | CompletionException e) {
        windows.add(FaultWindow.ofAbortedFault(fault + " (" + e.getMessage() + ")"));
      }
    }
    return windows;
  }

  private int checkHistory(Workload workload, List<FaultWindow> windows, List<LocalNode> nodes)
      throws IOException, InterruptedException {
    printProgress("Reading every log and checking the history");
    History history = workload.finishHistory(windows);
    Instant startTime = Instant.now().minusNanos(workload.getRecorder().getTimeNanos());
    Report report =
        new Report(
            history,
            startTime,
            workload.getHttpAnswerCounts(),
            HistoryChecker.findViolations(history, minReplicas));
    PrintWriter output = command.commandLine().getOut();
    report.printTo(output);
    if (!report.violations().isEmpty()) {
      Path directory = Files.createTempDirectory("gemlog-evidence-");
      Evidence.saveHistory(directory, report);
      Evidence.saveNodeLogs(directory, nodes);
      output.println("The evidence is in " + directory);
    }
    return report.isPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private void checkRange(String option, int value, int minimum, int maximum) {
    if (value < minimum || value > maximum) {
      throw new ParameterException(
          command.commandLine(),
          "%s=%d is not between %d and %d".formatted(option, value, minimum, maximum));
    }
  }

  private void printProgress(String template, Object... arguments) {
    command.commandLine().getErr().println(template.formatted(arguments) + "...");
  }
}
