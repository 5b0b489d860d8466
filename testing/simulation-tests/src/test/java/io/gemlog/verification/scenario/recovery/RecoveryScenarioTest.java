package io.gemlog.verification.scenario.recovery;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.protocol.message.PeerMessage.Inventory;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Bugs in floors, salvage and repair that the model and the simulation found. */
final class RecoveryScenarioTest extends ShardScenario {
  private final List<String> entries = new ArrayList<>(List.of("a"));
  private final ClusterNode spare = listSpareServers().getFirst();

  RecoveryScenarioTest() {
    super(
        /* serverCount= */ 4,
        SERVER_SETTINGS
            .with(StorageSettings.MEMTABLE_SIZE, "32KiB")
            .with(StorageSettings.SCRUB_INTERVAL, "2s")
            .with(StorageSettings.RECLAIM_INTERVAL, "1s")
            .with(ReplicationSettings.TRANSFER_PAGE_SIZE, "1KiB"));
  }

  @Test
  void undecidedSoleProposalCapsAcknowledgmentsByPosition() {
    powerOff(spare);
    runFor(ofSeconds(3));
    storeUncommitted(List.of("divergent"), backup2);
    var records = messages.select(Replicate.class).from(backup2).drop();
    failOver(backup2);
    waitUntil(records::wasSent);
    long divergentSequence = records.getSent().getFirst().record().sequence();
    selectProposals(backup2).drop();
    var proposals =
        selectProposals(backup1).where(sent -> !sent.proposals().getFirst().isDryRun()).drop();
    cutLinks(backup1, List.of(backup2));
    waitUntil(proposals::wasSent);
    assertThat(proposals.getSent().getLast().proposals().getFirst().durablePosition().sequence())
        .isEqualTo(divergentSequence);

    var acknowledgments = messages.select(Acknowledge.class).from(backup1);
    records.stopDropping();
    network.healAllLinks();
    waitUntil(() -> wasLogged("Truncating a divergent suffix"));
    runFor(ofSeconds(1));

    assertThat(acknowledgments.getSent())
        .isNotEmpty()
        .allMatch(sent -> sent.durableSequence() < divergentSequence);
  }

  @Test
  void lastMemberOfTwoReopensWithEveryEntry() {
    powerOff(spare);
    var reports = messages.select(Report.class).drop();
    removeBackup2();
    append("n");
    wipe(primary);
    powerOff(backup1);
    reports.stopDropping();
    restart(primary, backup1, backup2);
    reopenAsAdvised();

    append("o");
    assertEveryReplicaHolds("a", "n", "o");
  }

  @Test
  void soleMemberThatWasDeclaredLostReopensTheShardIfItReturnsBeforeASalvage() {
    powerOff(spare, backup1, backup2);
    waitForMembers(primary);
    append("n");
    powerOff(primary);
    restart(spare, backup1, backup2);
    declareLost(primary);
    waitUntil(() -> waitForBlockedShard().command().contains("salvage"));

    restart(primary);

    append("o");
    assertEveryReplicaHolds("a", "n", "o");
  }

  @Test
  void membersThatWereDeclaredLostReopenTheShardIfTheyReturnBeforeASalvage() {
    append("n");
    powerOff(primary, backup1, backup2);
    List.of(primary, backup1, backup2).forEach(this::declareLost);
    assertThat(waitForBlockedShard().command()).contains("salvage");

    restart(primary, backup1, backup2);

    append("o");
    assertEveryReplicaHolds("a", "n", "o");
  }

  @Test
  void sealedEndSurvivesARestartThatLosesTheCommitPoint() {
    append("n");
    powerOff(spare, backup1, backup2);
    waitForMembers(primary);
    append("lost");
    messages.select(FetchChanges.class).drop();
    wipe(primary, backup2);
    restart(primary, backup1, backup2, spare);
    salvageAsAdvised();
    assertThat(decode(readSurvivingEntries(LOG))).containsExactly("a", "n");

    powerOff(backup1);
    restart(backup1);

    assertThat(decode(readSurvivingEntries(LOG))).containsExactly("a", "n");
    assertEveryReplicaIsSealedWith("a", "n");
  }

  @Test
  void shardSealedDuringATransferIsTheSameOnEveryMember() {
    powerOff(spare, backup1, backup2);
    waitForMembers(primary);
    appendLargeEntries(10);
    var pages = messages.select(ChangesResult.class).to(backup1);
    restart(backup1);
    waitUntil(() -> pages.getSent().size() >= 3);
    wipe(primary, backup2);
    restart(primary, backup2, spare);

    salvageAsAdvised();

    int entryCount = readSurvivingEntries(LOG).size();
    assertThat(entryCount).isBetween(2, entries.size() - 1);
    assertEveryReplicaIsSealedWith(entries.subList(0, entryCount).toArray(String[]::new));
  }

  @Test
  void removedReplicaAndWitnessRecoverTheShardWithoutAMember() {
    removeBackup2();
    appendLargeEntries(40);
    powerOff(primary, backup1);

    restart(backup2);

    appendLargeEntries(1);
    assertEveryReplicaHolds(entries.toArray(String[]::new));
  }

  @Test
  void removedReplicaAndWitnessSurviveTheLossOfBothMembers() {
    removeBackup2();
    appendLargeEntries(40);
    powerOff(spare);
    wipe(primary, backup1);
    recoverFromLastDisk();

    assertEveryReplicaHolds(entries.toArray(String[]::new));
  }

  @Test
  void recoveryWaitsForEveryRunningServer() {
    powerOff(spare);
    removeBackup2();
    append("n");
    powerOff(backup1);
    waitForMembers(primary);
    messages.select(FetchChanges.class).drop();
    var inventories = messages.select(Inventory.class).from(backup1).drop();
    var proposals = selectProposals(backup1).drop();
    wipe(primary);
    restart(primary, backup1, backup2);
    runFor(ofSeconds(10));

    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().salvage(0)))
        .hasMessageContaining(backup1.toString());

    inventories.stopDropping();
    proposals.stopDropping();
    assertEntries("a", "n");
  }

  @Test
  void soleMemberRepairsFromARetiredReplicaAndIsReportedUntilThen() {
    appendLargeEntries(80);
    runFor(ofSeconds(1));
    messages.select(ChangesResult.class).from(primary).drop();
    powerOff(backup1, backup2);
    waitForMembers(primary);
    cluster.getAdmin().drain(backup1.getId());
    waitUntil(() -> !getConfiguration().targets().contains(backup1.getId()));
    damageFirstRun(primary);

    assertThat(waitForBlockedShard().reason()).contains(primary + " failed its checksum");
    assertThat(waitForBlockedShard().command()).isEqualTo("gemlog admin wait");
    declareLost(backup1);
    declareLost(backup2);
    runFor(ofSeconds(2));
    assertThat(waitForBlockedShard().command()).isEqualTo("gemlog admin salvage 0");

    restart(backup1);
    waitUntil(() -> wasLogged("The source of the repair, {}, is not a member"));
    assertEntries(entries.toArray(String[]::new));
    runFor(ofSeconds(5));
    assertThat(awaitResult(cluster.getAdmin().getStatus()).blockedShards()).isEmpty();
  }

  /**
   * Outside the fault model: two disks are declared lost, and the third is rolled back unnoticed.
   */
  @Test
  void replicaOfAnAbandonedHistoryStartsOverOnceTheLossIsAccepted() {
    var reports = messages.select(Report.class).from(primary).drop();
    Snapshot oldDisk = primary.getDisk().takeSnapshot();
    append("abandoned-2");
    append("abandoned-3");
    append("abandoned-4");
    powerOff(primary, backup1, backup2);
    primary.getDisk().restoreSnapshot(oldDisk);
    reports.stopDropping();
    runFor(ofSeconds(5));
    for (ClusterNode backup : List.of(backup1, backup2)) {
      awaitResult(cluster.getAdmin().declareLost(backup.getId()));
    }
    restart(primary);
    reopenAsAdvised();
    replaceRefusedClient();
    List.of("n", "o", "p").forEach(this::append);

    restart(backup1, backup2);
    assertThat(waitForBlockedShard().command()).contains("accept-loss");

    acceptLoss();

    assertEveryReplicaHolds("a", "n", "o", "p");
    assertThat(wasLogged("cannot catch up")).isTrue();
  }

  @Test
  void forcedRecoveryCollectsTheViewsOfReconnectingServers() {
    ClusterNode[] controllers = cluster.getControllers().toArray(ClusterNode[]::new);
    wipe(controllers);
    restart(controllers);
    runFor(ofSeconds(4));
    var requests = messages.select(FetchView.class).from(controllers[0]).drop();
    var recovery = cluster.getAdmin().forceRecovery();
    waitUntil(requests::wasSent);
    requests.stopDropping();
    runFor(ofMillis(2_500));

    assertThat(recovery).isCompleted();
    append("n");
    assertEveryReplicaHolds("a", "n");
  }

  @Test
  void restartedServerWithoutAViewLeadsTheOperatorToTheControllers() {
    ClusterNode[] controllers = cluster.getControllers().toArray(ClusterNode[]::new);
    powerOff(controllers);
    powerOff(backup2);
    restart(backup2, controllers[0]);
    SimulatedProcess operator = simulation.addMachine("second-operator").startProcess();
    var admin =
        new AdminClient(
            operator, operator.getNetwork(), List.of(backup2.getAddress()), ofSeconds(10));

    assertThatThrownBy(() -> awaitResult(admin.getStatus())).hasMessageContaining("force-recovery");
  }

  private static void damageFirstRun(ClusterNode server) {
    server.getDisk().flipBit(listRuns(server).getFirst(), /* bitIndex= */ 1_000);
  }

  private void appendLargeEntries(int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      entries.add(entries.size() + Incompressible.createText(entries.size(), 1_000));
      append(entries.getLast());
    }
  }
}
