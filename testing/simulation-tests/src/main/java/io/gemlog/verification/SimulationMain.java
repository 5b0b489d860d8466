package io.gemlog.verification;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Runs a range of seeds on all cores, or replays one seed with a trace. */
public final class SimulationMain {
  private static final String USAGE =
      """
      usage: simulate run FIRST_SEED SEED_COUNT   run seeds on all cores, and print the coverage
             simulate trace SEED                  replay one seed, and print its log
             simulate messages SEED               the same, with every message
             simulate fleet SERVER_COUNT          form a cluster, lose a server, and print the costs
      """;

  private SimulationMain() {}

  public static void main(String[] arguments) {
    PrintWriter output = new PrintWriter(System.out, false, StandardCharsets.UTF_8);
    int exitCode = runCommand(String.join(" ", arguments), output);
    output.flush();
    System.exit(exitCode);
  }

  static int runCommand(String command, PrintWriter output) {
    List<String> words = List.of(command.split(" ", -1));
    if (command.matches("run [0-9]{1,18} [0-9]{1,9}")) {
      return runSeeds(Long.parseLong(words.get(1)), Long.parseLong(words.get(2)), output);
    }
    if (command.matches("(trace|messages) [0-9]{1,18}")) {
      SeedResult result =
          ClusterSimulation.traceSeed(
              Long.parseLong(words.get(1)), output::println, words.getFirst().equals("messages"));
      output.println(result.describe());
      if (result.failure() == null) {
        return 0;
      }
      result.failure().printStackTrace(output);
      return 1;
    }
    if (command.matches("fleet ([4-9]|[1-9][0-9]{1,3})")) {
      output.println(new FleetSimulation(Integer.parseInt(words.get(1))).run());
      return 0;
    }
    output.print(USAGE);
    return 2;
  }

  private static int runSeeds(long firstSeed, long seedCount, PrintWriter output) {
    long startNanos = System.nanoTime();
    Summary summary = new Summary(output);
    ClusterSimulation.runSeeds(firstSeed, seedCount, summary::addResult);
    summary.printCoverage();
    output.printf(
        "seedCount=%d failureCount=%d simulatedSeconds=%.0f wallSeconds=%.1f%n",
        seedCount,
        summary.failureCount,
        summary.simulatedSeconds,
        (System.nanoTime() - startNanos) / 1e9);
    return summary.failureCount == 0 ? 0 : 1;
  }

  private static final class Summary {
    private final PrintWriter output;
    private final Map<String, Long> executionCounts = new TreeMap<>();
    private final Map<String, Long> seedCounts = new TreeMap<>();
    private long failureCount;
    private double simulatedSeconds;

    Summary(PrintWriter output) {
      this.output = output;
    }

    synchronized void addResult(SeedResult result) {
      simulatedSeconds += result.simulatedNanos() / 1e9;
      result
          .statementCounts()
          .forEach(
              (statement, count) -> {
                executionCounts.merge(statement, count, Long::sum);
                seedCounts.merge(statement, 1L, Long::sum);
              });
      if (result.failure() != null) {
        failureCount++;
        output.println(result.describe());
        output.flush();
      }
    }

    synchronized void printCoverage() {
      output.printf("%8s %11s  %s%n", "seeds", "executions", "log statement");
      executionCounts.forEach(
          (statement, count) ->
              output.printf("%8d %11d  %s%n", seedCounts.get(statement), count, statement));
    }
  }
}
