package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.PeerMessage.Inventory;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A shard continues in a configuration that only lost servers and controllers have stored. The
 * survivors are in the same state as if it had not. See journal/superseded-configuration.md.
 */
final class LostConfigurationScenarioTest extends ShardScenario {
  private final ClusterNode[] controllers = cluster.getControllers().toArray(ClusterNode[]::new);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crashedBackupWaitsForASalvageWhichReusesNoNumber(boolean oneControllerSurvives) {
    powerOff(controllers[2]);
    crash(backup2);
    waitForMembers(primary, backup1);
    append("lost");
    wipe(controllers[0], controllers[1], primary, backup1);
    if (!oneControllerSurvives) {
      wipe(controllers[2]);
    }
    restart(cluster.getNodes().toArray(ClusterNode[]::new));

    forceRecoveryWithout(primary, backup1);

    assertWaitsForOperator();
    assertSalvageReusesNoNumber();
  }

  @Test
  void twoRebootedBackupsWaitForASalvageWhichReusesNoNumber() {
    appendAloneAndLoseControllers("lost");

    forceRecoveryWithout(primary);

    assertWaitsForOperator();
    assertSalvageReusesNoNumber();
  }

  @Test
  void shardStillWaitsAfterASecondForcedRecovery() {
    appendAloneAndLoseControllers("lost");
    forceRecoveryWithout(primary);
    wipe(primary);
    restart(primary);
    runFor(ofSeconds(10));
    wipe(controllers);
    restart(controllers);

    forceRecoveryWithout();

    assertWaitsForOperator();
  }

  @Test
  void diskThatReturnsBeforeTheConfirmationSuppliesItsEntries() {
    appendAloneAndLoseControllers("b");
    forceRecoveryWithout(primary);
    assertWaitsForOperator();

    restart(primary);
    runFor(ofSeconds(5));
    reopenAsAdvised();

    assertEveryReplicaHolds("a", "b");
  }

  @Test
  void serverThatTheAdoptedViewListsAsLostNeedsNoConfirmation() {
    removeBackup2();
    declareLost(backup2);
    append("b");
    wipe(controllers);
    restart(controllers);

    forceRecoveryWithout(backup2);

    assertEntries("a", "b");
  }

  @Test
  void repeatedSalvageSucceedsAndChangesNothing() {
    appendAloneAndLoseControllers("lost");
    forceRecoveryWithout(primary);
    assertWaitsForOperator();
    var inventories = messages.select(Inventory.class).drop();
    var first = cluster.getAdmin().salvage(0);
    runFor(ofSeconds(1));

    var duringSalvage = cluster.getAdmin().salvage(0);
    runFor(ofSeconds(1));
    inventories.stopDropping();

    assertThat(awaitResult(duringSalvage)).isEqualTo(awaitResult(first));
    runFor(ofSeconds(10));
    assertThat(awaitResult(cluster.getAdmin().salvage(0))).contains("already salvaged");
    assertThat(getConfiguration().recoveries().getSalvages()).hasSize(1);
  }

  private void appendAloneAndLoseControllers(String data) {
    powerOff(backup1, backup2);
    waitForMembers(primary);
    append(data);
    runFor(ofSeconds(1));
    powerOff(primary);
    wipe(controllers);
    restart(controllers);
    restart(backup1, backup2);
  }

  private void forceRecoveryWithout(ClusterNode... lost) {
    awaitResult(cluster.getAdmin().forceRecovery(Stream.of(lost).map(ClusterNode::getId).toList()));
  }

  private void assertWaitsForOperator() {
    runFor(ofSeconds(10));
    assertUnavailable();
    assertThat(getBlockedShards())
        .singleElement()
        .asString()
        .contains("may have continued the shard", "gemlog admin reopen 0", "salvage");
  }

  private void assertSalvageReusesNoNumber() {
    awaitResult(cluster.getAdmin().salvage(0));
    client = createCaller(cluster.getServerAddresses()).client();
    assertThat(decode(readSurvivingEntries(LOG))).isEqualTo(List.of("a"));
    assertSealed(client.append(LOG, encode("refused")));
    acceptLoss();
    awaitResult(client.delete(LOG));
    assertThat(append("new").lastEntryNumber()).isGreaterThan(2);
  }
}
