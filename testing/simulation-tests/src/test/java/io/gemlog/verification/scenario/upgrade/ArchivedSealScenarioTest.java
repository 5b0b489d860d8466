package io.gemlog.verification.scenario.upgrade;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.SingleShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Opens the disks of clusters that release 0.1.0 salvaged in the simulator. Each has one shard on
 * three servers. In the log "log", "b" reached three servers, "c" two, and a fourth entry only the
 * primary, which lost its disk. In sealed-during-transfer, a learner had copied 163 of 401 entries
 * by then. Never replace an archive: later versions cannot produce them.
 */
final class ArchivedSealScenarioTest {

  @ParameterizedTest
  @CsvSource({
    "sealed-once, 2",
    "sealed-on-one-server, 2",
    "sealed-twice, 3",
    "sealed-during-transfer, 163",
    "awaiting-second-salvage, 2"
  })
  void sealedShardKeepsItsEntriesAndReturnsToService(String archive, int entryCount) {
    new ArchivedCluster(archive).assertSealedUntilLossIsAccepted(entryCount);
  }

  @Test
  void shardThatAwaitedASalvageIsSalvagedFromItsLongestReplica() {
    ArchivedCluster archived = new ArchivedCluster("awaiting-salvage");
    archived.salvageAsAdvised();
    archived.assertSealedUntilLossIsAccepted(/* entryCount= */ 3);
  }

  @Test
  void replicaThatAwaitedASecondSalvageKeepsItsEntries() {
    ArchivedCluster archived = new ArchivedCluster("awaiting-second-salvage");
    ClusterNode longerReplica = archived.cluster.getServer(3);
    archived.runFor(ofSeconds(10));

    assertThat(archived.getBlockedShards())
        .anyMatch(blocked -> blocked.reason().contains(longerReplica.toString()));
    assertThat(ArchivedCluster.readDisk(longerReplica)).containsExactly("a", "b", "c");
  }

  private static final class ArchivedCluster extends SingleShardScenario {
    /** The first client has the same random id as the one whose receipts are in the archive. */
    private final GemlogClient writer = createCaller(cluster.getServerAddresses()).client();

    private final String archive;

    ArchivedCluster(String archive) {
      this.archive = archive;
      super(/* serverCount= */ 3, SERVER_SETTINGS);
    }

    @Override
    public void prepareMachines() {
      cluster.getNodes().forEach(new DiskArchive("/format-1/" + archive + ".zip")::extractDisk);
    }

    void assertSealedUntilLossIsAccepted(int entryCount) {
      List<String> entries = decode(readSurvivingEntries(LOG));
      assertThat(entries).hasSize(entryCount).startsWith("a", "b");
      assertSealed(writer.append("unused", encode("refused")));

      acceptLoss();

      forEachSoleMember(
          () -> {
            assertThat(decode(readSurvivingEntries(LOG))).isEqualTo(entries);
            awaitResult(writer.append("unused", encode("accepted")));
          });
    }
  }
}
