package io.gemlog.verification.scenario.recovery;

import static java.time.Duration.ofDays;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A recovery during which a server with an old view drops its complete replica. */
final class StaleReopeningScenarioTest extends ShardScenario {
  StaleReopeningScenarioTest() {
    super(/* serverCount= */ 4, SERVER_SETTINGS);
  }

  @Test
  void serverThatDroppedItsReplicaUnderAnOldViewReusesNoEntryNumber() {
    append("b");
    awaitResult(cluster.getAdmin().drain(backup2.getId()));
    waitUntil(() -> !getMembers().contains(backup2));
    // The last view that backup2 receives shows the shard at full strength without it.
    long index = cluster.getMonitor().getView().getIndex();
    messages
        .select(ViewUpdate.class)
        .to(backup2)
        .where(update -> update.delta().index() > index)
        .drop();
    List<ClusterNode> backups = getMembers().subList(1, 3);
    for (ClusterNode backup : backups) {
      backup.setDowntime(ofDays(1));
      backup.getMachine().crash();
    }
    waitForMembers(primary);
    replaceDiskOfSoleMember();
    waitUntil(() -> wasLogged("which is at full strength elsewhere"));
    messages.stopDropping();
    resetControllerConnections(backup2);
    runFor(ofSeconds(5));
    restart(backups.toArray(ClusterNode[]::new));
    runFor(ofSeconds(5));

    assertThat(append("c").lastEntryNumber()).isEqualTo(3);
    awaitResult(cluster.getAdmin().undrain(backup2.getId()));
    assertEveryReplicaHolds("a", "b", "c");
  }

  private void replaceDiskOfSoleMember() {
    Member member = getConfiguration().getPrimary();
    wipe(primary);
    restart(primary);
    waitUntil(
        () -> {
          ServerInfo server = cluster.getMonitor().getView().getServer(member.serverId());
          return server.ready() && !server.hasDiskOf(member);
        });
  }
}
