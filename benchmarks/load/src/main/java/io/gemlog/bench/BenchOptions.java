package io.gemlog.bench;

import io.gemlog.bench.load.RateSearch;
import io.gemlog.cluster.LaunchOptions;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options of {@link BenchCommand}. Workload values stay text until the workload checks them.
 */
final class BenchOptions {
  @Option(names = "--rate", paramLabel = "N", description = "Appends per second.")
  @Nullable String rate;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "The measured period.")
  @Nullable String duration;

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "Load before that period.")
  @Nullable String warmup;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides a workload key.")
  Map<String, String> overrides = new LinkedHashMap<>();

  @Option(names = "--seed", paramLabel = "N", description = "Selects the traffic. Default: 1.")
  long seed = 1;

  @Option(names = "--json", description = "Print the result as one line of JSON.")
  boolean json;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Also write a result file with histograms, for --merge.")
  @Nullable Path outputFile;

  @Option(names = "--merge", description = "Merge the result files given in place of WORKLOAD.")
  boolean merge;

  @Option(
      names = "--partition",
      paramLabel = "INDEX/COUNT",
      description = "Drive this share of the logs and of the rate, beside other generators.")
  String partition = "0/1";

  @Option(
      names = "--start-at",
      paramLabel = "UNIX_SECONDS",
      description = "Start the warm-up at this time, so that generators run in step.")
  long startAtSeconds;

  @Option(
      names = "--search",
      description =
          "Search upwards from --rate for the highest rate within --p99-limit and for the peak,"
              + " with --duration for each step.")
  boolean search;

  @Option(names = "--p99-limit", paramLabel = "MILLIS", description = "Default: 10.")
  double p99LimitMillis = RateSearch.DEFAULT_P99_LIMIT_MILLIS;

  @Option(
      names = "--print-schedule",
      description = "Print the actions of the tabs instead of running them.")
  boolean printSchedule;

  @Option(names = "--logs", paramLabel = "N", description = "Logs for traces. Default: 100.")
  int traceLogCount = 100;

  @Option(
      names = "--subscribers",
      paramLabel = "N",
      description = "Subscribers per log for traces. Default: 2.")
  int traceSubscriberCount = 2;

  @Option(
      names = "--server-cores",
      paramLabel = "LIST",
      description = "Cores for a temporary cluster's servers, such as 8-13. Default: the first.")
  @Nullable String serverCores;

  @Option(
      names = "--temporary-directory",
      paramLabel = "DIR",
      description = "Where a temporary cluster keeps its data. Default: java.io.tmpdir.")
  Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--feed",
      paramLabel = "java|http",
      description = "Also follow the change feed of all logs, and report its lag.")
  @Nullable String feedInterface;

  @Option(names = "--secure", description = "Give a temporary cluster TLS and tokens.")
  boolean secure;

  @Option(names = "--repeat", paramLabel = "N", description = "Runs of a failure. Default: 1.")
  int runCount = 1;

  @Option(
      names = "--data-mib",
      paramLabel = "N",
      description = "What a server copies in the failures rejoin and server-loss. Default: 5120.")
  int dataMib = 5120;

  @Option(
      names = "--log-directory",
      paramLabel = "DIR",
      description = "Keep the nodes' logs of each run of a failure there.")
  @Nullable Path logDirectory;

  @Option(
      names = "--timeline",
      description = "Trace the servers of a failure, and report each step of its failover.")
  boolean timeline;

  /** Returns {@code --set} together with the options that stand for a workload key. */
  Map<String, String> getWorkloadOverrides() {
    Map<String, String> values = new LinkedHashMap<>(overrides);
    if (rate != null) {
      values.put("rate", rate);
    }
    if (duration != null) {
      values.put("durationSeconds", duration);
    }
    if (warmup != null) {
      values.put("warmupSeconds", warmup);
    }
    return values;
  }

  /** Returns the options of a temporary cluster. */
  LaunchOptions createLaunchOptions() {
    return secure ? new LaunchOptions().enableSecurity() : new LaunchOptions();
  }
}
