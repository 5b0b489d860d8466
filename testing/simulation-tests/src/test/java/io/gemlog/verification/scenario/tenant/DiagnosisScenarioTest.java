package io.gemlog.verification.scenario.tenant;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.admin.AdminClient;
import io.gemlog.client.admin.ClusterReport;
import io.gemlog.client.admin.ClusterReport.HotLogRow;
import io.gemlog.client.admin.ClusterReport.ServerRow;
import io.gemlog.client.admin.LogDiagnosis;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.tenant.QuotaLimits;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** An operator learns which logs are hot, and why one is slow. */
final class DiagnosisScenarioTest extends TenantScenario {
  private static final String LOG = PREFIX + "log";

  private final SimulatedProcess operator = simulation.addMachine("dashboard").startProcess();
  private final AdminClient admin =
      new AdminClient(operator, operator.getNetwork(), cluster.getServerAddresses(), ofSeconds(10));

  @Test
  void healthyLogHasRatesAndNoFinding() {
    LogDiagnosis diagnosis = diagnoseWhileAppending();

    assertThat(diagnosis.findings()).isEmpty();
    assertThat(diagnosis.inspection().entriesPerSecond()).isBetween(95L, 105L);
    assertThat(awaitResult(diagnose("absent")).inspection().exists()).isFalse();
  }

  @Test
  void slowBackupIsNamed() {
    ClusterNode backup =
        cluster.getServer(cluster.getMonitor().getShardOf(LOG).members().getLast().serverId());
    assertThat(backup).isNotSameAs(findPrimary(LOG));
    backup.getDisk().setLatency(Delay.ofMicros(25_000, 26_000));

    LogDiagnosis diagnosis = diagnoseWhileAppending();

    assertThat(diagnosis.findings().getFirst())
        .endsWith("a slow commit waited for " + ServerInfo.formatId(backup.getId()));
    assertThat(diagnosis.inspection().longestCommitMicros()).isGreaterThan(20_000);
  }

  @Test
  void slowDiskOfThePrimaryIsNamed() {
    ClusterNode primary = findPrimary(LOG);
    primary.getDisk().setLatency(Delay.ofMicros(25_000, 26_000));

    assertThat(diagnoseWhileAppending().findings().getFirst())
        .endsWith("waited for the disk of " + ServerInfo.formatId(primary.getId()));
  }

  @Test
  void exhaustedQuotaIsNamed() {
    awaitResult(tenants.setQuota(PREFIX, new QuotaLimits(null, 1_000L, null)));

    assertThat(diagnoseWhileAppending().findings()).singleElement().asString().contains("maxBytes");
  }

  @Test
  void deadPrimaryIsNamed() {
    ClusterNode primary = findPrimary(LOG);
    crash(cluster.getControllers().toArray(ClusterNode[]::new));
    crash(primary);

    LogDiagnosis diagnosis = awaitResult(diagnose(LOG));

    assertThat(diagnosis.inspection()).isNull();
    assertThat(diagnosis.findings().getFirst())
        .startsWith(ServerInfo.formatId(primary.getId()) + " did not inspect the log");
  }

  @Test
  void serversReportWithoutControllers() {
    crash(cluster.getControllers().toArray(ClusterNode[]::new));
    assertThat(awaitResult(admin.getLeaderlessReport()).servingShardCount()).isEqualTo(12);
    crash(cluster.getServer(4));

    ClusterReport report = awaitResult(admin.getLeaderlessReport());

    assertThat(report.servers())
        .extracting(ServerRow::state)
        .containsExactly("up", "up", "up", "down");
    assertThat(report.servingShardCount()).isLessThan(12);
  }

  @Test
  void hottestLogsIncludeThoseWithFewLargeWritesAndThoseOnlyRead() {
    createLogs("read/", 1);
    for (int round = 0; round < 1_200; round++) {
      for (int index = 0; index < 5; index++) {
        var _ = client.append("small/" + (5 * round + index) % 50, new byte[1]);
      }
      var _ = client.read("read/0", 1, 1);
      if (round % 100 == 0) {
        var _ = client.append("large", new byte[100_000]);
      }
      runFor(ofMillis(10));
    }

    List<HotLogRow> rows = awaitResult(admin.getReport()).hotLogs();

    assertThat(rows)
        .as("ten by writes, ten by their bytes, and one by reads")
        .hasSizeBetween(12, 21);
    Map<String, HotLogRow> rowsByLog =
        rows.stream().collect(Collectors.toMap(HotLogRow::log, Function.identity()));
    assertThat(rowsByLog.get("large").writtenBytesPerSecond()).isBetween(75_000L, 125_000L);
    assertThat(rowsByLog.get("read/0").readsPerSecond()).isBetween(90L, 110L);
    assertThat(rowsByLog.get("read/0").readBytesPerSecond()).isBetween(9_000L, 15_000L);
    assertThat(rowsByLog.get("read/0").writesPerSecond()).isZero();
  }

  private CompletableFuture<LogDiagnosis> diagnose(String log) {
    return admin.diagnoseLog(LogName.of(log));
  }

  private LogDiagnosis diagnoseWhileAppending() {
    assertThat(tryAppend(LOG)).isEmpty();
    CompletableFuture<LogDiagnosis> diagnosis = diagnose(LOG);
    while (!diagnosis.isDone()) {
      var _ = startAppend(LOG);
      runFor(ofMillis(10));
    }
    runFor(ofSeconds(1));
    return diagnosis.join();
  }
}
