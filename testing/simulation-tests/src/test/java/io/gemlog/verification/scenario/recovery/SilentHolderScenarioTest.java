package io.gemlog.verification.scenario.recovery;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/** The highest replica of a fenced shard sends its inventory, but exchanges no heartbeats. */
final class SilentHolderScenarioTest extends ShardScenario {
  SilentHolderScenarioTest() {
    super(/* serverCount= */ 5, SERVER_SETTINGS);
  }

  @Test
  void lowerReplicaReopensTheShardFromTheSegments() {
    messages.select(FetchSnapshot.class).drop();
    removeBackup2();
    append("b");
    dropHeartbeatsOfBackup1();
    waitForMembers(primary);
    append("c");
    runFor(ofSeconds(3));

    powerOff(primary);
    restart(backup2);

    assertEntries("a", "b", "c");
  }

  @Test
  void lowerReplicaWaitsIfNoSegmentContinuesIt() {
    listSpareServers().forEach(this::powerOff);
    removeBackup2();
    append("b");
    powerOff(primary, backup1);
    dropHeartbeatsOfBackup1();
    selectProposals(backup1).drop();
    wipe(primary);

    restart(cluster.getServers().toArray(ClusterNode[]::new));
    runFor(ofSeconds(20));

    assertThat(getConfiguration().hasFenceState(Fence.State.RECOVERING)).isTrue();
    recoverFromLastDisk();
    assertEveryReplicaHolds("a", "b");
  }

  private void dropHeartbeatsOfBackup1() {
    messages.select(Heartbeat.class).from(backup1).drop();
    messages.select(Heartbeat.class).to(backup1).drop();
  }
}
