package io.gemlog.verification.scenario.salvage;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.simulation.FileSearch;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A salvage loses the delete of a log with snapshots, and finds a later record of its name. */
final class LostDeleteScenarioTest extends ShardScenario {
  private static final String DOCUMENT = "document";
  private static final String SECRET = "confidential text";

  LostDeleteScenarioTest() {
    super(/* serverCount= */ 5, SERVER_SETTINGS);
    messages.select(FetchSnapshot.class).drop();
  }

  @Test
  void snapshotsGoWithALaterDelete() {
    salvageWithoutDelete(
        () -> {
          awaitResult(client.append(DOCUMENT, encode("b")));
          awaitResult(client.delete(DOCUMENT));
        });

    assertSnapshotsAreErased();
  }

  @Test
  void snapshotsGoWithAFenceOfTheAbsentName() {
    salvageWithoutDelete(() -> awaitResult(client.fence(DOCUMENT)));

    assertSnapshotsAreErased();
  }

  private void salvageWithoutDelete(Runnable laterWrites) {
    LogCursor end = awaitResult(client.append(DOCUMENT, encode("a"))).cursor();
    awaitResult(client.putSnapshot(DOCUMENT, end, encode(SECRET)));
    awaitResult(client.putNamedSnapshot(DOCUMENT, "v", end, encode(SECRET)));
    runFor(ofSeconds(2));
    removeBackup2();
    ClusterNode witness =
        cluster.getServer(getConfiguration().witnesses().getFirst().member().serverId());
    awaitResult(client.delete(DOCUMENT));
    append("b");
    powerOff(witness);
    runFor(ofSeconds(3));
    append("c");
    laterWrites.run();
    for (String data : List.of("d", "e")) {
      append(data);
      runFor(ofSeconds(2));
    }
    wipe(primary, backup1, witness);
    messages.stopDropping();
    restart(primary, backup1, backup2, witness);
    salvageAsAdvised();
    acceptLoss();
    recoverCluster();
  }

  private void assertSnapshotsAreErased() {
    assertThat(awaitResult(client.list(DOCUMENT))).isEmpty();

    awaitResult(
        cluster
            .getAdmin()
            .eraseRemovedData(
                cluster.getServers().stream().map(ClusterNode::getId).toList(), ofSeconds(60)));

    assertThat(cluster.getServers())
        .allSatisfy(
            server -> assertThat(FileSearch.findFilesWith(server.getMachine(), SECRET)).isEmpty());
  }
}
