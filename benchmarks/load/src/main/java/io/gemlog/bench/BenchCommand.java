package io.gemlog.bench;

import static io.gemlog.protocol.Checks.checkArgument;
import static io.gemlog.protocol.Checks.checkState;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.gemlog.bench.cold.ColdReadBenchmark;
import io.gemlog.bench.driver.GemlogDriver;
import io.gemlog.bench.failure.FailureBenchmark;
import io.gemlog.bench.failure.FailureReport;
import io.gemlog.bench.feed.FeedMonitor;
import io.gemlog.bench.host.DiskUsage;
import io.gemlog.bench.http.HttpBenchmark;
import io.gemlog.bench.http.HttpWorkload;
import io.gemlog.bench.load.Load;
import io.gemlog.bench.load.LoadGenerator;
import io.gemlog.bench.load.RateSearch;
import io.gemlog.bench.result.HostFacts;
import io.gemlog.bench.result.LoadPoint;
import io.gemlog.bench.result.Measurement;
import io.gemlog.bench.result.Report;
import io.gemlog.bench.result.RunResult;
import io.gemlog.bench.result.Summary;
import io.gemlog.bench.tabs.ScheduleWriter;
import io.gemlog.bench.tabs.TabGenerator;
import io.gemlog.bench.trace.EditingTrace;
import io.gemlog.bench.trace.TraceReplay;
import io.gemlog.bench.workload.Partition;
import io.gemlog.bench.workload.Workload;
import io.gemlog.client.ClientBuilder;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.ClientOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code gemlog bench}. It exits with status 1 if any answer was wrong. */
@Command(
    name = "bench",
    sortOptions = false,
    description = {
      "Run an open-loop benchmark and check every answer.",
      "Unless a cluster is given or the default one is running, it starts a temporary cluster."
    })
public final class BenchCommand implements Callable<Integer> {
  private static final Duration MAX_REPLAY_DURATION = Duration.ofDays(1);

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec command;

  @Parameters(
      arity = "1..*",
      paramLabel = "WORKLOAD",
      description =
          "append-only, gemline, fleet, fan-out, hot-log, uniform, contended, mass-creation,"
              + " tiny-entries, huge-entries, mixed-sizes, slow-sync, trimming, long-history,"
              + " editing-sessions, large-room, cold-morning, tabs, idle-tabs, large-room-tabs,"
              + " cold-read, http, a workload file, or editing traces (.json, .json.gz or a"
              + " directory of them). Or: failure SCENARIO [WORKLOAD].")
  private List<String> arguments = new ArrayList<>();

  @Mixin private BenchOptions options = new BenchOptions();
  @Mixin private ClientOptions clientOptions = new ClientOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try {
      Path output = options.outputFile;
      checkArgument(
          output == null || Files.isDirectory(output.toAbsolutePath().resolveSibling("")),
          "the directory of --output=%s does not exist",
          String.valueOf(output));
      if (options.merge) {
        return mergeResults();
      }
      if (arguments.getFirst().equals("failure")) {
        return runFailure();
      }
      if (arguments.equals(List.of("http"))) {
        return runHttp();
      }
      if (arguments.equals(List.of(ColdReadBenchmark.WORKLOAD_NAME))) {
        return runColdRead();
      }
      List<Path> paths = arguments.stream().map(Path::of).toList();
      if (paths.stream().allMatch(BenchCommand::holdsTraces)) {
        return replayTraces(paths);
      }
      checkArgument(arguments.size() == 1, "expected one workload, not %s", arguments);
      return runWorkload(Workload.load(arguments.getFirst(), options.getWorkloadOverrides()));
    } catch (IllegalArgumentException e) {
      throw new ParameterException(command.commandLine(), e.getMessage(), e);
    }
  }

  private static boolean holdsTraces(Path path) {
    return EditingTrace.isTraceFile(path)
        || (Files.isDirectory(path) && !Workload.isBuiltIn(path.toString()));
  }

  private int mergeResults() throws IOException {
    List<Report> reports = new ArrayList<>();
    for (String file : arguments) {
      reports.add(Report.readFrom(Path.of(file)));
    }
    return printReport(Report.merge(reports));
  }

  private int runFailure() throws IOException, InterruptedException {
    checkArgument(arguments.size() <= 3, "expected failure SCENARIO [WORKLOAD], not %s", arguments);
    checkArgument(
        !clientOptions.hasExplicitCluster() && !options.search && options.outputFile == null,
        "a failure starts its own cluster: --bootstrap, --directory, --search and --output do not apply");
    checkArgument(options.runCount > 0, "--repeat=%d is not positive", options.runCount);
    checkArgument(options.dataMib > 0, "--data-mib=%d is not positive", options.dataMib);
    FailureReport report =
        new FailureBenchmark(
                arguments.size() > 1 ? arguments.get(1) : "",
                arguments.size() > 2 ? arguments.get(2) : "fleet",
                options.getWorkloadOverrides(),
                new FailureBenchmark.Options(
                    options.runCount,
                    options.seed,
                    (long) options.dataMib << 20,
                    options.temporaryDirectory,
                    options.serverCores,
                    options.logDirectory,
                    options.timeline,
                    options::createLaunchOptions))
            .runScenario(this::printProgress);
    command.commandLine().getOut().println(options.json ? report.toJson() : report.toText());
    return report.hasViolations() ? 1 : 0;
  }

  private int runHttp() throws IOException, InterruptedException {
    checkArgument(
        !clientOptions.hasExplicitCluster() && !options.search && options.outputFile == null,
        "http starts its own cluster: --bootstrap, --directory, --search and --output do not apply");
    HttpBenchmark.Result result =
        new HttpBenchmark(HttpWorkload.of(options.getWorkloadOverrides()))
            .runBenchmark(
                options.temporaryDirectory,
                options.serverCores,
                options.createLaunchOptions(),
                this::printProgress);
    printJson(result);
    return result.violationCount() > 0 ? 1 : 0;
  }

  private int runColdRead() throws IOException, InterruptedException {
    checkArgument(
        !options.search && !options.secure && options.outputFile == null,
        "--search, --secure and --output do not apply to cold-read");
    Workload workload =
        Workload.load(ColdReadBenchmark.WORKLOAD_NAME, options.getWorkloadOverrides());
    try (BenchCluster cluster = openCluster(workload.cluster());
        GemlogClient client = configureClient(cluster).build()) {
      LocalCluster localCluster = cluster.getLocalCluster();
      if (localCluster == null) {
        throw new IllegalArgumentException("cold-read needs a local cluster, not --bootstrap");
      }
      ColdReadBenchmark.Result result =
          new ColdReadBenchmark(workload, localCluster, client).runBenchmark(this::printProgress);
      printJson(result);
      return result.violationCount() > 0 ? 1 : 0;
    }
  }

  private void printJson(Object result) throws IOException {
    ObjectMapper mapper = new ObjectMapper();
    command
        .commandLine()
        .getOut()
        .println(
            (options.json ? mapper.writer() : mapper.writerWithDefaultPrettyPrinter())
                .writeValueAsString(result));
  }

  private int replayTraces(List<Path> paths) throws IOException, InterruptedException {
    Workload defaults = Workload.load("append-only", options.getWorkloadOverrides());
    TraceReplay.Options replayOptions =
        new TraceReplay.Options(
            options.traceLogCount,
            options.traceSubscriberCount,
            options.rate == null ? 0 : defaults.rate());
    checkArgument(
        options.duration == null && options.warmup == null && !options.search,
        "--duration, --warmup and --search do not apply to traces, which run to their end");
    List<EditingTrace> traces = new ArrayList<>();
    for (Path path : paths) {
      traces.addAll(
          Files.isDirectory(path)
              ? EditingTrace.readDirectory(path)
              : List.of(EditingTrace.read(path)));
    }
    checkArgument(!traces.isEmpty(), "%s holds no .json or .json.gz file", paths);
    try (BenchCluster cluster = openCluster(defaults.cluster())) {
      HostFacts host = cluster.probeHost();
      try (TraceReplay replay =
          TraceReplay.start(configureClient(cluster), traces, replayOptions)) {
        cluster.measureServers(replay.getMetrics());
        printProgress("measuring");
        RunResult result = replay.awaitResult(MAX_REPLAY_DURATION);
        return printReport(new Report(String.join(" ", arguments), host, result));
      }
    }
  }

  private int runWorkload(Workload workload) throws IOException, InterruptedException {
    Partition partition = Partition.parse(options.partition);
    checkArgument(
        !options.search || partition.count() == 1, "--search cannot be used with --partition");
    checkArgument(
        options.p99LimitMillis > 0, "--p99-limit=%s is not positive", options.p99LimitMillis);
    if (options.printSchedule) {
      checkArgument(workload.tabs().isEnabled(), "--print-schedule needs a workload with tabs");
      ScheduleWriter.printSchedule(
          workload, partition, options.seed, command.commandLine().getOut());
      return 0;
    }
    try (BenchCluster cluster = openCluster(workload.cluster())) {
      HostFacts host = cluster.probeHost();
      if (workload.tabs().isEnabled()) {
        LocalCluster nodes = cluster.getLocalCluster();
        try (Load load =
            new TabGenerator(
                workload, nodes, clientOptions.getCredentials(nodes), partition, options.seed)) {
          return measureLoad(workload, partition, cluster, host, load);
        }
      }
      printProgress("preparing " + partition.countMembers(workload.logs().count()) + " logs");
      try (GemlogDriver driver = new GemlogDriver(configureClient(cluster), workload);
          Load load = LoadGenerator.prepare(driver, workload, partition, options.seed)) {
        return measureLoad(workload, partition, cluster, host, load);
      }
    }
  }

  private int measureLoad(
      Workload workload, Partition partition, BenchCluster cluster, HostFacts host, Load load)
      throws IOException, InterruptedException {
    try (DiskUsage diskUsage = cluster.monitorDiskUsage();
        SessionCluster sessionCluster = cluster.monitorSessions(workload);
        FeedMonitor feed = monitorFeed(cluster)) {
      if (partition.index() == 0) {
        cluster.measureServers(load.getMetrics());
      }
      waitUntilStartTime();
      printProgress("warming up");
      load.warmUp(workload.rate(), workload.warmup());
      printProgress("measuring");
      RateSearch.Result search = options.search ? searchRates(load, workload) : null;
      Measurement measurement =
          feed == null
              ? load.measure(workload.duration())
              : feed.measureLoad(load, workload.duration());
      DiskUsage.Result usage = diskUsage == null ? null : diskUsage.takeSample();
      printProgress("verifying");
      RunResult result = load.verify(measurement, clientOptions.getTimeout());
      return printReport(
          new Report(workload.name(), host, result),
          usage,
          search,
          feed == null ? null : feed.finishRun(clientOptions.getTimeout()),
          sessionCluster == null ? null : sessionCluster.getResult());
    }
  }

  private @Nullable FeedMonitor monitorFeed(BenchCluster cluster)
      throws IOException, InterruptedException {
    LocalCluster nodes = cluster.getLocalCluster();
    return options.feedInterface == null
        ? null
        : new FeedMonitor(
            options.feedInterface,
            configureClient(cluster),
            nodes == null ? null : nodes.getServer(1).getHttpUrl());
  }

  /** Leaves the load running at the rate that it found, which the summary then describes. */
  private RateSearch.Result searchRates(Load load, Workload workload) throws InterruptedException {
    RateSearch.Result result =
        RateSearch.findRates(
            rate -> {
              LoadPoint point = load.measureRate(rate, workload.duration());
              printProgress(point.toString());
              return point;
            },
            workload.rate(),
            options.p99LimitMillis);
    double rate = result.rateWithinLimit() > 0 ? result.rateWithinLimit() : workload.rate();
    load.warmUp(rate, load.getStepWarmup());
    return result;
  }

  private void waitUntilStartTime() throws InterruptedException {
    if (options.startAtSeconds != 0) {
      Duration delay =
          Duration.between(Instant.now(), Instant.ofEpochSecond(options.startAtSeconds));
      checkState(
          delay.isPositive(),
          "--start-at=%d passed %d s before the logs were prepared",
          options.startAtSeconds,
          delay.negated().toSeconds());
      Thread.sleep(delay);
    }
  }

  private BenchCluster openCluster(Workload.Cluster shape) throws IOException {
    if (clientOptions.hasExplicitCluster()) {
      Path directory = clientOptions.getDirectory();
      return BenchCluster.attach(
          clientOptions.getBootstrapAddresses(),
          directory == null ? null : LocalCluster.open(directory));
    }
    if (LocalCluster.existsIn(LocalCluster.getDefaultDirectory())) {
      LocalCluster cluster = LocalCluster.open(LocalCluster.getDefaultDirectory());
      if (cluster.getNodes().stream().anyMatch(LocalNode::isRunning)) {
        printProgress("using the cluster in " + cluster.getDirectory());
        return BenchCluster.attach(cluster.getBootstrapAddresses(), cluster);
      }
    }
    printProgress("starting a temporary cluster of " + shape.servers() + " servers");
    return BenchCluster.startTemporary(
        shape, options.temporaryDirectory, options.serverCores, options.createLaunchOptions());
  }

  private ClientBuilder configureClient(BenchCluster cluster) throws IOException {
    return clientOptions.createClientBuilder(
        cluster.getBootstrapAddresses(), cluster.getLocalCluster());
  }

  /** Prints the report, with the fields of each record in {@code additions} that is not null. */
  private int printReport(Report report, @Nullable Record... additions) throws IOException {
    Summary summary = new Summary(report);
    for (Record addition : additions) {
      if (addition != null) {
        summary.getJson().setAll(new ObjectMapper().<ObjectNode>valueToTree(addition));
      }
    }
    PrintWriter output = command.commandLine().getOut();
    output.println(options.json ? summary.getJson() : summary.toText().stripTrailing());
    output.flush();
    if (options.outputFile != null) {
      report.writeTo(options.outputFile);
    }
    return report.result().violationCount() == 0 ? 0 : 1;
  }

  private void printProgress(String message) {
    PrintWriter diagnostics = command.commandLine().getErr();
    diagnostics.println(message);
    diagnostics.flush();
  }
}
