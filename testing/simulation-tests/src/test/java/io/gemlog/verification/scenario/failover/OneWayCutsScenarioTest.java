package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.MessageScript;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Cuts leave the primary with a single peer, and it proposes before the other servers. */
final class OneWayCutsScenarioTest extends ShardScenario {
  private final List<ClusterNode> spares = listSpareServers();
  private final List<Integer> copyCounts = new ArrayList<>();
  private final MessageScript.Selection<Propose> competingProposals =
      messages
          .select(Propose.class)
          .where(propose -> propose.proposer().serverId() != primary.getId())
          .drop();

  OneWayCutsScenarioTest() {
    super(/* serverCount= */ 5, SERVER_SETTINGS);
    cluster.getMonitor().addListener(() -> copyCounts.add(getConfiguration().getCopyCount()));
  }

  @Test
  void backupThatReachesMoreServersTakesOver() {
    cutFromPrimary(List.of(backup2, spares.getFirst(), spares.getLast()));

    assertAllCopiesAreKept();
    assertThat(getMembers().getFirst()).isEqualTo(backup1);
  }

  @Test
  void formerMembersReplaceTheOnlyMember() {
    removeBackups();
    var removals = selectProposals(primary).where(OneWayCutsScenarioTest::leavesTwoCopies);

    cutFromPrimary(List.of(spares.getFirst()));
    waitUntil(removals::wasSent);

    assertAllCopiesAreKept();
    assertThat(getMembers()).doesNotContain(primary);
  }

  @Test
  void formerMembersReplaceTheOnlyMemberAfterCutsWithoutACommit() {
    cutFromPrimary(List.of(backup1));
    waitForMembers(primary, backup2);
    cutFromPrimary(List.of(backup2));
    waitForMembers(primary);
    var removals = selectProposals(primary).where(OneWayCutsScenarioTest::leavesTwoCopies);

    cutFromPrimary(List.of(spares.getFirst()));
    waitUntil(removals::wasSent);

    assertAllCopiesAreKept();
  }

  @Test
  void onlyMemberContinuesOnTwoCopiesIfNobodyReplacesIt() {
    removeBackups();

    cutFromPrimary(List.of(spares.getFirst()));

    assertThat(append("b").copyCount()).isEqualTo(2);
  }

  private void removeBackups() {
    cutFromPrimary(List.of(backup1));
    waitForMembers(primary, backup2);
    cutFromPrimary(List.of(backup2));
    waitForMembers(primary);
    append("with two witnesses");
  }

  private void cutFromPrimary(List<ClusterNode> servers) {
    servers.forEach(server -> network.cutLink(primary.getMachine(), server.getMachine()));
  }

  private void assertAllCopiesAreKept() {
    var append = client.append(LOG, encode("b"));
    runFor(ofSeconds(1));
    competingProposals.stopDropping();
    runFor(ofSeconds(8));

    assertThat(awaitResult(append).copyCount()).isEqualTo(3);
    assertThat(copyCounts).allMatch(copyCount -> copyCount >= 3);
  }

  private static boolean leavesTwoCopies(Propose propose) {
    return propose.proposals().stream().map(Proposal::getCopySet).anyMatch(set -> set.size() == 2);
  }
}
