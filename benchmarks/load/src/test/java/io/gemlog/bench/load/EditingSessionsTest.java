package io.gemlog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.bench.check.CheckedLog;
import io.gemlog.bench.check.Checker;
import io.gemlog.bench.driver.InMemoryDriver;
import io.gemlog.bench.driver.InMemoryDriver.Defect;
import io.gemlog.bench.load.EditingSession.Role;
import io.gemlog.bench.result.Counter;
import io.gemlog.bench.result.HostFacts;
import io.gemlog.bench.result.Interval;
import io.gemlog.bench.result.Latency;
import io.gemlog.bench.result.Measurement;
import io.gemlog.bench.result.Metrics;
import io.gemlog.bench.result.Report;
import io.gemlog.bench.result.RunResult;
import io.gemlog.bench.result.Summary;
import io.gemlog.bench.workload.Partition;
import io.gemlog.bench.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class EditingSessionsTest {
  private static final int MIN_SAMPLE_COUNT = 300;
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(30);
  private static final Map<String, String> SMALL_SIZES =
      Map.of(
          "rate", "0.001",
          "logs.count", "10",
          "documents.count", "3",
          "sessions.editors", "10",
          "sessions.viewers", "30",
          "sessions.meanSeconds", "0.05",
          "sessions.pauseSeconds", "0.02",
          "sessions.burstGapSeconds", "0.005",
          "sessions.clients", "8",
          "documents.initialEntries", "5");

  @AutoClose private final InMemoryDriver driver = new InMemoryDriver();

  /** Runs a small instance until it has enough samples of each of {@code latencies}. */
  private RunResult runSessions(
      String name, Map<String, String> overrides, Duration deliveryTimeout, Latency... latencies)
      throws Exception {
    Map<String, String> values = new HashMap<>(SMALL_SIZES);
    values.putAll(overrides);
    Workload workload = Workload.load(name, values);
    try (LoadGenerator generator = LoadGenerator.prepare(driver, workload, Partition.ALL, 1)) {
      List<Interval> series = new ArrayList<>();
      Measurement measurement =
          new Measurement(workload.rate(), series, generator.getMetrics().collectInterval());
      generator.startLoad(workload.rate(), Duration.ZERO);
      for (Latency latency : latencies) {
        while (measurement.sumSeries().getCount(latency) < MIN_SAMPLE_COUNT) {
          Thread.sleep(50);
          series.add(generator.getMetrics().collectInterval());
        }
      }
      return generator.verify(measurement, deliveryTimeout);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"editing-sessions", "large-room", "cold-morning"})
  void acceptsRepeatedRunsOnCorrectStore(String name) throws Exception {
    for (int run = 0; run < 2; run++) {
      RunResult result =
          runSessions(
              name, Map.of(), DELIVERY_TIMEOUT, Latency.OPEN, Latency.EDIT, Latency.EDIT_DELIVERY);

      assertThat(new Summary(new Report(name, new HostFacts(2, 0, null, null, 0), result)).toText())
          .containsPattern("violationCount +0")
          .containsPattern("errorCount +0")
          .contains("opensPerSecond", "editDelivery");
      assertThat(result.readBackLogCount()).isGreaterThanOrEqualTo(3);
    }
  }

  @Test
  void acceptsFlushesFlashJoinsRestartsAndFailedAppends() throws Exception {
    driver.failSomeAppends();
    Map<String, String> overrides =
        Map.of(
            "sessions.flushEdits", "100",
            "sessions.flushPeriodSeconds", "0.1",
            "sessions.flashViewers", "20",
            "sessions.flashPeriodSeconds", "0.07",
            "sessions.restartPeriodSeconds", "0.03");

    RunResult result =
        runSessions(
            "large-room", overrides, DELIVERY_TIMEOUT, Latency.FLUSH, Latency.FLUSH_DELIVERY);

    assertThat(result.violations()).isEmpty();
    assertThat(result.measurement().sumSeries().getErrorCount()).isPositive();
    assertThat(driver.getRestartCount()).isPositive();
  }

  @ParameterizedTest
  @EnumSource(names = {"LOST_APPEND", "CORRUPTED_ENTRY", "EMPTY_READ", "REPEATED_DELIVERY"})
  void catchesPlantedDefect(Defect defect) throws Exception {
    driver.plantDefect(defect);

    RunResult result =
        runSessions(
            "editing-sessions", Map.of(), Duration.ofMillis(100), Latency.OPEN, Latency.EDIT);

    assertThat(result.violationCount()).isPositive();
  }

  @Test
  void rebasesConflictingEditsUntilEachIsSavedOnce() throws Exception {
    LoadContext context =
        new LoadContext(
            Workload.load("large-room", Map.of()), driver, new Checker(), new Metrics());
    CheckedLog document = new CheckedLog(context.checker(), 1, "document", 0);
    List<EditingSession> sessions =
        Stream.generate(() -> new EditingSession(context, document, 0, Role.CONDITIONAL_EDITOR))
            .limit(3)
            .toList();
    CompletableFuture<Void> release = new CompletableFuture<>();
    driver.blockUntil(release);
    for (EditingSession session : sessions) {
      session.openDocument(System.nanoTime());
      session.addEdit(System.nanoTime(), 40);
      session.addEdit(System.nanoTime(), 40);
      session.leaveDocument();
    }

    release.complete(null);
    while (!sessions.stream().allMatch(EditingSession::isFinished)) {
      Thread.sleep(5);
    }

    Interval total = context.metrics().collectInterval();
    assertThat(total.getCount(Latency.EDIT)).isEqualTo(6);
    assertThat(total.getCount(Counter.EDIT_CONFLICTS)).isEqualTo(3);
    assertThat(document.getKnownLast()).isEqualTo(3);
    assertThat(context.checker().getViolations().getDescriptions()).isEmpty();
  }
}
