package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.verification.cluster.ClusterNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Only the disk of a deposed primary survives, with records that its successor never received. */
final class ReplacedRecordSalvageScenarioTest extends ShardScenario {
  @Test
  void salvageOmitsAReplacedAppend() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    failOver(backup1);
    append("lost");

    assertSalvageOfFormerPrimaryYields("a");
  }

  @Test
  void salvageOmitsAReplacedDelete() {
    storeUncommittedDelete();
    failOver(backup1);
    append("lost");

    assertSalvageOfFormerPrimaryYields("a");
  }

  @Test
  void salvageOmitsWhatASoleMemberReplaced() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    powerOff(primary, backup2);
    append("lost");

    assertSalvageOfFormerPrimaryYields("a");
  }

  @Test
  void salvageOmitsAReplacedAppendAfterAnotherFailoverAndARecovery() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    failOver(backup1);
    append("lost");
    failOver(backup2);
    append("lost");
    powerOff(backup2);
    restart(backup2);
    append("lost");

    assertSalvageOfFormerPrimaryYields("a");
  }

  @Test
  void salvageKeepsAnAcknowledgedEntryWhoseCommitIsNotOnTheDisk() {
    append("b");
    failOver(backup1);
    append("lost");

    assertSalvageOfFormerPrimaryYields("a", "b");
  }

  @Test
  void epochIsRecordedAfterItsFirstCommitsToo() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    var records = dropEpochStarts();
    failOver(backup1);
    append("lost");
    records.stopDropping();
    runFor(ofSeconds(3));

    assertSalvageOfFormerPrimaryYields("a");
  }

  @Test
  void salvageWithoutBoundariesOmitsAnUnprovenDelete() {
    storeUncommittedDelete();
    dropEpochStarts();
    failOver(backup1);
    append("lost");

    assertSalvageOfFormerPrimaryYields("a");
  }

  @Test
  @ExpectedToFail(
      value = "the surviving disks equal those after an acknowledgment of the record",
      withExceptions = AssertionError.class)
  void salvageWithoutBoundariesOmitsAReplacedAppend() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    dropEpochStarts();
    failOver(backup1);
    append("lost");

    assertSalvageOfFormerPrimaryYields("a");
  }

  @Test
  void salvageOmitsAReplacedAppendAlthoughTheLastEpochIsNotRecorded() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    failOver(backup1);
    append("lost");
    dropEpochStarts();
    failOver(backup2);

    assertSalvageOfFormerPrimaryYields("a");
  }

  @Test
  void salvageOmitsAReplacedAppendAfterAForcedRecovery() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    failOver(backup1);
    append("lost");
    runFor(ofSeconds(2));

    salvageAfterForcedRecovery(backup1, backup2);

    assertEveryReplicaIsSealedWith("a");
  }

  @Test
  void successorServesIfTheControllersFailAfterTheTakeover() {
    dropEpochStarts();
    failOver(backup1);
    runFor(ofMillis(100));
    cluster.getControllers().forEach(this::powerOff);

    var append = client.append(LOG, encode("b"));
    runFor(ofSeconds(5));

    assertThat(append).isCompleted();
  }

  @Test
  void forcedRecoveryWithoutAFailoverKeepsAnUnprovenDelete() {
    awaitResult(client.delete(LOG));
    powerOff(backup2);
    awaitResult(client.append("other", encode("lost")));
    runFor(ofSeconds(2));

    salvageAfterForcedRecovery(primary, backup1);

    assertEveryReplicaIsSealedWith();
  }

  @Test
  void salvageWithoutBoundariesKeepsADeleteBeforeAKeptAppend() {
    var _ = client.delete(LOG);
    awaitResult(client.append(LOG, encode("new")));
    dropEpochStarts();
    failOver(backup1);
    append("lost");

    assertSalvageOfFormerPrimaryYields("new");
  }

  @Test
  @ExpectedToFail(
      value = "the surviving disks equal those after an acknowledgment of both records",
      withExceptions = AssertionError.class)
  void salvageWithoutBoundariesOmitsAReplacedDeleteBeforeAnAppend() {
    storeUncommittedDelete("new");
    dropEpochStarts();
    failOver(backup1);
    append("lost");

    assertSalvageOfFormerPrimaryYields("a");
  }

  private void salvageAfterForcedRecovery(ClusterNode firstLost, ClusterNode secondLost) {
    cluster.getControllers().forEach(this::powerOff);
    wipe(firstLost, secondLost, cluster.getControllers().get(0), cluster.getControllers().get(1));
    messages.stopDropping();
    restart(cluster.getNodes().toArray(ClusterNode[]::new));
    runFor(ofSeconds(5));
    awaitResult(cluster.getAdmin().forceRecovery(List.of(firstLost.getId(), secondLost.getId())));
    runFor(ofSeconds(10));

    salvageAsAdvised();
  }

  private void storeUncommittedDelete(String... laterEntries) {
    Caller writer = connectToPrimary();
    messages.select(Replicate.class).from(primary).drop();
    var delete = writer.client().delete(LOG);
    for (String entry : laterEntries) {
      var _ = writer.client().append(LOG, encode(entry));
    }
    runFor(ofMillis(50));
    assertThat(delete).isNotDone();
    writer.machine().crash();
  }

  private MessageScript.Selection<Propose> dropEpochStarts() {
    return messages
        .select(Propose.class)
        .where(propose -> propose.proposals().getFirst().recovery() != null)
        .drop();
  }

  private void assertSalvageOfFormerPrimaryYields(String... expected) {
    wipe(backup1, backup2);
    messages.stopDropping();
    restart(primary, backup1, backup2);
    salvageAsAdvised();
    assertEveryReplicaIsSealedWith(expected);
  }
}
