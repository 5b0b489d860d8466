package io.gemlog.verification.scenario.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.ControlMessage.Register;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.fault.LossBudget;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a disk proves after a crash of its server, and after a reboot of its machine. */
final class RebootScenarioTest extends DiskExchangeScenario {
  private final ClusterNode[] nodes = cluster.getNodes().toArray(ClusterNode[]::new);
  private final ClusterNode[] controllers = cluster.getControllers().toArray(ClusterNode[]::new);

  @Test
  void oneServerSufficesAfterEveryProcessHasCrashed() {
    append("b");
    crash(nodes);
    restart(controllers);
    restart(backup1);

    assertEntries("a", "b");
  }

  @Test
  void oneServerSufficesAfterFurtherCrashesBeforeTheRecovery() {
    var proposals = messages.select(Propose.class).drop();
    crash(primary, backup1, backup2);
    for (int crashCount = 0; crashCount < 3; crashCount++) {
      startNodes(List.of(backup1));
      crash(backup1);
    }
    proposals.stopDropping();
    restart(backup1);

    assertEntries("a");
  }

  @Test
  void crashAfterARebootProvesNothing() {
    appendAndRollBack("b", primary);
    startNodes(List.of(primary));
    crash(primary);
    startNodes(List.of(primary));

    assertUnavailable();
    assertEveryReplicaHolds("a", "b");
  }

  @Test
  void powerCutNeedsNoOperatorIfEveryMemberReturns() {
    append("b");
    powerOff(nodes);
    restart(nodes);

    assertEntries("a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memberThatStaysDownAfterAPowerCutMustBeDeclaredLost(boolean includesControllers) {
    append("b");
    powerOff(includesControllers ? nodes : new ClusterNode[] {primary, backup1, backup2});
    restart(controllers);
    restart(primary, backup1);
    runFor(ofMinutes(2));
    assertUnavailable();
    assertThat(waitForBlockedShard().command()).isEqualTo("gemlog admin declare-lost " + backup2);

    declareLost(backup2);
    if (includesControllers) {
      reopenBlockedShards();
    }
    assertEntries("a", "b");
  }

  @Test
  void twoOldDisksWaitForTheIntactThird() {
    appendAndRollBack("b", primary, backup1);
    startNodes(List.of(primary, backup1));
    assertUnavailable();

    assertEveryReplicaHolds("a", "b");
  }

  @Test
  void rollbackOfTheLastDiskWithoutARebootNeedsASalvage() {
    var reports = messages.select(Report.class).drop();
    Snapshot oldDisk = primary.getDisk().takeSnapshot();
    append("lost");
    crash(primary);
    wipe(backup1, backup2);
    primary.getDisk().restoreSnapshot(oldDisk);
    reports.stopDropping();
    startNodes(cluster.getServers());

    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().reopen(0)))
        .hasMessageContaining("not waiting for a confirmation");
    salvageAsAdvised();
    assertSealed(createCaller(cluster.getServerAddresses()).client().append(LOG, encode("new")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rollbackFaultStaysDetectableAcrossAReboot(boolean startsBeforeTheReboot) {
    messages.select(Report.class).drop();
    messages.select(Register.class).drop();
    Snapshot oldDisk = primary.getDisk().takeSnapshot();
    append("lost");
    crash(primary);
    wipe(backup1, backup2);
    primary.getDisk().restoreSnapshot(oldDisk);
    primary.markRolledBackWithoutReboot();
    if (startsBeforeTheReboot) {
      startNodes(List.of(primary));
    }
    powerOff(primary);
    messages.stopDropping();
    startNodes(cluster.getServers());

    salvageAsAdvised();
    assertThat(readDisk(primary)).isEqualTo(startsBeforeTheReboot ? List.of("a") : List.of());
  }

  @Test
  void lastDiskNeedsNoOperatorAfterACrash() {
    append("b");
    crash(primary);
    wipe(backup1, backup2);
    restart(primary, backup1, backup2);

    assertEntries("a", "b");
  }

  @Test
  void lastDiskReopensOnceTheOperatorConfirmsItAfterAReboot() {
    append("b");
    powerOff(primary);
    wipe(backup1, backup2);
    startNodes(cluster.getServers());
    assertUnavailable();

    reopenAsAdvised();
    assertEveryReplicaHolds("a", "b");
  }

  @Test
  void lossOfTheOnlySalvagedReplicaStrandsTheShard() {
    LossBudget budget =
        new LossBudget(cluster.getMonitor(), controllers.length, /* strandingPermitted= */ true);
    storeUncommitted(List.of("b"), backup1, backup2);
    Snapshot oldDisk = primary.getDisk().takeSnapshot();
    beginAppend(caller, "c");
    runFor(ofMillis(50));
    caller.machine().crash();
    crash(primary);
    primary.getDisk().restoreSnapshot(oldDisk);
    powerOff(backup1);
    wipe(backup2);
    messages.stopDropping();
    startNodes(cluster.getServers());
    assertThat(waitForBlockedShard().command()).isEqualTo("gemlog admin reopen 0");
    messages.select(FetchSnapshot.class).drop();
    awaitResult(cluster.getAdmin().salvage(0));
    assertThat(getMembers()).containsExactly(primary);
    assertThat(budget.isStranded(0)).isFalse();

    wipe(primary);
    declareLost(primary);
    messages.stopDropping();
    startNodes(cluster.getServers());

    assertThat(budget.isStranded(0)).isTrue();
    salvageAsAdvised();
    client = createCaller(cluster.getServerAddresses()).client();
    assertEveryReplicaIsSealedWith("a");
  }

  @Test
  void returningDiskEndsTheWaitForAConfirmation() {
    appendAndRollBack("b", primary);
    Snapshot intactDisk = backup1.getDisk().takeSnapshot();
    wipe(backup1, backup2);
    startNodes(cluster.getServers());
    assertThat(waitForBlockedShard().command()).isEqualTo("gemlog admin reopen 0");

    restartOnDisks(List.of(backup1), List.of(intactDisk));
    assertEntries("a", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldLastDiskReusesNoEntryNumber(boolean duringOutageOfControllers) {
    if (duringOutageOfControllers) {
      powerOff(controllers);
      Snapshot oldDisk = primary.getDisk().takeSnapshot();
      append("lost");
      runFor(ofSeconds(15));
      powerOff(primary);
      primary.getDisk().restoreSnapshot(oldDisk);
    } else {
      appendAndRollBack("lost", primary);
    }
    wipe(backup1, backup2);
    startNodes(cluster.getNodes());
    assertUnavailable();
    assertThat(waitForBlockedShard().command()).isEqualTo("gemlog admin reopen 0");

    awaitResult(cluster.getAdmin().salvage(0));
    assertSealed(createCaller(cluster.getServerAddresses()).client().append(LOG, encode("new")));
  }
}
