package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.PeerObservation;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/** The primary replaces both backups by witnesses that none of its messages reaches. */
final class UnreachedWitnessesScenarioTest extends ShardScenario {
  private static final long SECOND_REMOVAL_VERSION = 3;

  UnreachedWitnessesScenarioTest() {
    super(/* serverCount= */ 6, SERVER_SETTINGS);
  }

  @Test
  void shardKeepsThreeCopies() {
    replaceBackupsByUnreachedWitnesses();

    var append = client.append(LOG, encode("b"));
    runFor(ofSeconds(10));

    assertThat(awaitResult(append).copyCount()).isEqualTo(3);
  }

  @Test
  void shardRecoversWithoutThePrimary() {
    replaceBackupsByUnreachedWitnesses();

    powerOff(primary);

    assertThat(append("b").copyCount()).isEqualTo(3);
    assertEntries("a", "b");
  }

  @Test
  void shardWaitsIfNoMemberOfTheFirstCopySetResponds() {
    replaceBackupsByUnreachedWitnesses();

    powerOff(primary, backup1, backup2);
    assertUnavailable();

    restart(primary);
    recoverCluster();
    assertThat(decode(awaitResult(client.read(LOG, 1, 1)).entries())).containsExactly("a");
  }

  private void replaceBackupsByUnreachedWitnesses() {
    messages
        .select(Propose.class)
        .where(propose -> propose.proposer().serverId() != primary.getId())
        .drop();
    // The leader would suspend a primary that two servers report as silent.
    messages.select(PeerObservation.class).drop();
    cluster.getMonitor().addListener(this::cutFromFirstWitnesses);
    cutFromPrimary(backup1);
    cutFromPrimary(backup2);
    waitForMembers(primary);
    messages.stopDropping();
  }

  private void cutFromFirstWitnesses() {
    if (getConfiguration().version() <= SECOND_REMOVAL_VERSION) {
      getConfiguration()
          .witnesses()
          .forEach(witness -> cutFromPrimary(cluster.getServer(witness.member().serverId())));
    }
  }

  private void cutFromPrimary(ClusterNode server) {
    network.cutLink(primary.getMachine(), server.getMachine());
  }
}
