package io.gemlog.verification.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The scrub of a witness finds a corrupt block, while the members are intact. */
final class CorruptWitnessScenarioTest extends ShardScenario {
  CorruptWitnessScenarioTest() {
    super(
        /* serverCount= */ 5,
        SERVER_SETTINGS
            .with(StorageSettings.SCRUB_INTERVAL, "2s")
            .with(StorageSettings.MEMTABLE_SIZE, "64KiB"));
    messages.select(FetchSnapshot.class).drop();
  }

  @Test
  @ExpectedToFail(
      value = "nothing repairs a segment, or replaces its witness",
      withExceptions = AssertionError.class)
  void witnessWithACorruptBlockIsRepairedOrReplaced() {
    removeBackup2();
    for (int index = 0; index < 100; index++) {
      append(Incompressible.createText(index, 1_000));
    }
    runFor(ofSeconds(1));
    var initial = getConfiguration().witnesses().getFirst();
    ClusterNode witness = cluster.getServer(initial.member().serverId());
    witness.getDisk().flipBit(listRuns(witness).getFirst(), 4_000);
    runFor(ofSeconds(30));
    if (!wasLogged("will be repaired")) {
      throw new IllegalStateException("the scrub has found no damage");
    }

    assertThat(wasLogged("Repairing") || !getConfiguration().witnesses().contains(initial))
        .isTrue();
  }
}
