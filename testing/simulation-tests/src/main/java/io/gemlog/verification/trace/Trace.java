package io.gemlog.verification.trace;

import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.Simulation;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Receives what one simulation logs. It counts the executions of each log statement, which measures
 * the coverage of rare branches, and optionally prints each line with its time and machine.
 */
public final class Trace {
  static final ScopedValue<Trace> CURRENT = ScopedValue.newInstance();

  private final Simulation simulation;
  private final @Nullable Consumer<String> output;
  private final Map<String, Long> statementCounts = new TreeMap<>();

  public Trace(Simulation simulation, @Nullable Consumer<String> output) {
    this.simulation = simulation;
    this.output = output;
  }

  /** Runs {@code action}, and receives everything that the calling thread logs meanwhile. */
  public void capture(Runnable action) {
    ScopedValue.where(CURRENT, this).run(action);
  }

  /** Returns the number of executions by class name and message template. */
  public Map<String, Long> getStatementCounts() {
    return statementCounts;
  }

  boolean isPrinting() {
    return output != null;
  }

  void countStatement(String source, String template) {
    statementCounts.merge(source + ": " + template, 1L, Long::sum);
  }

  void printLine(String source, String message) {
    if (output != null) {
      SimulatedMachine machine = simulation.getCurrentMachine();
      output.accept(
          "%11.6f %-12s %-20s %s"
              .formatted(
                  simulation.getNowNanos() / 1e9,
                  machine == null ? "-" : machine,
                  source,
                  message));
    }
  }
}
