package io.gemlog.verification.scenario.disk;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A server's reads fail just as its repair fetches changes of names that have left its memory. */
final class UnreadableNamesRepairScenarioTest extends ShardScenario {
  private static final List<String> DELETED_LOGS =
      IntStream.range(0, 500).mapToObj(index -> "deleted/" + index).toList();

  UnreadableNamesRepairScenarioTest() {
    super(
        /* serverCount= */ 5,
        SERVER_SETTINGS
            .with(ReplicationSettings.HANDOFF_DELAY, "2s")
            .with(StorageSettings.DELETED_NAMES_SIZE, "0B")
            .with(StorageSettings.MEMTABLE_SIZE, "64KiB")
            .with(StorageSettings.TAIL_CACHE_SIZE, "1B")
            .with(StorageSettings.BLOCK_SIZE, "1KiB")
            .with(StorageSettings.SCRUB_INTERVAL, "2s"));
  }

  @Test
  void repairOfAMemberSurvives() {
    deleteLogs();
    runFor(ofSeconds(5));

    corruptRuns(backup1, listRuns(backup1));

    assertRepairSurvivesReadErrors(backup1);
    assertEveryReplicaHolds("a");
  }

  @Test
  void repairOfAWitnessCopySurvives() {
    ClusterNode witness = createWitnessWithSegmentRuns();
    List<String> copyRuns = listNewRuns(witness, () -> copyShardTo(witness));

    corruptRuns(witness, copyRuns);

    assertRepairSurvivesReadErrors(witness);
  }

  @Test
  void transferThatReplacesASegmentSurvives() {
    ClusterNode witness = createWitnessWithSegmentRuns();
    copyShardTo(witness);
    appendToLogs();
    List<String> segmentRuns = listNewRuns(witness, this::fillMemtables);

    corruptRuns(witness, segmentRuns);

    assertRepairSurvivesReadErrors(witness);
  }

  @Test
  void recoveryFromAWitnessSurvives() {
    deleteLogs();
    runFor(ofSeconds(5));
    SimulatedProcess process = backup2.getMachine().getProcess();
    process.pause();
    append("b");
    waitForMembers(primary, backup1);
    appendToLogs();
    runFor(ofSeconds(1));
    crash(primary, backup1);

    backup2.getDisk().setAllReadsFailing(true);
    process.resume();
    runFor(ofSeconds(5));
    backup2.getDisk().setAllReadsFailing(false);

    assertThat(process.getFailure()).isNull();
    assertThat(awaitResult(client.getLastEntryNumber(DELETED_LOGS.getLast()))).isEqualTo(2);
  }

  private ClusterNode createWitnessWithSegmentRuns() {
    removeBackup2();
    deleteLogs();
    fillMemtables();
    return cluster.getServer(getConfiguration().witnesses().getFirst().member().serverId());
  }

  private void copyShardTo(ClusterNode witness) {
    corruptRuns(witness, listRuns(witness));
    runFor(ofSeconds(8));
  }

  private void appendToLogs() {
    DELETED_LOGS.stream()
        .map(log -> client.append(log, encode("a")))
        .toList()
        .forEach(this::awaitResult);
  }

  private void deleteLogs() {
    appendToLogs();
    DELETED_LOGS.stream().map(client::delete).toList().forEach(this::awaitResult);
  }

  private void fillMemtables() {
    IntStream.range(0, 100).forEach(index -> append(Incompressible.createText(index, 1_100)));
    runFor(ofSeconds(1));
  }

  private static List<String> listNewRuns(ClusterNode server, Runnable action) {
    List<String> earlierRuns = listRuns(server);
    action.run();
    return listRuns(server).stream().filter(run -> !earlierRuns.contains(run)).toList();
  }

  private static void corruptRuns(ClusterNode server, List<String> runs) {
    assertThat(runs).isNotEmpty();
    runs.forEach(run -> server.getDisk().flipBit(run, /* bitIndex= */ 4_000));
  }

  private void assertRepairSurvivesReadErrors(ClusterNode server) {
    SimulatedProcess process = server.getMachine().getProcess();
    // The filter runs when the fetch is sent, and drops nothing.
    var fetches = messages.select(FetchChanges.class).from(server);
    var trigger =
        messages
            .select(FetchChanges.class)
            .from(server)
            .where(
                _ -> {
                  server.getDisk().setAllReadsFailing(true);
                  return false;
                })
            .drop();
    waitUntil(fetches::wasSent);
    runFor(ofSeconds(3));
    trigger.stopDropping();
    server.getDisk().setAllReadsFailing(false);
    runFor(ofSeconds(20));

    assertThat(process.getFailure()).isNull();
    assertThat(getBlockedShards()).isEmpty();
  }
}
