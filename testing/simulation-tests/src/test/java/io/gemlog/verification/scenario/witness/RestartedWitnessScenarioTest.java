package io.gemlog.verification.scenario.witness;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.AppointmentStored;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/** Every copy crashes before the first commit with a new witness, and the members stay down. */
final class RestartedWitnessScenarioTest extends ShardScenario {
  private final ClusterNode witness = listSpareServers().getFirst();

  RestartedWitnessScenarioTest() {
    super(/* serverCount= */ 4, SERVER_SETTINGS);
  }

  @Test
  void witnessThatWasToldOfItsStoredAppointmentReopensTheShard() {
    crashCopiesBeforeCommit(() -> powerOff(backup2));

    assertEntries("a");
    assertThat(append("b").lastEntryNumber()).isEqualTo(2);
  }

  @Test
  void witnessThatWasNotToldWaitsForAMember() {
    messages.select(AppointmentStored.class).drop();
    crashCopiesBeforeCommit(() -> powerOff(backup2));

    runFor(ofSeconds(30));
    assertThat(getConfiguration().fence()).isNotNull();
    restart(backup1);
    assertEntries("a");
  }

  @Test
  void witnessThatWasNotToldReopensTheShardWithACompleteDiskOfTheEarlierCopySet() {
    messages.select(AppointmentStored.class).drop();
    crashCopiesBeforeCommit(() -> crash(backup2));

    assertEntries("a");
    assertThat(append("b").lastEntryNumber()).isEqualTo(2);
  }

  private void crashCopiesBeforeCommit(Runnable stopBackup2) {
    var acknowledgments = messages.select(Acknowledge.class).from(backup1).drop();
    stopBackup2.run();
    waitForMembers(primary, backup1);
    runFor(ofMillis(50));
    assertThat(getConfiguration().findWitness(witness.getId())).isNotNull();
    crash(primary, backup1, witness);
    acknowledgments.stopDropping();
    restart(backup2, witness);
  }
}
