package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;

import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Power losses and a longer replica, after a salvage has chosen a replica by a stale status. */
final class StaleSalvageRestartScenarioTest extends ShardScenario {
  /** Backup1 stays down with "a" to "d" committed. The salvage is about to choose the primary. */
  @BeforeEach
  void delaySalvage() {
    append("b");
    removeBackup2();
    append("c");
    append("d");
    append("makes the commit point durable");
    powerOff(backup1);
    waitForMembers(primary);
    var fetches = messages.select(FetchChanges.class).drop();
    wipe(primary);
    restart(primary, backup2);
    salvageAsAdvised();
    var _ = beginStaleSalvage(fetches, backup2);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 2_000})
  void powerLossAfterEachSalvageKeepsTheSealedEntries(int delayMillis) {
    wipe(backup1);
    waitForMembers(primary);
    restartPrimaryAfter(delayMillis);
    assertEntries("a", "b");

    salvageAsAdvised();
    restartPrimaryAfter(delayMillis);

    assertEveryReplicaHolds("a", "b");
  }

  @Test
  void longerReplicaExtendsTheShardAfterTheFurtherSalvage() {
    waitForMembers(primary);
    restart(backup1);
    salvageAsAdvised();
    runFor(ofSeconds(5));
    salvageAsAdvised();

    assertEveryReplicaHolds("a", "b", "c", "d");
  }

  private void restartPrimaryAfter(int delayMillis) {
    runFor(ofMillis(delayMillis));
    powerOff(primary);
    restart(primary);
  }
}
