package io.gemlog.peers;

import static io.gemlog.protocol.Checks.checkArgument;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.gemlog.bench.host.CoreAssignment;
import io.gemlog.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs {@code append-only} on Gemlog and its peers, one after another, and compares them. */
@Command(
    name = "compare",
    sortOptions = false,
    showDefaultValues = true,
    description = {
      "Compares Gemlog with its peers on the append-only workload.",
      "The table and the plot include the results that earlier runs left in the output directory."
    })
public final class CompareCommand implements Callable<Integer> {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Option(
      names = "--systems",
      split = ",",
      paramLabel = "NAME",
      description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<SystemUnderTest> systems = List.of(SystemUnderTest.values());

  @Option(names = "--report-only", description = "Measure nothing; combine existing results.")
  private boolean reportOnly;

  @Option(names = "--output-directory", paramLabel = "DIR", description = "For results and plot.")
  private Path outputDirectory = Path.of("target", "comparison");

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "Before the first step.")
  private String warmup = "25";

  @Option(names = "--warmup-rate", paramLabel = "N", description = "Appends per second.")
  private String warmupRate = "100000";

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Of each step and fault.")
  private String duration = "4";

  @Option(names = "--heap-mib", paramLabel = "N", description = "Of each server; 0 for defaults.")
  private String heapMib = "4096";

  @Option(names = "--first-rate", paramLabel = "N", description = "Where the search starts.")
  private int firstSearchRate = 25_000;

  @Option(names = "--fault-rate", paramLabel = "N", description = "The load during a fault.")
  private int faultRate = 10_000;

  @Option(names = "--fault-warmup", paramLabel = "SECONDS", description = "Before each fault.")
  private int faultWarmupSeconds = 10;

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides a workload key.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  @Option(names = "--server-cores", paramLabel = "LIST", description = "For example 8-13.")
  private @Nullable String serverCores;

  @Option(names = "--temporary-directory", paramLabel = "DIR", description = "For servers' data.")
  private Path temporaryDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--help", usageHelp = true, description = "Show this help.")
  boolean helpRequested;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new CompareCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Files.createDirectories(outputDirectory);
    if (!reportOnly) {
      measureSystems();
    }
    List<SystemResult> results = readResults();
    Path plotFile = outputDirectory.resolve("latency-against-load.svg");
    Files.writeString(plotFile, LatencyPlot.drawPlot(results));
    System.out.print(ComparisonTable.formatTable(results));
    System.err.println("wrote " + plotFile);
    return results.stream().allMatch(result -> result.violationCount() == 0) ? 0 : 1;
  }

  private void measureSystems() throws Exception {
    checkArgument(firstSearchRate > 0, "--first-rate=%d is not positive", firstSearchRate);
    checkArgument(faultRate > 0, "--fault-rate=%d is not positive", faultRate);
    Map<String, String> values = new LinkedHashMap<>();
    values.put("rate", warmupRate);
    values.put("cluster.heapMib", heapMib);
    values.put("warmupSeconds", warmup);
    values.put("durationSeconds", duration);
    values.putAll(overrides);
    Workload workload = Workload.load("append-only", values);
    int coreCount = workload.cluster().servers() * workload.cluster().coresPerServer();
    try (CoreAssignment cores = CoreAssignment.reserveCores(coreCount, serverCores)) {
      SystemBenchmark.Plan plan =
          new SystemBenchmark.Plan(
              workload,
              temporaryDirectory,
              cores,
              firstSearchRate,
              faultRate,
              Duration.ofSeconds(faultWarmupSeconds));
      for (SystemUnderTest system : systems) {
        SystemResult result = new SystemBenchmark(system, plan).measureSystem();
        MAPPER.writerWithDefaultPrettyPrinter().writeValue(getFile(system).toFile(), result);
      }
    }
  }

  private List<SystemResult> readResults() throws IOException {
    List<SystemResult> results = new ArrayList<>();
    for (SystemUnderTest system : SystemUnderTest.values()) {
      if (Files.exists(getFile(system))) {
        results.add(MAPPER.readValue(getFile(system).toFile(), SystemResult.class));
      }
    }
    return results;
  }

  private Path getFile(SystemUnderTest system) {
    return outputDirectory.resolve(system + ".json");
  }
}
