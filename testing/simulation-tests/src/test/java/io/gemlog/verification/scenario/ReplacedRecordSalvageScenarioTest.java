package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.verification.cluster.ClusterNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Function;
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
    assertEntries("a");
    records.stopDropping();
    append("lost");

    assertSalvageOfFormerPrimaryYields("a");
  }

  @Test
  void writesWaitForTheBoundaryThroughChangesOfTheTargets() {
    dropEpochStarts();
    failOver(backup1);
    for (int count = 0; count < 6; count++) {
      int serverId = getConfiguration().targets().getFirst();
      awaitResult(cluster.getAdmin().drain(serverId));
      waitUntil(() -> getConfiguration().targets().getFirst() != serverId);
      awaitResult(cluster.getAdmin().undrain(serverId));
      runFor(ofSeconds(1));
    }

    assertThat(tryAppend("lost")).isFalse();
  }

  @Test
  void salvageAgreesWithTheSuccessorAboutAnAppend() {
    storeUncommitted(List.of("unknown"), backup1, backup2);
    dropEpochStarts();
    failOver(backup1);

    tryAppend("lost");

    assertSalvageOfFormerPrimaryYields(List.of("a"), List.of("2=unknown"));
  }

  @Test
  void salvageAgreesWithTheSuccessorAboutADeleteBeforeAnAppend() {
    storeUncommittedDelete("new");
    dropEpochStarts();
    failOver(backup1);

    tryAppend("lost");

    assertSalvageOfFormerPrimaryYields(List.of(), List.of("1=a", "2=new"));
  }

  @Test
  void salvageKeepsAnAcknowledgedDeleteIfTheSuccessorIsNotRecorded() {
    awaitResult(client.delete(LOG));
    dropEpochStarts();
    failOver(backup1);

    assertSalvageOfFormerPrimaryYields(List.of(), List.of("1=a"));
  }

  @Test
  void salvageWithoutBoundariesOmitsAnUnprovenDelete() {
    storeUncommittedDelete();
    failOverAndDisplaceBoundary();

    assertSalvageOfFormerPrimaryYields(List.of(), List.of("1=a"));
  }

  @Test
  void salvageWithoutBoundariesOmitsAnUnprovenTrimBeforeAnAppend() {
    storeUncommittedWrite(writer -> writer.trim(LOG, 2), "lost");
    failOverAndDisplaceBoundary();

    assertSalvageOfFormerPrimaryYields(List.of(), List.of("1=a"));
  }

  @Test
  void salvageWithoutBoundariesOmitsAReplacedAppend() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    failOverAndDisplaceBoundary();

    assertSalvageOfFormerPrimaryYields(List.of("a"), List.of("2=replaced"));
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
  void successorOfACrashedPrimaryNeedsOneDecision() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    long version = getConfiguration().version();
    messages
        .select(Propose.class)
        .where(propose -> propose.proposals().getFirst().expectedVersion() > version)
        .drop();
    primary.setDowntime(Duration.ofDays(1));
    primary.getMachine().crash();
    append("lost");

    assertSalvageOfFormerPrimaryYields("a");
  }

  @Test
  @ExpectedToFail(
      value = "after a silent primary, writes wait for a second decision",
      withExceptions = AssertionError.class)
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
    failOverAndDisplaceBoundary();

    assertSalvageOfFormerPrimaryYields(List.of(), List.of("1=a", "2=new"));
  }

  @Test
  void salvageWithoutBoundariesOmitsAReplacedDeleteBeforeAnAppend() {
    storeUncommittedDelete("new");
    failOverAndDisplaceBoundary();

    assertSalvageOfFormerPrimaryYields(List.of(), List.of("1=a"));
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

  /** Lets the successor append "lost", and write in more epochs than the boundaries retain. */
  private void failOverAndDisplaceBoundary() {
    long epoch = getConfiguration().epoch();
    failOver(backup1);
    append("lost");
    while (getConfiguration().recoveries().boundaries().positions().getFirst().epoch() == epoch) {
      powerOff(backup1, backup2);
      restart(backup1, backup2);
      awaitResult(client.append("other", encode("x")));
      waitUntil(() -> getMembers().size() == 2);
    }
  }

  /** Returns whether the append is acknowledged within 5 s, after which its writer stops. */
  private boolean tryAppend(String data) {
    Caller writer = connectToPrimary();
    var append = writer.client().append(LOG, encode(data));
    runFor(ofSeconds(5));
    writer.machine().crash();
    return append.state() == Future.State.SUCCESS;
  }

  private void storeUncommittedDelete(String... laterEntries) {
    storeUncommittedWrite(writer -> writer.delete(LOG), laterEntries);
  }

  private void storeUncommittedWrite(
      Function<GemlogClient, Future<?>> write, String... laterEntries) {
    Caller writer = connectToPrimary();
    messages.select(Replicate.class).from(primary).drop();
    Future<?> result = write.apply(writer.client());
    for (String entry : laterEntries) {
      var _ = writer.client().append(LOG, encode(entry));
    }
    runFor(ofMillis(50));
    assertThat(result).isNotDone();
    writer.machine().crash();
  }

  private MessageScript.Selection<Propose> dropEpochStarts() {
    return messages
        .select(Propose.class)
        .where(propose -> propose.proposals().getFirst().recovery() != null)
        .drop();
  }

  private void assertSalvageOfFormerPrimaryYields(String... expected) {
    assertSalvageOfFormerPrimaryYields(List.of(expected), List.of());
  }

  private void assertSalvageOfFormerPrimaryYields(
      List<String> expectedEntries, List<String> expectedUnconfirmed) {
    wipe(backup1, backup2);
    messages.stopDropping();
    restart(primary, backup1, backup2);
    salvageAsAdvised();
    forEachSoleMember(
        () -> {
          assertThat(decode(readSurvivingEntries(LOG))).isEqualTo(expectedEntries);
          assertThat(readUnconfirmedEntries(LOG)).isEqualTo(expectedUnconfirmed);
        });
  }
}
