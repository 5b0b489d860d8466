package io.gemlog.verification.scenario.salvage;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The only surviving disk has a delete without its commit, and a corrupt block of the deleted log.
 */
final class CorruptRemovalScenarioTest extends ShardScenario {
  private static final int ENTRY_COUNT = 40;

  CorruptRemovalScenarioTest() {
    super(/* serverCount= */ 3, SERVER_SETTINGS.with(StorageSettings.BLOCK_SIZE, "1KiB"));
  }

  @Test
  void salvageMovesTheIntactEntriesOutOfTheDeletedLog() {
    for (int number = 2; number <= ENTRY_COUNT; number++) {
      append(Incompressible.createText(number, 600));
    }
    awaitResult(cluster.getAdmin().eraseRemovedData(List.of(backup2.getId()), ofSeconds(30)));
    awaitResult(client.delete(LOG));
    powerOff(backup2);
    awaitResult(client.append("other", encode("lost")));
    runFor(ofSeconds(2));
    String run = listRuns(backup2).getFirst();
    backup2.getDisk().flipBit(run, backup2.getDisk().getFileSize(run) / 4 * Byte.SIZE);
    backup2.markCorrupted();

    cluster.getControllers().forEach(this::powerOff);
    wipe(primary, backup1, cluster.getControllers().get(0), cluster.getControllers().get(1));
    restart(cluster.getNodes().toArray(ClusterNode[]::new));
    runFor(ofSeconds(5));
    awaitResult(cluster.getAdmin().forceRecovery(List.of(primary.getId(), backup1.getId())));
    runFor(ofSeconds(10));
    salvageAsAdvised();
    recoverAsAdvised();

    assertThat(readSurvivingEntries(LOG)).isEmpty();
    assertThat(readUnconfirmedEntries(LOG))
        .hasSizeBetween(ENTRY_COUNT - 2, ENTRY_COUNT - 1)
        .contains("1=a", ENTRY_COUNT + "=" + Incompressible.createText(ENTRY_COUNT, 600));
  }
}
