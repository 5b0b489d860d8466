package io.gemlog.verification.scenario.rollback;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.replication.ReplicationSettings;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/**
 * The limits that have no fix: entry 2 is acknowledged and then lost, and the nodes are in a state
 * that a history without that entry also reaches. See journal/K1-undetected-rollback.md.
 */
final class IndistinguishableLossScenarioTest extends ShardScenario {
  private final ClusterNode[] controllers = cluster.getControllers().toArray(ClusterNode[]::new);

  IndistinguishableLossScenarioTest() {
    super(/* serverCount= */ 4, SERVER_SETTINGS.with(ReplicationSettings.HANDOFF_DELAY, "1s"));
  }

  @Test
  void runningClientNoticesARollbackOfTheOnlyInformedServerBeforeAForcedRecovery() {
    Snapshot oldDisk = primary.getDisk().takeSnapshot();
    listOtherServers(primary).forEach(server -> powerOff(server));
    waitForMembers(primary);
    append("lost");
    wipe(controllers);
    powerOff(primary);
    primary.getDisk().restoreSnapshot(oldDisk);
    restart(cluster.getNodes().toArray(ClusterNode[]::new));
    awaitResult(cluster.getAdmin().forceRecovery());

    replaceRefusedClient();
    assertEntries("a");
  }

  @Test
  void lossOfTheNewMembersAfterAMoveIsReportedAndReusesNoNumber() {
    append("lost");
    awaitResult(cluster.getAdmin().decommission(backup2.getId()));
    waitUntil(() -> wasLogged("which is at full strength elsewhere"));
    ClusterNode[] members = getMembers().toArray(ClusterNode[]::new);
    wipe(members);
    restart(members);
    salvageAsAdvised();

    client = createCaller(cluster.getServerAddresses()).client();
    assertSealed(client.append(LOG, encode("new")));
    awaitResult(cluster.getAdmin().acceptLoss(0));
    assertThat(append("new").lastEntryNumber()).isGreaterThan(2);
  }
}
