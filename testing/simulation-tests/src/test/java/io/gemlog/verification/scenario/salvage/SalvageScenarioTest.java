package io.gemlog.verification.scenario.salvage;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.verification.scenario.RecordingSubscriber;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A salvage keeps every entry that any surviving disk holds, whatever interrupts it. */
final class SalvageScenarioTest extends ShardScenario {
  SalvageScenarioTest() {
    super(
        /* serverCount= */ 3, SERVER_SETTINGS.with(ReplicationSettings.TRANSFER_PAGE_SIZE, "1KiB"));
  }

  @Test
  void removedReplicaKeepsItsUncommittedTailThroughAChangeOfPrimary() {
    assertThat(append("b").copyCount()).isEqualTo(3);
    removeBackup2();
    failOver(backup1);
    append("lost");
    wipe(primary, backup1);
    restart(primary, backup1, backup2);

    salvageAsAdvised();

    assertEveryReplicaIsSealedWith("a", "b");
  }

  @Test
  void entriesOnBothSidesOfAGapAreReadable() {
    append("b");
    loseAllButAWitnessAfterAGap();

    salvageAsAdvised();

    assertThat(readSurvivingEntries(LOG)).map(Entry::number).containsExactly(1L, 2L, 4L);
    RecordingSubscriber subscriber = RecordingSubscriber.subscribe(client, LOG, 1);
    assertSealed(subscriber.completion);
    assertThat(decode(subscriber.entries)).containsExactly("a", "b");
    assertEveryReplicaIsSealedWith("a", "b", "witnessed");
  }

  @Test
  void gapOfTenMillionEntriesHidesNoEntry() {
    List<byte[]> batch = Collections.nCopies(10_000, new byte[0]);
    loseAllButAWitnessAfter(
        () -> IntStream.range(0, 1_000).forEach(_ -> awaitResult(client.appendBatch(LOG, batch))));

    salvageAsAdvised();

    assertThat(readSurvivingEntries(LOG)).map(Entry::number).containsExactly(1L, 10_000_002L);
    for (long lostNumber : List.of(2L, 5_000_000L, 10_000_001L)) {
      assertSealed(RecordingSubscriber.subscribe(client, LOG, lostNumber).completion);
      assertThat(decode(awaitSurvivingSlice(client.read(LOG, lostNumber, 1)).entries()))
          .containsExactly("witnessed");
    }
    assertEveryReplicaIsSealedWith("a", "witnessed");
  }

  @Test
  void gapAcrossAnAcceptedLossIsNotReportedAsTrimmed() {
    loseAllButAWitnessAfterAGap();
    salvageAsAdvised();
    recoverCluster();
    acceptLoss();
    loseAllButAWitnessAfter(
        () -> {
          awaitResult(client.delete(LOG));
          append("lost");
        });

    salvageAsAdvised();

    assertSealed(RecordingSubscriber.subscribe(client, LOG, 1_000_000_000_001L).completion);
    assertEveryReplicaIsSealedWith("a", "witnessed", "witnessed");
  }

  @Test
  void lostFirstEntryIsNotReportedAsTrimmed() {
    awaitResult(client.delete(LOG));
    loseAllButAWitnessAfterAGap();

    salvageAsAdvised();

    assertSealed(RecordingSubscriber.subscribe(client, LOG, 2).completion);
    assertEveryReplicaIsSealedWith("witnessed");
  }

  @Test
  void replacedTailDoesNotHideAWitnessedEntryWithTheSameNumber() {
    storeUncommitted(List.of("replaced-2", "replaced-3", "replaced-4"), backup1);
    powerOff(backup2);
    failOver(backup1);
    messages.stopDropping();
    loseAllButAWitnessAfterAGap();

    salvageAsAdvised();

    List<Entry> entries = readSurvivingEntries(LOG);
    assertThat(decode(entries)).startsWith("a").endsWith("witnessed");
    assertThat(entries.getLast().number()).isEqualTo(3);
  }

  @Test
  void salvageIsRefusedWhileAFormerMemberIsDown() {
    loseSoleMemberWithBackup1Down();
    runFor(ofSeconds(10));
    assertThatThrownBy(() -> awaitResult(cluster.getAdmin().salvage(0)))
        .hasMessageContaining(backup1.toString());

    restart(backup1);
    salvageAsAdvised();

    assertEveryReplicaIsSealedWith("a", "b", "c");
  }

  @Test
  void salvageWaitsForAFormerMemberThatStopsAfterTheCommand() {
    loseSoleMemberWithBackup1Down();
    restart(backup1);
    runFor(ofSeconds(5));
    powerOff(backup1);

    cluster.getAdmin().salvage(0);
    runFor(ofSeconds(10));

    assertThat(waitForBlockedShard().reason()).startsWith("waiting for the disk of " + backup1);
    assertEveryReplicaIsSealedWith("a", "b", "c");
  }

  @Test
  void longerReplicaThatWasDeclaredLostKeepsItsEntriesUntilTheLossIsAccepted() {
    loseSoleMemberWithBackup1Down();
    declareLost(backup1);
    salvageAsAdvised();
    assertThat(decode(readSurvivingEntries(LOG))).containsExactly("a", "b");

    restart(backup1);
    runFor(ofSeconds(30));

    assertThat(waitForBlockedShard().reason()).contains(backup1.toString());
    assertThat(readDisk(backup1)).containsExactly("a", "b", "c");
    acceptLoss();
    assertEveryReplicaIsSealedWith("a", "b");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 5, 10, 100, 2_000})
  void powerLossDuringTheSalvageLosesNoSurvivingEntry(int delayMillis) {
    append("b");
    loseAllButAWitnessAfterAGap();
    salvageAsAdvised();
    runFor(ofMillis(delayMillis));

    powerOff(primary, backup1, backup2);

    assertEveryReplicaIsSealedWith("a", "b", "witnessed");
  }

  @Test
  void mergeOnAStalledDiskIsNotServed() {
    loseSoleMemberWithBackup1Down();
    restart(backup1);
    runFor(ofSeconds(5));
    backup1.getDisk().stall(ofSeconds(3));
    cluster.getAdmin().salvage(0);
    assertPending(client.read(LOG, 1, 10));

    powerOff(backup1);

    assertEveryReplicaIsSealedWith("a", "b", "c");
  }

  @Test
  void membersAgreeAfterTwoServersMergedDifferentEntries() {
    loseSoleMemberWithBackup1Down();
    restart(backup1);
    runFor(ofSeconds(5));
    var proposals = selectProposals(backup1).drop();
    cluster.getAdmin().salvage(0);
    waitUntil(proposals::wasSent);
    powerOff(backup1);
    declareLost(backup1);
    assertThat(decode(readSurvivingEntries(LOG))).containsExactly("a", "b");

    restart(backup1);

    assertThat(waitForBlockedShard().reason()).contains(backup1.toString());
    acceptLoss();
    assertEveryReplicaIsSealedWith("a", "b");
  }

  @Test
  void lossOfTheOnlySealedCopyFallsBackToTheOtherReplicas() {
    loseSoleMemberWithBackup1Down();
    restart(backup1);
    var fetches = messages.select(FetchChanges.class).drop();
    salvageAsAdvised();
    assertThat(decode(readSurvivingEntries(LOG))).containsExactly("a", "b", "c");
    runFor(ofSeconds(3));
    wipe(backup1);
    restart(backup1);
    fetches.stopDropping();

    salvageAsAdvised();

    assertEveryReplicaIsSealedWith("a", "b");
  }

  @Test
  void copyOfTheSealThatNeverJoinedRecoversTheShard() {
    loseSoleMemberWithBackup1Down();
    restart(backup1);
    var fetches = messages.select(FetchChanges.class).drop();
    salvageAsAdvised();
    waitForMembers(backup1);
    var proposals = selectProposals(backup1).drop();
    fetches.stopDropping();
    waitUntil(proposals::wasSent);

    wipe(backup1);

    assertEveryReplicaIsSealedWith("a", "b", "c");
  }

  @Test
  void membersAgreeAfterASalvageThatFindsAPartialTransfer() {
    append("b");
    removeBackup2();
    append("c");
    powerOff(backup1);
    waitForMembers(primary);
    IntStream.range(0, 30).forEach(index -> append(index + ".".repeat(1_000)));
    transferPages(backup2, 5);
    wipe(primary);
    restart(primary, backup1, backup2);

    salvageAsAdvised();

    String[] entries = decode(readSurvivingEntries(LOG)).toArray(String[]::new);
    assertThat(entries).startsWith("a", "b", "c");
    assertEveryReplicaIsSealedWith(entries);
  }

  private void loseAllButAWitnessAfterAGap() {
    loseAllButAWitnessAfter(() -> append("lost"));
  }

  /** Leaves backup2 with its replica and, after {@code lostWrites}, a segment with "witnessed". */
  private void loseAllButAWitnessAfter(Runnable lostWrites) {
    powerOff(backup2);
    lostWrites.run();
    var fetches = messages.select(FetchChanges.class).drop();
    restart(backup2);
    waitUntil(() -> getConfiguration().findWitness(backup2.getId()) != null);
    runFor(ofMillis(100));
    append("witnessed");
    wipe(primary, backup1);
    fetches.stopDropping();
    restart(primary, backup1);
  }

  /** Leaves backup2 with "a" and "b". Backup1 has committed "c" too. */
  private void loseSoleMemberWithBackup1Down() {
    append("b");
    removeBackup2();
    append("c");
    runFor(ofSeconds(1));
    powerOff(backup1);
    append("lost");
    wipe(primary);
    restart(primary, backup2);
  }
}
