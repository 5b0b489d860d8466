package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.verification.cluster.ClusterNode;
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
  void shardStaysBlockedIfAMergedPointExcludesTheLastCopyOfACommit() {
    appendAndRunCrashLoop();

    ClusterNode member = getMembers().getFirst();
    wipe(member);
    restart(member, backup2);

    assertUnavailable();
    salvageAsAdvised();
    assertThat(decode(readSurvivingEntries(LOG))).containsExactly("a");
    assertThat(readUnconfirmedEntries(LOG)).containsExactly("2=b");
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
