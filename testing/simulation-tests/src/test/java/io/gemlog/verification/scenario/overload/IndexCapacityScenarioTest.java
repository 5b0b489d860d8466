package io.gemlog.verification.scenario.overload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.runtime.Settings;
import io.gemlog.server.DataServer;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Many primaries, none of which reaches its capacity, create logs that share one backup. */
final class IndexCapacityScenarioTest extends ClusterScenario {
  private static final int LOG_CAPACITY = 400;
  private static final long CAPACITY_BYTES = 64 * LOG_CAPACITY;

  private final ClusterNode backup = cluster.getServer(1);
  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();
  private final List<String> logs = selectLogsWithBackup(backup, LOG_CAPACITY * 3 / 2);

  IndexCapacityScenarioTest() {
    super(
        /* serverCount= */ 8,
        /* shardCount= */ 80,
        SERVER_SETTINGS.with(StorageSettings.LOG_INDEX_SIZE, CAPACITY_BYTES + "B"),
        Settings.DEFAULTS);
  }

  @Test
  void fullBackupStopsTheCreationOfLogs() {
    assertThatThrownBy(this::createLogs)
        .hasCauseInstanceOf(RejectedException.class)
        .hasMessageContaining("the logs of " + backup + " fill its log-index-size");

    assertThat(getIndexBytes()).isBetween(CAPACITY_BYTES, CAPACITY_BYTES * 9 / 8);
    assertThat(awaitResult(client.append(logs.getFirst(), encode("b"))).copyCount()).isEqualTo(3);
  }

  @Test
  void deletingLogsMakesRoomForAsManyAndKeepsTheirNumbers() {
    List<String> names = selectLogsWithBackup(backup, 3 * LOG_CAPACITY);
    for (int start = 0; start < names.size(); start += LOG_CAPACITY) {
      List<String> batch = names.subList(start, start + LOG_CAPACITY);
      batch.forEach(log -> awaitResult(client.append(log, encode("a"))));
      batch.forEach(log -> awaitResult(client.delete(log)));
      runFor(Duration.ofSeconds(2));
    }
    crash(cluster.getServers().toArray(ClusterNode[]::new));
    recoverCluster();

    assertThat(getIndexBytes()).isLessThanOrEqualTo(CAPACITY_BYTES / 8);
    for (String log : names.subList(0, 20)) {
      assertThat(awaitResult(client.append(log, encode("b"))).lastEntryNumber()).isEqualTo(2);
    }
  }

  @Test
  void deleteSucceedsBehindManyRefusedCreations() {
    assertThatThrownBy(this::createLogs).hasCauseInstanceOf(RejectedException.class);
    runFor(Duration.ofSeconds(2)); // Every primary gets the report of the backup.
    for (String log : logs.subList(0, logs.size() - 1)) {
      // The prefix uses up its share of each primary's reserve.
      waitUntil(client.append(log, encode("a"))::isDone);
    }
    for (int count = 0; count < 10_000; count++) {
      var _ = client.append(logs.getLast(), encode("a"));
    }

    var deletion = client.withTimeout(Duration.ofSeconds(2)).delete(logs.getLast());

    assertThat(awaitResult(deletion).lastEntryNumber()).isZero();
  }

  @Test
  void learnerStopsCopyingLogsThatWereCreatedWithoutIt() {
    powerOff(backup);
    createLogs();

    restart(backup);
    runFor(Duration.ofSeconds(20));

    assertThat(getIndexBytes()).isBetween(CAPACITY_BYTES * 5 / 4, CAPACITY_BYTES * 11 / 8);
    logs.forEach(log -> awaitResult(client.append(log, encode("b"))));
  }

  @Test
  void statusNamesTheLearnerWhoseIndexIsFull() {
    powerOff(backup);
    createLogs();

    restart(backup);
    runFor(Duration.ofSeconds(20));

    assertThat(awaitResult(cluster.getAdmin().getStatus()).blockedShards())
        .isNotEmpty()
        .allMatch(blocked -> blocked.reason().contains(backup + " fill its log-index-size"));
  }

  /** An upgrade from a version without the limit has the same effect as a lower limit. */
  @Test
  void serverThatStartsAboveItsCapacityRejoins() {
    List<String> storedLogs = logs.subList(0, LOG_CAPACITY * 3 / 4);
    storedLogs.forEach(log -> awaitResult(client.append(log, encode("a"))));
    powerOff(backup);
    awaitResult(client.append(logs.getLast(), encode("a")));

    backup.setSettings(
        backup.getSettings().with(StorageSettings.LOG_INDEX_SIZE, CAPACITY_BYTES / 2 + "B"));
    restart(backup);
    runFor(Duration.ofSeconds(20));

    assertThat(cluster.getMonitor().getShardOf(logs.getLast()).findMember(backup.getId()))
        .isNotNull();
  }

  private void createLogs() {
    logs.forEach(log -> awaitResult(client.append(log, encode("a"))));
  }

  private long getIndexBytes() {
    runFor(Duration.ofSeconds(2));
    return ((DataServer) Objects.requireNonNull(backup.getMachine().findNode()))
        .getMetrics()
        .toStatistics(backup.getId())
        .getValue(Metric.LOG_INDEX_BYTES);
  }
}
