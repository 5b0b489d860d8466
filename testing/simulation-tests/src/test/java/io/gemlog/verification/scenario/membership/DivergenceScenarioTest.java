package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.protocol.message.ControlMessage.Leadership;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.Commit;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Published failures of truncation, fencing and catch-up. */
final class DivergenceScenarioTest extends ShardScenario {
  /** KIP-101: a restarted backup truncates to its stale commit point, and then leads. */
  @Test
  void restartedBackupKeepsRecordsAboveItsCommitPoint() {
    var commits = messages.select(Commit.class).to(backup1).drop();
    append("n");
    waitUntil(commits::wasSent);

    powerOff(backup1);
    wipe(primary, backup2);
    restart(primary, backup1, backup2);
    reopenAsAdvised();

    assertEntries("a", "n");
    assertThat(getMembers()).startsWith(backup1);
  }

  /** KIP-279: two quick failovers leave different records at one position. */
  @Test
  void replicasConvergeAfterConsecutiveFailovers() {
    storeUncommitted(List.of("x1", "x2", "x3"), backup1, backup2);
    failOver(backup1);
    storeUncommitted(List.of("y1", "y2"), backup2);
    failOver(backup2);

    assertThat(append("z").lastEntryNumber()).isEqualTo(2);

    assertEveryReplicaHolds("a", "z");
  }

  /** KIP-320, KAFKA-6880: a backup without the controllers keeps following a deposed primary. */
  @Test
  void backupCutFromControllersRejectsOldEpoch() {
    cutLinks(backup2, cluster.getControllers());
    Caller writer = connectToPrimary();
    network.partition(List.of(writer.machine()));
    network.healLink(writer.machine(), primary.getMachine());
    network.healLink(primary.getMachine(), writer.machine());
    selectProposals(primary).drop();
    selectProposals(backup2).drop();
    messages.select(ViewUpdate.class).to(primary).drop();
    cutLinks(primary, List.of(backup1));
    waitForMembers(backup1, backup2);
    assertEntryNumber(connectToPrimary().client().append(LOG, encode("y")), 2);

    var staleRecords = messages.select(Replicate.class).from(primary).to(backup2);
    var staleAcknowledgments = messages.select(Acknowledge.class).to(primary);
    var _ = writer.client().append(LOG, encode("x"));
    waitUntil(staleRecords::wasSent);
    writer.machine().crash();
    runFor(ofSeconds(1));

    assertThat(staleAcknowledgments.getSent()).isEmpty();
    assertEveryReplicaHolds("a", "y");
  }

  /** Elasticsearch #10708, Fluss #4269: the length of a divergent backup counts as progress. */
  @Test
  void divergentBackupCountsOnlyAfterReconciling() {
    storeUncommitted(List.of("x1", "x2"), backup1);
    var records = messages.select(Replicate.class).from(backup1).drop();
    failOver(backup1);
    var append = client.append(LOG, encode("y"));
    assertPending(append);

    records.stopDropping();

    assertThat(awaitResult(append)).isEqualTo(new Acknowledgment(2, 2, 2));
    assertThat(wasLogged("Truncating a divergent suffix")).isTrue();
    failOver(backup2);
    assertEntries("a", "y");
  }

  /** BookKeeper #2614: the old primary's delayed record is acknowledged after the recovery. */
  @Test
  void delayedRecordIsFencedAfterTakeover() {
    Caller writer = connectToPrimary();
    network.partition(List.of(primary.getMachine(), writer.machine()));
    PendingAppend delayed = beginAppend(writer, "x");
    waitUntil(() -> !getMembers().contains(primary));
    assertThat(append("y").lastEntryNumber()).isEqualTo(2);

    messages.select(ViewUpdate.class).to(primary).drop();
    var staleAcknowledgments = messages.select(Acknowledge.class).to(primary);
    for (ClusterNode backup : List.of(backup1, backup2)) {
      network.healLink(primary.getMachine(), backup.getMachine());
      network.healLink(backup.getMachine(), primary.getMachine());
    }
    assertPending(delayed.future());
    assertThat(staleAcknowledgments.getSent()).isEmpty();

    network.healAllLinks();
    assertEntryNumber(delayed.future(), 3);
    assertEntries("a", "y", "x");
  }

  /** BookKeeper BP-46: recovery believes a member that has lost the end of its journal. */
  @Test
  void recoveryDoesNotRelyOnRolledBackMember() {
    limitColdRecoveryWait();
    Snapshot oldDisk = backup1.getDisk().takeSnapshot();
    append("n");
    powerOff(primary, backup1, backup2);
    backup1.getDisk().restoreSnapshot(oldDisk);

    restart(backup1);
    assertUnavailable();

    restart(backup2);
    assertEntries("a", "n");
    assertThat(getMembers()).startsWith(backup2);
  }

  /** BookKeeper BP-46: a member that has forgotten a fence serves the old primary again. */
  @Test
  void rolledBackMemberDoesNotServeOldPrimary() {
    Snapshot unfencedDisk = backup1.getDisk().takeSnapshot();
    Caller writer = connectToPrimary();
    network.partition(List.of(primary.getMachine(), writer.machine()));
    waitUntil(() -> !getMembers().contains(primary));
    append("y");
    PendingAppend stale = beginAppend(writer, "x");

    powerOff(backup1);
    backup1.getDisk().restoreSnapshot(unfencedDisk);
    var staleAcknowledgments = messages.select(Acknowledge.class).to(primary);
    network.healLink(primary.getMachine(), backup1.getMachine());
    network.healLink(backup1.getMachine(), primary.getMachine());
    restart(backup1);
    waitForMembers(backup2, backup1);

    assertThat(staleAcknowledgments.getSent()).isEmpty();
    network.healAllLinks();
    assertEntryNumber(stale.future(), 3);
    assertEveryReplicaHolds("a", "y", "x");
  }

  /** Elasticsearch #19248: an append falls between a copy and the stream of a new primary. */
  @Test
  void catchUpAcrossFailoverLeavesNoGap() {
    wipe(backup2);
    waitForMembers(primary, backup1);
    var pages = messages.select(ChangesResult.class).to(backup2).drop();
    restart(backup2);
    waitUntil(pages::wasSent);
    append("b");
    failOver(backup1);
    append("c");
    assertThat(getMembers()).containsExactly(backup1);

    pages.stopDropping();
    append("d");
    waitForMembers(backup1, backup2);
    failOver(backup2);

    assertEntries("a", "b", "c", "d");
  }

  /**
   * The model's CAP_BY_POSITION counterexample: a backup proposes a divergent tail as the floor,
   * truncates it, and acknowledges other records at the same sequences.
   */
  @Test
  void backupAcknowledgesNothingAboveProposedFloorAfterTruncation() {
    storeUncommitted(List.of("x1", "x2"), backup1);
    var records = messages.select(Replicate.class).from(backup1).drop();
    failOver(backup1);
    runFor(ofMillis(50));
    // Without a controller leader, backup1 does not propose to continue alone.
    messages.select(Leadership.class).to(backup1).drop();
    resetControllerConnections(backup1);
    var heartbeats = messages.select(Heartbeat.class).drop();
    var proposals =
        selectProposals(backup2).where(sent -> !sent.proposals().getFirst().isDryRun()).drop();
    waitUntil(proposals::wasSent);
    Runnable unfreezeViews = freezeViews();
    proposals.stopDropping();
    waitForMembers(backup2);

    heartbeats.stopDropping();
    records.stopDropping();
    waitUntil(() -> wasLogged("Truncating a divergent suffix"));
    var append = createCaller(List.of(backup1.getAddress())).client().append(LOG, encode("y"));
    assertPending(append);

    unfreezeViews.run();
    recoverCluster();
    assertEntryNumber(append, 2);
    assertEveryReplicaHolds("a", "y");
  }
}
