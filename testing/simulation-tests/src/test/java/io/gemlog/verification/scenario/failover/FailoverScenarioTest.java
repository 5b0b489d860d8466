package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ClientMessage.Refusal;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.RefusalCode;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The order and the distribution of the work that follows the failure of one of three servers. */
final class FailoverScenarioTest extends ClusterScenario {
  private static final int SHARD_COUNT = 60;

  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();
  private final ShardConfiguration shard = cluster.getMonitor().getShardOf("log");
  private final ClusterNode primary = cluster.getServer(shard.getPrimary().serverId());
  private final ClusterNode backup = cluster.getServer(shard.getBackups().getFirst().serverId());
  private final ClusterNode otherBackup =
      cluster.getServer(shard.getBackups().getLast().serverId());

  FailoverScenarioTest() {
    super(/* serverCount= */ 3, SHARD_COUNT, SERVER_SETTINGS, Settings.DEFAULTS);
    awaitResult(client.append("log", encode("first")));
  }

  @Test
  void survivorsShareThePrimariesAlthoughOneIsSlower() {
    for (ClusterNode controller : cluster.getControllers()) {
      network.setExtraDelay(backup.getMachine(), controller.getMachine(), ofMillis(15));
    }
    primary.getMachine().getProcess().pause();
    runFor(ofMillis(600));
    assertThat(
            cluster.getMonitor().getShards().stream()
                .collect(groupingBy(each -> each.getPrimary().serverId(), counting())))
        .containsOnlyKeys(backup.getId(), otherBackup.getId())
        .allSatisfy((_, count) -> assertThat(count).isBetween(25L, 35L));
  }

  @Test
  void backupTakesOverIfThePreferredSuccessorDoesNot() {
    selectProposals(backup).drop();
    List<Integer> orphanedShards =
        cluster.getMonitor().getShards().stream()
            .filter(each -> each.getPrimary().serverId() == primary.getId())
            .map(ShardConfiguration::shard)
            .toList();
    primary.getMachine().getProcess().pause();
    runFor(ofMillis(600));
    assertThat(orphanedShards)
        .extracting(
            number -> cluster.getMonitor().getView().getShard(number).getPrimary().serverId())
        .containsOnly(otherBackup.getId());
  }

  @Test
  void newPrimaryHoldsWritesUntilItServes() {
    backup.getDisk().setLatency(Delay.ofMicros(20_000, 21_000));
    otherBackup.getDisk().setLatency(Delay.ofMicros(20_000, 21_000));
    var refusals = messages.select(Refusal.class);
    primary.getMachine().getProcess().pause();
    assertAppliedInOrder(appendEntries(500));
    assertThat(refusals.getSent()).isEmpty();
  }

  @Test
  void newPrimaryThatCannotCommitRefusesHeldWrites() {
    var acknowledgments = messages.select(Acknowledge.class).drop();
    var refusals = messages.select(Refusal.class);
    primary.getMachine().getProcess().pause();
    var appends = appendEntries(3);
    runFor(ofMillis(1_200));
    assertThat(refusals.getSent()).extracting(Refusal::code).containsOnly(RefusalCode.NOT_PRIMARY);
    acknowledgments.stopDropping();
    assertAppliedInOrder(appends);
  }

  @Test
  void backlogOfARemovedBackupCommitsAtOnceAndInOrder() {
    backup.getMachine().getProcess().pause();
    var appends = appendEntries(1_000);
    awaitResult(appends.getFirst());
    runFor(ofMillis(5));
    assertThat(appends).allMatch(CompletableFuture::isDone);
    assertAppliedInOrder(appends);
    assertThat(awaitResult(client.append("log", encode("last"))).lastEntryNumber())
        .isEqualTo(1_002);
  }

  /** One unclean restart cannot prove that its disk is complete, and a learner is no witness. */
  @Test
  void shardOfTwoMembersWaitsForBothAfterAPowerLoss() {
    powerOff(otherBackup);
    awaitResult(client.append("log", encode("two copies")));
    powerOff(primary, backup);
    restart(backup, otherBackup);
    var append = client.append("log", encode("waits"));
    runFor(ofSeconds(12));
    assertThat(append).isNotDone();
    restart(primary);
    runFor(ofSeconds(3));
    assertThat(append.getNow(null)).extracting(Acknowledgment::lastEntryNumber).isEqualTo(3L);
  }

  private List<CompletableFuture<Acknowledgment>> appendEntries(int count) {
    List<CompletableFuture<Acknowledgment>> appends = new ArrayList<>();
    while (appends.size() < count) {
      appends.add(client.append("log", encode("data")));
    }
    return appends;
  }

  private void assertAppliedInOrder(List<CompletableFuture<Acknowledgment>> appends) {
    long expectedEntryNumber = 2;
    for (CompletableFuture<Acknowledgment> append : appends) {
      assertThat(awaitResult(append).lastEntryNumber()).isEqualTo(expectedEntryNumber++);
    }
  }
}
