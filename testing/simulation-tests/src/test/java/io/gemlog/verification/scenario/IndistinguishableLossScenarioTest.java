package io.gemlog.verification.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Open bugs: entry 2 is acknowledged and then lost, and the running nodes are in a state that a
 * history without that entry also reaches. See journal/K1-undetected-rollback.md.
 */
final class IndistinguishableLossScenarioTest extends ShardScenario {
  private final ClusterNode[] controllers = cluster.getControllers().toArray(ClusterNode[]::new);

  IndistinguishableLossScenarioTest() {
    super(/* serverCount= */ 4, SERVER_SETTINGS.with(ReplicationSettings.HANDOFF_DELAY, "1s"));
  }

  @Nested
  final class LastDiskRolledBack {
    @BeforeEach
    void loseEveryCopy() {
      appendAndRollBack("lost", primary);
      wipe(backup1, backup2);
      restart(primary, backup1, backup2);
    }

    @Test
    @ExpectedToFail(
        value = "a rollback of under a second looks like a power loss",
        withExceptions = AssertionError.class)
    void entryNumberIsNotReused() {
      assertEntryNumberIsNotReused();
    }
  }

  @Nested
  final class LastDiskRolledBackWithoutControllers {
    @BeforeEach
    void loseEveryCopy() {
      powerOff(controllers);
      Snapshot oldDisk = primary.getDisk().takeSnapshot();
      append("lost");
      runFor(ofSeconds(15));
      wipe(primary, backup1, backup2);
      primary.getDisk().restoreSnapshot(oldDisk);
      restart(cluster.getNodes().toArray(ClusterNode[]::new));
    }

    @Test
    @ExpectedToFail(
        value = "stopped controllers record no disk position",
        withExceptions = AssertionError.class)
    void entryNumberIsNotReused() {
      assertEntryNumberIsNotReused();
    }
  }

  @Nested
  final class OnlyInformedServerRolledBackBeforeAForcedRecovery {
    @BeforeEach
    void loseEveryRecordOfTheConfiguration() {
      Snapshot oldDisk = primary.getDisk().takeSnapshot();
      listOtherServers(primary).forEach(server -> powerOff(server));
      waitForMembers(primary);
      append("lost");
      wipe(controllers);
      powerOff(primary);
      primary.getDisk().restoreSnapshot(oldDisk);
      restart(cluster.getNodes().toArray(ClusterNode[]::new));
      awaitResult(cluster.getAdmin().forceRecovery());
    }

    @Test
    @ExpectedToFail(
        value = "the floor and the disk position were only on the controllers' disks",
        withExceptions = AssertionError.class)
    void entryNumberIsNotReused() {
      assertEntryNumberIsNotReused();
    }
  }

  @Nested
  final class TwoDisksRolledBackAndTheThirdLate {
    @BeforeEach
    void hideTheIntactCopy() {
      appendAndRollBack("lost", primary, backup1);
      restart(primary, backup1);
    }

    @Test
    @ExpectedToFail(
        value = "two restarted members wait for the third only for cold-recovery-wait",
        withExceptions = AssertionError.class)
    void entryNumberIsNotReused() {
      assertEntryNumberIsNotReused();
    }
  }

  @Nested
  final class NewMembersLostAfterAMove {
    @BeforeEach
    void loseTheNewMembers() {
      append("lost");
      awaitResult(cluster.getAdmin().decommission(backup2.getId()));
      waitUntil(() -> wasLogged("which is at full strength elsewhere"));
      ClusterNode[] members = getMembers().toArray(ClusterNode[]::new);
      wipe(members);
      restart(members);
      salvageAsAdvised();
    }

    @Test
    @ExpectedToFail(
        value = "a replaced member deletes its replica once the move is complete",
        withExceptions = AssertionError.class)
    void entrySurvivesOnTheReplacedMember() {
      assertThat(decode(readSurvivingEntries(LOG))).isEqualTo(List.of("a", "lost"));
    }
  }

  /** Uses a new client, since one that has seen the lost entry is refused. */
  private void assertEntryNumberIsNotReused() {
    GemlogClient writer = createCaller(cluster.getServerAddresses()).client();
    var append = writer.append(LOG, encode("new")).thenApply(result -> result.lastEntryNumber());
    assertThat(awaitResult(append.exceptionally(_ -> -1L))).isNotEqualTo(2);
  }
}
