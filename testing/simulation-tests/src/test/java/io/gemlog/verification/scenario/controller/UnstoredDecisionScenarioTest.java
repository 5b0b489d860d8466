package io.gemlog.verification.scenario.controller;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.AppointmentStored;
import io.gemlog.protocol.message.PeerMessage.Inventory;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.simulation.SimulatedDisk.Snapshot;
import io.gemlog.storage.Storage;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.DiskExchangeScenario;
import io.gemlog.verification.scenario.MessageScript;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/**
 * The copies of a shard lose power before they have stored a decision, another server continues the
 * shard, and every controller then returns to a disk from before that decision.
 */
final class UnstoredDecisionScenarioTest extends DiskExchangeScenario {
  private final List<ClusterNode> controllers = cluster.getControllers();
  private final ClusterNode spare = listSpareServers().getFirst();
  private final List<ClusterNode> copies = listOtherServers(backup2);

  UnstoredDecisionScenarioTest() {
    super(/* serverCount= */ 4);
    powerOff(spare);
    runFor(ofSeconds(3));
  }

  @Test
  void backlogCommitsOnlyOnceThePrimaryHasStoredTheRemoval() {
    PendingAppend append = beginAppendWithout(backup2, "b");
    runFor(ofMillis(5));
    primary.getDisk().stallWorker(Storage.LOG_WORKER_NAME, ofMillis(200));
    crash(backup2);
    waitForMembers(primary, backup1);

    runFor(ofMillis(50));
    assertThat(append.future()).isNotDone();
    assertEntryNumber(append.future(), 2);
  }

  @Test
  void witnessLearnsThatItsAppointmentIsStoredOnlyAfterTheSyncOfThePrimary() {
    startNodes(List.of(spare));
    runFor(ofSeconds(3));
    var notices = messages.select(AppointmentStored.class).to(spare);
    messages.select(Acknowledge.class).from(backup1).drop();
    primary.getDisk().stallWorker(Storage.LOG_WORKER_NAME, ofMillis(250));
    crash(backup2);
    waitForMembers(primary, backup1);

    runFor(ofMillis(200));
    assertThat(notices.getSent()).isEmpty();
    waitUntil(notices::wasSent);
  }

  @Test
  void shardThatWasFencedWaitsForTheFormerMember() {
    var reopening = prepareReopeningByFormerMember();
    List<Snapshot> oldDisks = copyControllerDisks();

    continueOnBackup2(reopening);

    assertWaitForBackup2(oldDisks, "a", "uncommitted", "b");
  }

  @Test
  void memberSendsNoInventoryBeforeItHasStoredTheFence() {
    removeBackup2();
    var inventories = messages.select(Inventory.class).from(backup1);
    var fences = dropProposals(proposal -> proposal.kind() == Proposal.Kind.FENCE);
    crash(primary, backup1);
    restart(backup1, backup2);
    runFor(ofSeconds(3));
    backup1.getDisk().stallWorker(Storage.LOG_WORKER_NAME, ofSeconds(2));
    fences.stopDropping();
    waitUntil(() -> getConfiguration().isFenced());

    runFor(ofMillis(500));
    assertThat(inventories.getSent()).isEmpty();
    assertEntries("a");
  }

  @Test
  void shardWaitsForTheLearnerWhoseJoinWasProposed() {
    startNodes(List.of(spare));
    removeBackup2();
    var join = dropProposals(proposal -> proposal.members().size() == 3);
    restart(backup2);
    waitUntil(join::wasSent);
    runFor(ofMillis(100));
    List<Snapshot> oldDisks = copyControllerDisks();

    continueOnBackup2(join);

    assertWaitForBackup2(oldDisks, "a", "b");
  }

  @Test
  void shardWaitsForTheFormerMemberOnceItsPrimaryHasProposedToContinueAlone() {
    removeBackup2();
    var removal = dropProposals(proposal -> proposal.getCopySet().size() == 1);
    powerOff(backup1);
    waitUntil(removal::wasSent);
    List<Snapshot> oldDisks = copyControllerDisks();

    continueOnBackup2(removal);

    assertWaitForBackup2(oldDisks, "a", "b");
  }

  /** Only {@link #backup2} then has the highest tail, and {@link #backup1} bounds the commits. */
  private MessageScript.Selection<Propose> prepareReopeningByFormerMember() {
    storeUncommitted(List.of("uncommitted"), backup1);
    removeBackup2();
    powerOff(primary);
    crash(backup1);
    messages.stopDropping();
    dropProposals(proposal -> isReopeningBy(backup1, proposal));
    var reopening = dropProposals(proposal -> isReopeningBy(backup2, proposal));
    restart(backup2);
    runFor(ofSeconds(3));
    restart(backup1);
    waitUntil(reopening::wasSent);
    return reopening;
  }

  private static boolean isReopeningBy(ClusterNode server, Proposal proposal) {
    return proposal.kind() == Proposal.Kind.REOPEN
        && proposal.members().getFirst().serverId() == server.getId();
  }

  private MessageScript.Selection<Propose> dropProposals(Predicate<Proposal> condition) {
    return messages
        .select(Propose.class)
        .where(propose -> propose.proposals().stream().anyMatch(condition))
        .drop();
  }

  /** Hides the decision of the {@code dropped} proposal from the copies, which then lose power. */
  private void continueOnBackup2(MessageScript.Selection<Propose> dropped) {
    long version = getConfiguration().version();
    copies.forEach(copy -> messages.select(ViewUpdate.class).to(copy).drop());
    dropped.stopDropping();
    waitUntil(() -> getConfiguration().version() > version);
    copies.forEach(this::powerOff);
    messages.stopDropping();
    restart(backup2);
    append("b");
    powerOff(backup2);
  }

  private List<Snapshot> copyControllerDisks() {
    return controllers.stream().map(node -> node.getDisk().takeSnapshot()).toList();
  }

  private void assertWaitForBackup2(List<Snapshot> oldDisks, String... expectedEntries) {
    network.removeObserver(cluster.getMonitor());
    restartOnDisks(controllers, oldDisks);
    startNodes(copies);
    assertUnavailable();
    assertThat(waitForBlockedShard().reason()).contains(backup2.toString());

    // These starts take the index of the log beyond that of the late server's view.
    for (int startCount = 0; startCount < 5; startCount++) {
      stopAndCopyDisks(copies);
      startNodes(copies);
    }
    startNodes(List.of(backup2));
    reopenAsAdvised();
    assertEntries(expectedEntries);
  }
}
