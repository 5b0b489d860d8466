package io.gemlog.verification.scenario.salvage;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The member that has salvaged the shard loses its disk before another server has copied it. */
final class LostSealScenarioTest extends ShardScenario {
  LostSealScenarioTest() {
    super(/* serverCount= */ 3, Settings.DEFAULTS);
  }

  @BeforeEach
  void salvageAndWipeTheSalvagingMember() {
    removeBackup2();
    append("b");
    runFor(ofSeconds(1));
    powerOff(backup1);
    append("lost");
    wipe(primary);
    restart(primary, backup1, backup2);
    var fetches = messages.select(FetchChanges.class).drop();
    salvageAsAdvised();
    assertThat(decode(readSurvivingEntries(LOG))).containsExactly("a", "b");
    assertThat(getMembers()).containsExactly(backup1);

    wipe(backup1);
    restart(backup1);
    fetches.stopDropping();
    runFor(ofSeconds(30));
  }

  @Test
  void onlyAnOperatorGivesUpTheEntryThatSurvivedTheFirstSalvage() {
    assertThat(readDisk(backup2)).containsExactly("a");
    assertUnavailable();

    salvageAsAdvised();

    assertThat(decode(readSurvivingEntries(LOG))).containsExactly("a");
    acceptLoss();
    awaitResult(client.delete(LOG));
    assertThat(append("c").lastEntryNumber()).isGreaterThan(3);
  }
}
