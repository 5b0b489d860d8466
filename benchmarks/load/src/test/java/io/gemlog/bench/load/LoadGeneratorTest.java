package io.gemlog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.gemlog.bench.driver.InMemoryDriver;
import io.gemlog.bench.driver.InMemoryDriver.Defect;
import io.gemlog.bench.result.Counter;
import io.gemlog.bench.result.HostFacts;
import io.gemlog.bench.result.Interval;
import io.gemlog.bench.result.Latency;
import io.gemlog.bench.result.Measurement;
import io.gemlog.bench.result.Report;
import io.gemlog.bench.result.RunResult;
import io.gemlog.bench.result.Summary;
import io.gemlog.bench.workload.Partition;
import io.gemlog.bench.workload.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class LoadGeneratorTest {
  private static final double RATE = 10_000;
  private static final Duration DURATION = Duration.ofMillis(300);

  @AutoClose private final InMemoryDriver driver = new InMemoryDriver();

  private static Workload loadSmall(String name, Map<String, String> overrides) throws Exception {
    Map<String, String> values = new HashMap<>();
    values.put("logs.count", "200");
    values.put("logs.activeCount", "20");
    values.put("generator.threads", "2");
    values.putAll(overrides);
    return Workload.load(name, values);
  }

  private RunResult runLoad(Workload workload, Partition partition, Defect defect)
      throws Exception {
    driver.plantDefect(defect);
    try (LoadGenerator generator = LoadGenerator.prepare(driver, workload, partition, 1)) {
      generator.startLoad(RATE, Duration.ZERO);
      Duration deliveryTimeout = defect == null ? Duration.ofSeconds(30) : Duration.ofMillis(200);
      return generator.verify(generator.measure(DURATION), deliveryTimeout);
    }
  }

  private RunResult runLoad(Workload workload) throws Exception {
    return runLoad(workload, Partition.ALL, null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"append-only", "gemline", "uniform", "contended", "mass-creation"})
  void acceptsRepeatedRunsOnCorrectStore(String name) throws Exception {
    for (int run = 0; run < 2; run++) {
      RunResult result = runLoad(loadSmall(name, Map.of()));

      assertThat(result.violations()).isEmpty();
      assertThat(result.errors()).isEmpty();
      assertThat(result.readBackLogCount()).isPositive();
      assertThat(result.measurement().offeredRate()).isCloseTo(RATE, within(1.0));
    }
  }

  @Test
  void acceptsTrimmingChurnAndStalledSubscribers() throws Exception {
    Map<String, String> overrides =
        Map.of(
            "logs.retainedEntries", "5", "logs.churnPerSecond", "1", "reads.stalledShare", "0.2");

    RunResult result = runLoad(loadSmall("gemline", overrides));

    assertThat(result.violations()).isEmpty();
    assertThat(driver.countTrimmedLogs()).isPositive();
    assertThat(result.measurement().sumWithDrain().getCount(Latency.DELIVERY)).isPositive();
  }

  @Test
  void countsFailedAppendsAsErrorsAndNotAsViolations() throws Exception {
    driver.failSomeAppends();

    RunResult result = runLoad(loadSmall("gemline", Map.of()));

    Interval total = result.measurement().sumWithDrain();
    assertThat(result.violations()).isEmpty();
    assertThat(total.getCount(Counter.REJECTED_APPENDS)).isPositive();
    assertThat(total.getCount(Counter.UNKNOWN_OUTCOMES)).isPositive();
    assertThat(total.getCount(Counter.UNDER_REPLICATED_APPENDS)).isPositive();
  }

  @ParameterizedTest
  @EnumSource(Defect.class)
  void catchesPlantedDefect(Defect defect) throws Exception {
    // Contention makes conditions false; without it they hold.
    String contended = Boolean.toString(defect == Defect.IGNORED_CONDITION);
    Map<String, String> overrides = new HashMap<>(Map.of("appends.contended", contended));
    overrides.put("appends.burstGapMillis", defect == Defect.IGNORED_CONDITION ? "0" : "20");
    overrides.put("appends.conditionalShare", "0.8");

    RunResult result = runLoad(loadSmall("gemline", overrides), Partition.ALL, defect);

    assertThat(result.violationCount()).isPositive();
  }

  @ParameterizedTest
  @EnumSource(names = {"LOST_APPEND", "REJECTED_APPEND_STORED", "SUBSTITUTED_ENTRY"})
  void readBackAloneCatchesWrongContent(Defect defect) throws Exception {
    RunResult result = runLoad(loadSmall("append-only", Map.of()), Partition.ALL, defect);

    assertThat(result.violationCount()).isPositive();
  }

  @Test
  @Timeout(60)
  void appendsContinueWhileTheReadsAreAtTheirLimit() throws Exception {
    Workload workload = loadSmall("gemline", Map.of("generator.maxOutstanding", "2"));
    try (LoadGenerator generator = LoadGenerator.prepare(driver, workload, Partition.ALL, 1)) {
      CompletableFuture<Void> release = new CompletableFuture<>();
      driver.blockReadsUntil(release);
      generator.startLoad(1000, Duration.ZERO);
      long readCount = 0;
      for (long appendCount = 0; appendCount < 200; Thread.sleep(10)) {
        Interval interval = generator.getMetrics().collectInterval();
        appendCount += interval.getCount(Latency.APPEND);
        readCount += interval.getCount(Latency.READ);
      }
      release.complete(null);
      generator.stopLoad();

      assertThat(readCount).isZero();
    }
  }

  @Test
  void timesAppendsFromTheirDueTimeWhileThePacerIsHeldBack() throws Exception {
    Workload workload = loadSmall("append-only", Map.of("generator.maxOutstanding", "2"));
    try (LoadGenerator generator = LoadGenerator.prepare(driver, workload, Partition.ALL, 1)) {
      CompletableFuture<Void> release = new CompletableFuture<>();
      driver.blockUntil(release);
      generator.startLoad(1000, Duration.ZERO);
      long startNanos = System.nanoTime();
      Thread.sleep(400);
      release.complete(null);
      // A measurement would discard the lags of the backlog that has drained before its start.
      Thread.sleep(1_000);
      generator.stopLoad();

      // The appends that were due in this window could not be sent until the store was released.
      Duration longestSave =
          generator.getMetrics().getLongestSave(startNanos + 100_000_000, startNanos + 200_000_000);
      assertThat(longestSave).isGreaterThan(Duration.ofMillis(180));
      assertThat(
              generator.getMetrics().collectInterval().getPercentileMillis(Latency.PACER_LAG, 100))
          .isGreaterThan(180);
    }
  }

  @Test
  void changesTheRateWithoutWaitingForOutstandingAppends() throws Exception {
    Workload workload = loadSmall("append-only", Map.of("generator.clients", "2000"));
    try (LoadGenerator generator = LoadGenerator.prepare(driver, workload, Partition.ALL, 1)) {
      CompletableFuture<Void> release = new CompletableFuture<>();
      driver.blockUntil(release);
      generator.warmUp(RATE, DURATION);

      generator.changeRate(RATE / 10);
      release.complete(null);
      RunResult result = generator.verify(generator.measure(DURATION), Duration.ZERO);

      assertThat(result.measurement().offeredRate()).isCloseTo(RATE / 10, within(1.0));
      assertThat(result.violations()).isEmpty();
    }
  }

  @Test
  void mergesTheResultFilesOfPartitions(@TempDir Path directory) throws Exception {
    List<Report> reports = new ArrayList<>();
    long appendCount = 0;
    for (int index = 0; index < 3; index++) {
      RunResult result = runLoad(loadSmall("gemline", Map.of()), new Partition(index, 3), null);
      appendCount += result.measurement().sumWithDrain().getCount(Latency.APPEND);
      Path file = directory.resolve(index + ".json");
      new Report("gemline", new HostFacts(2, 0, null, null, 0.1), result).writeTo(file);
      reports.add(Report.readFrom(file));
    }

    Report merged = Report.merge(reports);

    Measurement measurement = merged.result().measurement();
    assertThat(measurement.offeredRate()).isCloseTo(RATE, within(1.0));
    assertThat(measurement.sumWithDrain().getCount(Latency.APPEND)).isEqualTo(appendCount);
    Summary summary = new Summary(merged);
    assertThat(summary.getJson().fieldNames())
        .toIterable()
        .contains(
            "appendsPerSecond",
            "readsPerSecond",
            "appendP50Millis",
            "appendP99Millis",
            "appendMaxMillis",
            "deliveryP99Millis",
            "errorCount",
            "violationCount");
    assertThat(summary.toText()).containsPattern("violationCount +0");
  }
}
