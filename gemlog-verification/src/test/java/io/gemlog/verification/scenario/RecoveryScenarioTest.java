package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.LogSlice;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.message.ClientMessage.ReplicaStatus;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.ControlMessage.Report;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.SessionMessage.FetchView;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bugs in floors, salvage and repair that the model and the simulation found. */
final class RecoveryScenarioTest extends ShardScenario {
  private final List<String> entries = new ArrayList<>(List.of("a"));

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
    storeUncommitted(List.of("divergent"), backup2);
    var records = messages.select(Replicate.class).from(backup2).drop();
    failOver(backup2);
    waitUntil(records::wasSent);
    long divergentSequence = records.getSent().getFirst().record().sequence();
    messages.select(Propose.class).drop();
    var proposals = selectProposals(backup1);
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
    messages.select(Report.class).where(report -> !report.settledShards().isEmpty()).drop();
    removeBackup2();
    append("n");
    wipe(primary);
    powerOff(backup1);
    restart(primary, backup1);

    salvageAsAdvised();

    append("o");
    assertEveryReplicaHolds("a", "n", "o");
  }

  @Test
  void sealedEndSurvivesARestartThatLosesTheCommitPoint() {
    append("n");
    powerOff(backup1, backup2);
    waitForMembers(primary);
    append("lost");
    messages.select(FetchChanges.class).drop();
    wipe(primary);
    restart(primary, backup1);
    salvageAsAdvised();
    assertEntries("a", "n");

    powerOff(backup1);
    restart(backup1);

    assertEntries("a", "n");
    assertEveryReplicaHolds("a", "n");
  }

  @Test
  void shardSealedDuringATransferIsTheSameOnEveryMember() {
    powerOff(backup1, backup2);
    waitForMembers(primary);
    appendLargeEntries(10);
    var pages = messages.select(ChangesResult.class).to(backup1);
    restart(backup1);
    waitUntil(() -> pages.getSent().size() >= 3);
    wipe(primary);
    restart(primary);

    salvageAsAdvised();

    int entryCount = awaitResult(client.getLastEntryNumber(LOG)).intValue();
    assertThat(entryCount).isBetween(2, entries.size() - 1);
    assertEveryReplicaHolds(entries.subList(0, entryCount).toArray(String[]::new));
    assertThat(wasLogged("in the middle of a transfer")).isTrue();
  }

  @Test
  void replicaThatMissedTheSalvageExtendsTheSealedShard() {
    removeBackup2();
    appendLargeEntries(2);
    append("makes the commit point durable");
    powerOff(backup1);
    waitForMembers(primary);
    append("lost");
    wipe(primary);
    restart(primary, backup2);
    salvageAsAdvised();
    assertEntries("a");

    restart(backup1);
    salvageAsAdvised();

    assertEveryReplicaHolds(entries.toArray(String[]::new));
  }

  @Test
  void secondSalvageKeepsEntriesRemovedThatTheFirstShowedAsTrimmed() {
    sealAfterALostTrim(() -> append("makes the commit point durable"));
    // The transfer omitted trimmed entries, and ended before the trim itself.
    LogState firstSealed = awaitResult(client.readLast(LOG, 1)).state();
    assertThat(firstSealed.firstEntryNumber()).isBetween(3L, 20L);
    assertThat(firstSealed.lastEntryNumber()).isLessThan(entries.size());

    restart(backup1);
    salvageAsAdvised();
    recoverCluster();
    failOver(getMembers().getLast());

    LogSlice slice = awaitResult(client.readLast(LOG, entries.size()));
    int firstIndex = (int) firstSealed.firstEntryNumber() - 1;
    assertThat(slice.state().firstEntryNumber()).isEqualTo(firstSealed.firstEntryNumber());
    assertThat(decode(slice.entries()))
        .containsSequence(entries.subList(firstIndex, entries.size()));
  }

  /** The reset that raises a log has the sequence of the next record, here that of another log. */
  @Test
  void secondSalvageKeepsTheFirstEntryOfTheNextLog() {
    String nextLog =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "next/" + index)
            .filter(name -> LogName.of(name).compareTo(LogName.of(LOG)) > 0)
            .findFirst()
            .orElseThrow();
    sealAfterALostTrim(
        () ->
            List.of("b", "c", "makes the commit point durable")
                .forEach(data -> awaitResult(client.append(nextLog, encode(data)))));

    restart(backup1);
    salvageAsAdvised();
    recoverCluster();
    failOver(getMembers().getLast());

    assertThat(wasLogged("Raising log")).isTrue();
    assertThat(decode(awaitResult(client.read(nextLog, 1, 2)).entries())).containsExactly("b", "c");
  }

  @Test
  void sealedShardDoesNotRepairChangesBeyondItsTail() {
    removeBackup2();
    appendLargeEntries(80);
    runFor(ofSeconds(1));
    powerOff(backup1);
    waitForMembers(primary);
    append("lost");
    wipe(primary);
    restart(primary, backup2);
    salvageAsAdvised();
    damageFirstRun(backup1);

    restart(backup1);

    waitUntil(() -> wasLogged("No server supplied the damaged") || wasLogged("Repairing"));
    runFor(ofSeconds(5));
    assertThat(wasLogged("Repairing")).isFalse();
    salvageAsAdvised();
    waitUntil(
        () ->
            getBlockedShards().stream()
                .anyMatch(blocked -> blocked.command().endsWith("declare-lost " + backup1)));
  }

  @Test
  void salvageWaitsForEveryRunningServer() {
    removeBackup2();
    append("n");
    powerOff(backup1);
    waitForMembers(primary);
    messages.select(FetchChanges.class).drop();
    wipe(primary);
    restart(primary, backup1, backup2);
    runFor(ofSeconds(2));
    var descriptions = messages.select(ReplicaStatus.class).from(backup1).drop();

    assertThatThrownBy(this::salvageAsAdvised).hasMessageContaining(backup1.toString());

    descriptions.stopDropping();
    salvageAsAdvised();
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
    waitUntil(() -> !getConfiguration().involvesServer(backup1.getId()));
    damageFirstRun(primary);

    assertThat(waitForBlockedShard().command()).endsWith("declare-lost " + primary);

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
  void replicaOfAnAbandonedHistoryStartsOver() {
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
    List.of("n", "o", "p").forEach(this::append);

    restart(backup1, backup2);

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

  /** Seals the shard from a partial transfer that omits trimmed entries. Backup1 stays down. */
  private void sealAfterALostTrim(Runnable lastAppendsOfBackup1) {
    cluster.getServers().stream()
        .filter(server -> !getMembers().contains(server))
        .forEach(this::powerOff);
    removeBackup2();
    appendLargeEntries(30);
    lastAppendsOfBackup1.run();
    powerOff(backup1);
    waitForMembers(primary);
    awaitResult(client.trim(LOG, 20));
    runFor(ofSeconds(5));
    var pages = messages.select(ChangesResult.class).to(backup2);
    restart(backup2);
    waitUntil(() -> pages.getSent().size() >= 3);
    wipe(primary);
    restart(primary);
    salvageAsAdvised();
  }

  private static void damageFirstRun(ClusterNode server) {
    server.getDisk().flipBit(listRuns(server).getFirst(), /* bitIndex= */ 1_000);
  }

  private void appendLargeEntries(int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      entries.add(entries.size() + ".".repeat(1_000));
      append(entries.getLast());
    }
  }
}
