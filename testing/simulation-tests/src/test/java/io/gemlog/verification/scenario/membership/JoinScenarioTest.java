package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.MessageScript;
import io.gemlog.verification.scenario.ShardScenario;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Published failures in which a delayed or unanswered proposal added a member. */
final class JoinScenarioTest extends ShardScenario {
  JoinScenarioTest() {
    super(/* serverCount= */ 4, SERVER_SETTINGS);
  }

  /** KIP-497, RocketMQ #5663: a primary ignores a joiner whose join has committed unnoticed. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void primaryWaitsForJoinerWhileOutcomeIsUnknown(boolean suspends) {
    if (!suspends) {
      disableSuspensions();
    }
    var join = holdJoinOfBackup2();
    Runnable unfreezeViews = freezeViews();
    join.stopDropping();
    waitForMembers(primary, backup1, backup2);
    PendingAppend append = beginAppendWithout(backup2, "n");
    assertPending(append.future());

    powerOff(primary);
    unfreezeViews.run();
    if (!suspends) {
      failOver(backup2); // Otherwise the leader selects the successor.
    }

    assertEntryNumber(append.future(), 2);
    assertEntries("a", "n");
  }

  /** KIP-903: a delayed join admits a server that has since lost its disk. */
  @Test
  void joinOfEarlierIncarnationIsRejected() {
    var join = holdJoinOfBackup2();
    long version = getConfiguration().version();
    Member joiner = getLatestMember(backup2);
    messages.select(FetchSnapshot.class).drop();
    wipe(backup2);
    restart(backup2);
    waitUntil(() -> !getLatestMember(backup2).equals(joiner));

    join.stopDropping();
    waitUntil(() -> getConfiguration().version() > version);

    assertThat(getMembers()).containsExactly(primary, backup1);
    powerOff(primary);
    assertEntries("a");
  }

  /** KIP-841: a primary with a stale view adds a server that is being taken out of service. */
  @Test
  void joinOfDrainingServerIsRejected() {
    var join = holdJoinOfBackup2();
    Runnable unfreezeViews = freezeViews();
    awaitResult(cluster.getAdmin().drain(backup2.getId()));
    waitUntil(() -> !getConfiguration().targets().contains(backup2.getId()));

    join.stopDropping();
    waitUntil(selectProposals(primary)::wasSent);
    runFor(ofSeconds(1));
    assertThat(getMembers()).containsExactly(primary, backup1);

    unfreezeViews.run();
    waitUntil(() -> getMembers().size() == 3);
    assertThat(getMembers()).doesNotContain(backup2);
    assertThat(append("n").copyCount()).isEqualTo(3);
  }

  /** Lets backup2 leave and catch up, and drops the primary's proposal to add it. */
  private MessageScript.Selection<Propose> holdJoinOfBackup2() {
    removeBackup2();
    var join = selectProposals(primary).drop();
    restart(backup2);
    waitUntil(join::wasSent);
    assertThat(join.getSent().getLast().proposals().getFirst().members())
        .contains(getLatestMember(backup2));
    return join;
  }

  private Member getLatestMember(ClusterNode server) {
    return cluster.getMonitor().getView().getServer(server.getId()).toMember();
  }
}
