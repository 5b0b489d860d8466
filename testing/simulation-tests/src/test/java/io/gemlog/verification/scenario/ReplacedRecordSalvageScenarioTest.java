package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.PeerMessage.Replicate;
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
    Caller writer = connectToPrimary();
    messages.select(Replicate.class).from(primary).drop();
    var delete = writer.client().delete(LOG);
    runFor(ofMillis(50));
    assertThat(delete).isNotDone();
    writer.machine().crash();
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
  void successorCommitsNothingBeforeItsEpochIsRecorded() {
    var records = dropEpochStarts();
    failOver(backup1);
    var append = client.append(LOG, encode("b"));

    assertPending(append);
    records.stopDropping();
    assertEntryNumber(append, 2);
  }

  @Test
  @ExpectedToFail(
      value = "an unrecorded primary may have inherited and committed the record",
      withExceptions = AssertionError.class)
  void salvageOmitsAReplacedAppendAlthoughTheLastEpochIsNotRecorded() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    failOver(backup1);
    append("lost");
    dropEpochStarts();
    failOver(backup2);

    assertSalvageOfFormerPrimaryYields("a");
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
