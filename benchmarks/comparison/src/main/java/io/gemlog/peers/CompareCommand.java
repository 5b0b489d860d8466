package io.gemlog.peers;

import static io.gemlog.protocol.Checks.checkArgument;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.gemlog.bench.host.CoreAssignment;
import io.gemlog.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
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
      "The tables and the plot include the results that earlier runs left in the output directory."
    })
public final class CompareCommand implements Callable<Integer> {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @Option(
      names = "--systems",
      split = ",",
      paramLabel = "NAME",
      description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<SystemUnderTest> systems = List.of(SystemUnderTest.values());

  @Option(
      names = "--phases",
      split = ",",
      paramLabel = "NAME",
      description = "Any of ${COMPLETION-CANDIDATES}.")
  private List<Phase> phases = List.of(Phase.values());

  @Option(names = "--report-only", description = "Measure nothing; combine existing results.")
  private boolean reportOnly;

  @Option(names = "--output-directory", paramLabel = "DIR", description = "For results and plot.")
  private Path outputDirectory = Path.of("target", "comparison");

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "Of each deployment.")
  private String warmup = "30";

  @Option(names = "--warmup-rate", paramLabel = "N", description = "Except for faults.")
  private String warmupRate = "100000";

  @Option(names = "--duration", paramLabel = "SECONDS", description = "Of each step and fault.")
  private String duration = "4";

  @Option(names = "--heap-mib", paramLabel = "N", description = "Of each server; 0 for defaults.")
  private String heapMib = "4096";

  @Option(names = "--first-rate", paramLabel = "N", description = "Where the search starts.")
  private int firstSearchRate = 25_000;

  @Option(
      names = "--fault-rates",
      split = ",",
      paramLabel = "N",
      description = "Each fault runs at each rate, after a warm-up at the highest.")
  private List<Integer> faultRates = List.of(10_000, 50_000);

  @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides a workload key.")
  private Map<String, String> overrides = new LinkedHashMap<>();

  @Option(names = "--server-cores", paramLabel = "LIST", description = "For example 8-15.")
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
    System.out.print(ComparisonTable.formatTables(results));
    System.err.println("wrote " + plotFile);
    return results.stream().allMatch(result -> result.violationCount() == 0) ? 0 : 1;
  }

  private void measureSystems() throws Exception {
    checkArgument(firstSearchRate > 0, "--first-rate=%d is not positive", firstSearchRate);
    checkArgument(
        Collections.min(faultRates) > 0, "--fault-rates=%s are not all positive", faultRates);
    Map<String, String> values = new LinkedHashMap<>();
    values.put("rate", warmupRate);
    values.put("cluster.heapMib", heapMib);
    values.put("warmupSeconds", warmup);
    values.put("durationSeconds", duration);
    values.putAll(overrides);
    Workload workload = Workload.load("append-only", values);
    values.put("cluster.servers", Integer.toString(workload.cluster().servers() + 1));
    Workload faultWorkload = Workload.load("append-only", values);
    Workload.Cluster largestCluster =
        (phases.contains(Phase.FAULTS) ? faultWorkload : workload).cluster();
    int coreCount = largestCluster.servers() * largestCluster.coresPerServer();
    try (CoreAssignment cores = CoreAssignment.reserveCores(coreCount, serverCores)) {
      SystemBenchmark.Plan plan =
          new SystemBenchmark.Plan(
              phases,
              workload,
              faultWorkload,
              temporaryDirectory,
              cores,
              firstSearchRate,
              faultRates);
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
