package io.gemlog.verification.scenario.disk;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ClientMessage.EraseData;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.simulation.FileSearch;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.MessageScript;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Searches the servers' files for the entries of a log that shared them with a larger log. */
final class ErasureScenarioTest extends ShardScenario {
  private static final String SECRET_LOG = "private";
  private static final String SECRET = "confidential text";
  private static final List<Integer> SERVER_IDS = List.of(1, 2, 3, 4);

  private final List<String> entries = new ArrayList<>(List.of("a"));

  ErasureScenarioTest() {
    super(
        SERVER_IDS.size(),
        SERVER_SETTINGS
            .with(StorageSettings.WAL_SEGMENT_SIZE, "16KiB")
            .with(StorageSettings.MEMTABLE_SIZE, "64KiB"));
    while (entries.size() < 100) {
      entries.add(entries.size() + Incompressible.createText(entries.size(), 1_000));
      append(entries.getLast());
      awaitResult(client.append(SECRET_LOG, encode(SECRET)));
    }
  }

  @Test
  void erasureRightAfterADeleteLeavesNoCopy() {
    awaitResult(client.delete(SECRET_LOG));
    assertThat(getMembers()).allMatch(ErasureScenarioTest::holdsSecret);

    awaitResult(cluster.getAdmin().eraseRemovedData(SERVER_IDS, ofSeconds(30)));

    powerOff(primary, backup1, backup2);
    assertThat(cluster.getServers()).noneMatch(ErasureScenarioTest::holdsSecret);
    assertEveryReplicaHolds(entries.toArray(String[]::new));
  }

  @Test
  void erasureWaitsForAServerThatMissedTheDelete() {
    removeBackup2();
    awaitResult(client.append(SECRET_LOG, encode(SECRET)));
    awaitResult(client.delete(SECRET_LOG));
    var erasure = cluster.getAdmin().eraseRemovedData(SERVER_IDS, ofSeconds(30));
    runFor(ofSeconds(2));
    assertPending(erasure);

    restart(backup2);
    awaitResult(erasure);

    assertThat(cluster.getServers()).noneMatch(ErasureScenarioTest::holdsSecret);
  }

  @Test
  void erasureWaitsForAServerWhoseAddressAnotherHasTaken() {
    ClusterNode spare = listSpareServers().getFirst();
    awaitResult(cluster.getAdmin().drain(spare.getId()));
    runFor(ofSeconds(5));
    powerOff(spare);
    spare.getDisk().wipe();
    spare.setSettings(spare.getSettings().with(NodeSettings.ID, "5"));
    restart(spare);
    runFor(ofSeconds(2));

    var erasure = cluster.getAdmin().eraseRemovedData(List.of(spare.getId(), 5), ofSeconds(60));
    awaitResult(cluster.getAdmin().eraseRemovedData(List.of(5), ofSeconds(30)));
    runFor(ofSeconds(10));

    assertPending(erasure);
  }

  @Test
  void erasureStartsAgainOnAServerThatReceivesAReplica() {
    ClusterNode spare = listSpareServers().getFirst();
    awaitResult(client.delete(SECRET_LOG));
    var heldRequests =
        List.of(primary, backup1, backup2).stream()
            .map(member -> messages.select(EraseData.class).to(member).drop())
            .toList();
    var erasure = cluster.getAdmin().eraseRemovedData(SERVER_IDS, ofSeconds(100));
    runFor(ofSeconds(10));
    awaitResult(cluster.getAdmin().drain(backup2.getId()));
    waitUntil(() -> getMembers().contains(spare));
    assertThat(holdsSecret(spare)).isTrue();
    heldRequests.forEach(MessageScript.Selection::stopDropping);

    awaitResult(erasure);

    assertThat(cluster.getServers()).noneMatch(ErasureScenarioTest::holdsSecret);
  }

  @Test
  void decommissionedServerErasesItsReplicasByItself() {
    awaitResult(cluster.getAdmin().decommission(backup2.getId()));

    runFor(ofSeconds(5));

    assertThat(holdsSecret(backup2)).isFalse();
  }

  @Test
  void decommissionedServerIsNoWitnessOfLastResort() {
    ClusterNode spare = listSpareServers().getFirst();
    awaitResult(cluster.getAdmin().decommission(spare.getId()));
    powerOff(backup1, backup2);
    waitForMembers(primary);
    runFor(ofSeconds(2));

    awaitResult(client.append(SECRET_LOG, encode(SECRET)));

    assertThat(getConfiguration().witnesses()).isEmpty();
    assertThat(holdsSecret(spare)).isFalse();
  }

  @Test
  void suspensionAppointsNoDecommissionedWitness() {
    ClusterNode spare = listSpareServers().getFirst();
    runFor(ofSeconds(15)); // Lowers the threshold of a suspension.
    messages.select(Propose.class).drop();
    Runnable unfreezeViews = freezeViews();
    awaitResult(cluster.getAdmin().decommission(spare.getId()));
    powerOff(backup2);
    var append = client.append(SECRET_LOG, encode(SECRET));

    assertPending(append);
    assertThat(getConfiguration().witnesses()).isEmpty();
    unfreezeViews.run();
    messages.stopDropping();
    assertThat(awaitResult(append).copyCount()).isEqualTo(2);
    assertThat(holdsSecret(spare)).isFalse();
  }

  @Test
  void controllersRefuseAWitnessThatWasDecommissionedAfterItsProposal() {
    disableSuspensions();
    ClusterNode spare = listSpareServers().getFirst();
    var proposals = messages.select(Propose.class).drop();
    powerOff(backup2);
    waitUntil(proposals::wasSent);
    assertThat(proposals.getSent().getFirst().proposals().getFirst().witnesses()).hasSize(1);
    awaitResult(cluster.getAdmin().decommission(spare.getId()));
    proposals.stopDropping();
    waitUntil(() -> getMembers().size() == 2);

    assertThat(getConfiguration().witnesses()).isEmpty();
  }

  private static boolean holdsSecret(ClusterNode server) {
    return !FileSearch.findFilesWith(server.getMachine(), SECRET).isEmpty();
  }
}
