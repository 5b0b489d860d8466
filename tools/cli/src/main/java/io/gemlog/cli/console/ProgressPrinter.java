package io.gemlog.cli.console;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Prints the progress of a long command on standard error whenever it has changed, until closed.
 */
public final class ProgressPrinter implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final StandardStreams streams;
  private final Supplier<String> description;
  private String lastLine = "";

  /** {@code description} runs on another thread, and returns an empty string to print nothing. */
  public ProgressPrinter(StandardStreams streams, Supplier<String> description) {
    this.streams = streams;
    this.description = description;
    long intervalMillis = INTERVAL.toMillis();
    var _ =
        timer.scheduleWithFixedDelay(
            this::printIfChanged, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
  }

  private void printIfChanged() {
    String line = description.get();
    if (!line.isEmpty() && !line.equals(lastLine)) {
      streams.printDiagnostic(line);
    }
    lastLine = line;
  }

  @Override
  public void close() {
    timer.close();
  }
}
