package io.gemlog.verification.scenario.disk;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A witness reopens its shard, and its own segment has the only other copy of a corrupt block. */
final class OwnSegmentRepairScenarioTest extends ShardScenario {
  OwnSegmentRepairScenarioTest() {
    super(
        /* serverCount= */ 3,
        SERVER_SETTINGS
            .with(StorageSettings.MEMTABLE_SIZE, "64KiB")
            .with(StorageSettings.SCRUB_INTERVAL, "2s"));
  }

  @Test
  void soleMemberRepairsItsReplicaFromItsSegment() {
    List<String> entries = new ArrayList<>(List.of("a"));
    messages.select(FetchSnapshot.class).drop();
    messages.select(RequestStream.class).drop();
    removeBackup2();
    restart(backup2);
    waitUntil(() -> getConfiguration().findWitness(backup2.getId()) != null);
    runFor(ofSeconds(1));
    while (entries.size() < 100) {
      entries.add(Incompressible.createText(entries.size(), 1_000));
      append(entries.getLast());
    }
    runFor(ofSeconds(2));
    List<String> segmentRuns = listRuns(backup2);
    wipe(primary, backup1);
    restart(primary, backup1);
    waitForMembers(backup2);
    runFor(ofSeconds(3));

    String replicaRun =
        listRuns(backup2).stream()
            .filter(run -> !segmentRuns.contains(run))
            .findFirst()
            .orElseThrow();
    backup2.getDisk().flipBit(replicaRun, /* bitIndex= */ 8 * 40_000);
    messages.stopDropping();
    runFor(ofSeconds(30));

    assertThat(wasLogged("failed its checksum")).isTrue();
    assertThat(getBlockedShards()).isEmpty();
    assertEveryReplicaHolds(entries.toArray(String[]::new));
  }
}
