package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.message.ControlMessage.FetchRecoveries;
import io.gemlog.protocol.message.ControlMessage.ShardAlerts;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;

/** Two servers recover a shard again and again while the third is off. */
final class CrashLoopScenarioTest extends ShardScenario {
  @Test
  void shardResumesAfterMoreRecoveriesWithoutACommitThanTheHistoryKeeps() {
    appendAndRunCrashLoop();
    crashAndRecover();

    assertThat(getConfiguration().recoveries().points()).hasSize(RecoveryHistory.getMaxLength(1));
    assertThat(append("c").lastEntryNumber()).isEqualTo(3);
    recoverCluster();
    assertEveryReplicaHolds("a", "b", "c");
  }

  @Test
  void segmentThatMissedMoreRecoveriesThanTheViewListsReopensTheShard() {
    appendAndRunCrashLoop();

    ClusterNode member = getMembers().getFirst();
    wipe(member);
    restart(member, backup2);

    recoverCluster();
    assertEveryReplicaHolds("a", "b");
  }

  @Test
  void shardWaitsWhileTheWholeHistoryIsUnavailable() {
    appendAndRunCrashLoop();
    var fetches = messages.select(FetchRecoveries.class).drop();

    ClusterNode member = getMembers().getFirst();
    wipe(member);
    crash(member.equals(primary) ? backup1 : primary);
    restart(primary, backup1, backup2);

    assertUnavailable();
    assertThat(getBlockedShards()).noneMatch(blocked -> blocked.advisesSalvageOf(0));
    fetches.stopDropping();
    recoverCluster();
    assertEntries("a", "b");
  }

  @Test
  void replicaThatMissedMoreRecoveriesThanTheViewListsRejoinsWithoutAReport() {
    limitColdRecoveryWait();
    removeBackup2();
    crashAndRecover();
    recoverCluster();
    append("b");
    runFor(ofSeconds(1));
    powerOff(backup2);
    for (int count = 0; count < RecoveryHistory.getMaxLength(1) + 2; count++) {
      crashAndRecover();
      awaitResult(client.append("other", encode("x")));
    }
    var alerts = messages.select(ShardAlerts.class).where(sent -> !sent.shards().isEmpty());

    recoverCluster();

    assertThat(alerts.getSent()).isEmpty();
    assertThat(wasLogged("Dropping shard")).isFalse();
    assertEveryReplicaHolds("a", "b");
  }

  /** Commits "b" after one recovery, and nothing after the further ones. */
  private void appendAndRunCrashLoop() {
    limitColdRecoveryWait();
    powerOff(backup2);
    crashAndRecover();
    append("b");
    runFor(ofMillis(100));

    var dropped = messages.select(Acknowledge.class).drop();
    for (int count = 0; count < RecoveryHistory.getMaxLength(1) + 2; count++) {
      crashAndRecover();
    }
    dropped.stopDropping();
    client = createCaller(cluster.getServerAddresses()).client();
  }

  private void crashAndRecover() {
    RecoveryPoint previous = getConfiguration().recoveries().getLatestPoint();
    powerOff(primary, backup1);
    restart(primary, backup1);
    waitUntil(() -> !getConfiguration().recoveries().getLatestPoint().equals(previous));
    runFor(ofMillis(100));
  }
}
