package io.gemlog.bench.trace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.gemlog.bench.driver.InMemoryDriver;
import io.gemlog.bench.driver.InMemoryDriver.Defect;
import io.gemlog.bench.result.RunResult;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class TraceReplayTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final List<EditingTrace> TRACES =
      List.of(EditingTrace.generate(1, 2000), EditingTrace.generate(2, 500));
  private static final TraceReplay.Options OPTIONS = new TraceReplay.Options(5, 2, 0);

  @TempDir private Path directory;

  @Test
  void readsGzippedTraceWithPositionsInCodePoints() throws IOException {
    String json =
        """
        {"startContent": "😀b", "endContent": "😀éc", "txns": [
          {"time": "2021-01-01", "patches": [[1, 1, "c"]]}, {"patches": [[1, 0, "é"]]}]}""";
    try (OutputStream output =
        new GZIPOutputStream(Files.newOutputStream(directory.resolve("small.json.gz")))) {
      output.write(json.getBytes(UTF_8));
    }

    EditingTrace trace = EditingTrace.readDirectory(directory).getFirst();

    assertThat(trace.name()).isEqualTo("small");
    assertThat(trace.transactions()).hasSize(2);
    assertThat(trace.limitTransactions(1).endContent()).isEqualTo("😀c");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{}",
        "{\"startContent\": \"\", \"endContent\": \"x\", \"txns\": []}",
        "{\"startContent\": \"\", \"endContent\": \"\", \"txns\": [{\"patches\": [[1, 0, \"\"]]}]}"
      })
  void namesMalformedTrace(String json) throws IOException {
    Path file = Files.writeString(directory.resolve("bad.json"), json);

    assertThatIOException().isThrownBy(() -> EditingTrace.read(file)).withMessageContaining("bad");
  }

  @Test
  void reproducesEveryDocumentOnCorrectStore() throws Exception {
    try (TraceReplay replay = TraceReplay.start(new InMemoryDriver(), TRACES, OPTIONS)) {
      replay.waitUntilProgress(0.5, TIMEOUT);
      RunResult result = replay.awaitResult(TIMEOUT);

      assertThat(result.violations()).isEmpty();
      assertThat(result.errors()).isEmpty();
      assertThat(replay.getProgress()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "LOST_APPEND",
        "DUPLICATED_APPEND",
        "CORRUPTED_ENTRY",
        "SKIPPED_DELIVERY",
        "REPEATED_DELIVERY"
      })
  void catchesPlantedDefect(Defect defect) throws Exception {
    InMemoryDriver driver = new InMemoryDriver();
    driver.plantDefect(defect);
    try (TraceReplay replay = TraceReplay.start(driver, TRACES, OPTIONS)) {
      assertThat(replay.awaitResult(TIMEOUT).violationCount()).isPositive();
    }
  }
}
