package io.gemlog.verification.scenario.salvage;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.snapshot.SnapshotId;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.ShardScenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Only the disk of a deposed primary survives, without the commit of its last records. Without the
 * epoch's boundary, acknowledged and replaced records leave equal disks, and get the same answer.
 */
final class ReplacedRecordSalvageScenarioTest extends ShardScenario {
  @Test
  void salvageOmitsAReplacedAppend() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    failOverAndAppend(backup1);

    assertSalvageYields(List.of("a"), List.of());
  }

  @Test
  void salvageOmitsAReplacedDelete() {
    storeWrite(/* acknowledged= */ false, writer -> writer.delete(LOG));
    failOverAndAppend(backup1);

    assertSalvageYields(List.of("a"), List.of());
  }

  @Test
  void salvageOmitsWhatASoleMemberReplaced() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    powerOff(primary, backup2);
    append("lost");

    assertSalvageYields(List.of("a"), List.of());
  }

  @Test
  void salvageOmitsAReplacedAppendAfterAnotherFailoverAndManyRecoveries() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    failOverAndAppend(backup1);
    failOverAndAppend(backup2);
    for (int count = 0; count < 20; count++) {
      powerOff(backup2);
      restart(backup2);
      append("lost");
    }

    assertSalvageYields(List.of("a"), List.of());
  }

  @Test
  void salvageKeepsAnAcknowledgedEntryWhoseCommitIsNotOnTheDisk() {
    append("b");
    failOverAndAppend(backup1);

    assertSalvageYields(List.of("a", "b"), List.of());
  }

  @Test
  void salvageAppliesAnAcknowledgedDeleteWhoseCommitIsNotOnTheDisk() {
    storeWrite(/* acknowledged= */ true, writer -> writer.delete(LOG), "new");
    failOverAndAppend(backup1);

    assertSalvageYields(List.of("new"), List.of());
  }

  @Test
  void boundaryIsRecordedOnceTheControllersReceiveIt() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    var boundaries = dropBoundaries();
    failOverAndAppend(backup1);
    boundaries.stopDropping();
    runFor(ofSeconds(1));

    assertSalvageYields(List.of("a"), List.of());
  }

  @Test
  void salvageOmitsAReplacedAppendAlthoughTheLastEpochIsNotRecorded() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    failOverAndAppend(backup1);
    dropBoundaries();
    failOver(backup2);

    assertSalvageYields(List.of("a"), List.of());
  }

  @Test
  void salvageOmitsWhatTheSuccessorOfACrashedPrimaryReplaced() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    primary.setDowntime(Duration.ofDays(1));
    primary.getMachine().crash();
    append("lost");
    runFor(ofMillis(100));

    assertSalvageYields(List.of("a"), List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void appendWithoutABoundaryIsUnconfirmed(boolean acknowledged) {
    storeWrite(acknowledged, writer -> writer.append(LOG, encode("b")), "c");
    failOverWithoutBoundary();

    assertSalvageYields(List.of("a"), List.of("2=b", "3=c"));
  }

  @Test
  void salvageKeepsASnapshotWhoseCommitIsNotOnTheDisk() {
    storeWrite(
        /* acknowledged= */ true,
        writer -> writer.putSnapshot(LOG, LogCursor.ofEntryNumber(1), encode("state")));
    failOverAndAppend(backup1);

    assertSalvageYields(List.of("a"), List.of());
    assertSurvivingSnapshot(LOG, List.of("state"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotWithoutABoundaryIsUnconfirmed(boolean acknowledged) {
    storeWrite(
        acknowledged,
        writer -> writer.putSnapshot(LOG, LogCursor.ofEntryNumber(1), encode("state")));
    failOverWithoutBoundary();

    assertSalvageYields(List.of("a"), List.of());
    assertSurvivingSnapshot(LOG, List.of());
    assertSurvivingSnapshot(listUnconfirmedLogs(LOG).getFirst(), List.of("state"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deleteWithoutABoundaryMakesItsEntriesUnconfirmed(boolean acknowledged) {
    storeWrite(acknowledged, writer -> writer.delete(LOG));
    failOverWithoutBoundary();

    assertSalvageYields(List.of(), List.of("1=a"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entriesOnBothSidesOfAnUnconfirmedDeleteGetSeparateLogs(boolean acknowledged) {
    storeWrite(acknowledged, writer -> writer.delete(LOG), "new");
    failOverWithoutBoundary();

    assertSalvageYields(List.of(), List.of("1=a", "2=new"));
    assertThat(listUnconfirmedLogs(LOG)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trimWithoutABoundaryMakesOnlyItsEntriesUnconfirmed(boolean acknowledged) {
    appendCommitted("b");
    storeWrite(acknowledged, writer -> writer.trim(LOG, 2), "c");
    failOverWithoutBoundary();

    assertSalvageYields(List.of("b"), List.of("1=a", "3=c"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logThatLosesEntriesToAnUnconfirmedRemovalCountsAsTrimmed(boolean deletes) {
    awaitResult(client.delete(LOG));
    append("b");
    appendCommitted("c");
    storeWrite(
        /* acknowledged= */ false, writer -> deletes ? writer.delete(LOG) : writer.trim(LOG, 3));
    failOverWithoutBoundary();
    salvageFormerPrimary();

    forEachSoleMember(
        () -> {
          var read = client.readWithProperties(LOG, 3, 0, 1, LogStart.ALL_KEYS);
          assertThat(LogStart.of(awaitSurvivingSlice(read).state())).isEqualTo(LogStart.TRIMMED);
        });
  }

  @Test
  void logWithOnlyUnconfirmedEntriesStaysSealedUntilItIsDeleted() {
    LogProperties type = LogProperties.of(Map.of(PropertySummary.MEDIA_TYPE, "text/plain"));
    storeWrite(
        /* acknowledged= */ true,
        writer -> writer.appendBatchIf("new", WriteCondition.NONE, List.of(encode("x")), type));
    failOverWithoutBoundary();
    salvageFormerPrimary();
    acceptLoss();

    assertThat(readUnconfirmedEntries("new")).containsExactly("1=x");
    String unconfirmed = listUnconfirmedLogs("new").getFirst();
    assertThat(awaitResult(client.list("new"))).containsExactly("new", unconfirmed);
    assertThat(
            awaitSurvivingSlice(client.readWithProperties(unconfirmed, 1, 1, 1))
                .state()
                .properties())
        .isEqualTo(type);
    assertSealed(client.append(unconfirmed, encode("refused")));
    awaitResult(client.delete(unconfirmed));
    assertThat(listUnconfirmedLogs("new")).isEmpty();
    assertSealed(client.append("new", encode("refused")));
  }

  /**
   * The copy takes several pages. An interrupted attempt may leave a second copy of some entries.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 20, 30, 40, 50, 60, 80, 5_000})
  void interruptedSalvageKeepsEveryEntryOfAnUnconfirmedDelete(int delayMillis) {
    List<String> expected = new ArrayList<>(List.of("1=a"));
    for (int number = 2; number <= 40; number++) {
      String data = Incompressible.createText(number, 30_000);
      append(data);
      expected.add(number + "=" + data);
    }
    runFor(ofSeconds(1));
    storeWrite(/* acknowledged= */ false, writer -> writer.delete(LOG));
    failOverWithoutBoundary();
    salvageFormerPrimary();

    waitUntil(() -> wasLogged("Salvaging shard"));
    runFor(ofMillis(delayMillis));
    powerOff(primary);
    restart(primary);
    recoverCluster();

    assertThat(readSurvivingEntries(LOG)).isEmpty();
    assertThat(readUnconfirmedEntries(LOG).stream().distinct()).isEqualTo(expected);
  }

  @Test
  void salvageOmitsAReplacedAppendAfterAForcedRecovery() {
    storeUncommitted(List.of("replaced"), backup1, backup2);
    failOverAndAppend(backup1);
    runFor(ofSeconds(2));

    salvageAfterForcedRecovery(backup1, backup2);

    assertEveryReplicaHas(List.of("a"), List.of());
  }

  @Test
  void forcedRecoveryWithoutAFailoverUndoesNoDelete() {
    awaitResult(client.delete(LOG));
    powerOff(backup2);
    awaitResult(client.append("other", encode("lost")));
    runFor(ofSeconds(2));

    salvageAfterForcedRecovery(primary, backup1);

    assertEveryReplicaHas(List.of(), List.of("1=a"));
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

  private void assertSurvivingSnapshot(String log, List<String> expected) {
    assertThat(decode(awaitSurvivingSlice(client.readSnapshot(log, SnapshotId.LATEST)).entries()))
        .isEqualTo(expected);
  }

  private void appendCommitted(String data) {
    append(data);
    runFor(ofSeconds(1));
  }

  /** Leaves time to record the boundary. */
  private void failOverAndAppend(ClusterNode successor) {
    failOver(successor);
    append("lost");
    runFor(ofMillis(100));
  }

  private void failOverWithoutBoundary() {
    dropBoundaries();
    failOverAndAppend(backup1);
  }

  /** Leaves {@code write} and {@code laterEntries} on the primary's disk, without their commit. */
  private void storeWrite(
      boolean acknowledged, Function<GemlogClient, Future<?>> write, String... laterEntries) {
    Caller writer = connectToPrimary();
    if (!acknowledged) {
      messages.select(Replicate.class).from(primary).drop();
    }
    List<Future<?>> results = new ArrayList<>(List.of(write.apply(writer.client())));
    for (String entry : laterEntries) {
      results.add(writer.client().append(LOG, encode(entry)));
    }
    if (acknowledged) {
      waitUntil(() -> results.stream().allMatch(result -> result.state() == Future.State.SUCCESS));
    } else {
      runFor(ofMillis(50));
      assertThat(results).noneMatch(Future::isDone);
    }
    writer.machine().crash();
  }

  private void salvageFormerPrimary() {
    wipe(backup1, backup2);
    messages.stopDropping();
    restart(primary, backup1, backup2);
    salvageAsAdvised();
  }

  private void assertSalvageYields(List<String> expectedEntries, List<String> expectedUnconfirmed) {
    salvageFormerPrimary();
    assertEveryReplicaHas(expectedEntries, expectedUnconfirmed);
  }

  private void assertEveryReplicaHas(
      List<String> expectedEntries, List<String> expectedUnconfirmed) {
    forEachSoleMember(
        () -> {
          assertThat(decode(readSurvivingEntries(LOG))).isEqualTo(expectedEntries);
          assertThat(readUnconfirmedEntries(LOG)).isEqualTo(expectedUnconfirmed);
        });
  }
}
