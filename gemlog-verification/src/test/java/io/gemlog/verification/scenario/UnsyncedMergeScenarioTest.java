package io.gemlog.verification.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.replication.ReplicationSettings;
import org.junit.jupiter.api.Test;

/** A second salvage from a replica that has merged the first seal, but has not synced the merge. */
final class UnsyncedMergeScenarioTest extends ShardScenario {
  UnsyncedMergeScenarioTest() {
    super(
        /* serverCount= */ 3, SERVER_SETTINGS.with(ReplicationSettings.TRANSFER_PAGE_SIZE, "1KiB"));
  }

  @Test
  void powerLossAfterTheSalvageLowersNoEntryNumber() {
    sealFromPartialTransfer();
    long sealedLastEntryNumber = awaitResult(client.getLastEntryNumber(LOG));
    waitForMembers(backup2, primary);

    var fetches = messages.select(FetchChanges.class).from(backup1);
    var lastPages =
        messages
            .select(ChangesResult.class)
            .to(backup1)
            .where(result -> result.page() != null && result.page().last());
    restart(backup1);
    waitUntil(fetches::wasSent);
    backup1.getDisk().stall(ofSeconds(2));
    waitUntil(lastPages::wasSent);

    awaitResult(cluster.getAdmin().salvage(0));
    powerOff(backup1);
    restart(backup1);
    salvageUntilUnblocked();

    assertThat(awaitResult(client.getLastEntryNumber(LOG))).isEqualTo(sealedLastEntryNumber);
  }

  @Test
  void salvageThatTimesOutNamesTheServerWithTheStalledDisk() {
    sealFromPartialTransfer();
    waitForMembers(backup2, primary);
    var fetches = messages.select(FetchChanges.class).from(backup1);
    restart(backup1);
    waitUntil(fetches::wasSent);
    backup1.getDisk().stall(ofSeconds(60));
    runFor(ofSeconds(5));

    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().salvage(0)))
        .hasMessageContaining(backup1.getAddress() + ": the replica is not synced yet");
  }

  /** Seals from backup2, which has later entries than backup1 but a lower commit point. */
  private void sealFromPartialTransfer() {
    removeBackup2();
    append("b");
    append("c");
    append("makes the commit point durable");
    powerOff(backup1);
    waitForMembers(primary);
    for (int index = 0; index < 30; index++) {
      append(index + ".".repeat(1_000));
    }
    var pages = messages.select(ChangesResult.class).to(backup2);
    restart(backup2);
    waitUntil(() -> pages.getSent().size() >= 5);
    pages.drop();
    runFor(ofSeconds(1));
    wipe(primary);
    pages.stopDropping();
    restart(primary);
    salvageAsAdvised();
  }
}
