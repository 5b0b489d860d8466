package io.gemlog.cli.benchmark;

import static io.gemlog.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Runs a benchmark for as long as the machine needs to complete one operation of each kind. */
final class SampledBenchmark {
  private static final int MAX_DURATION_SECONDS = 128;

  private SampledBenchmark() {}

  /**
   * Repeats the command with four times the duration while one of {@code latencies} has no sample,
   * and returns the last result. Every result must pass {@code assertions}.
   */
  static JsonNode runUntilSampled(
      String arguments, int durationSeconds, List<String> latencies, Consumer<JsonNode> assertions)
      throws IOException {
    for (int seconds = durationSeconds; ; seconds *= 4) {
      JsonNode result = runCommand((arguments + " --duration " + seconds).split(" ")).parseJson();
      assertions.accept(result);
      List<String> unsampled =
          latencies.stream()
              .filter(latency -> result.path(latency + "MaxMillis").asDouble() <= 0)
              .toList();
      if (unsampled.isEmpty() || seconds * 4 > MAX_DURATION_SECONDS) {
        assertThat(unsampled).as("latencies without a sample in %d s", seconds).isEmpty();
        return result;
      }
    }
  }
}
