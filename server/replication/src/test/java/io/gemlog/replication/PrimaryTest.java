package io.gemlog.replication;

import static io.gemlog.replication.Primary.State.READ_ONLY;
import static io.gemlog.replication.Primary.State.SERVING;
import static io.gemlog.replication.Primary.State.STARTING;
import static io.gemlog.replication.Primary.State.STOPPED;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.Confirmation;
import io.gemlog.protocol.message.PeerMessage.ConfirmationRequest;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.PeerMessage.StartStream;
import io.gemlog.protocol.message.PeerMessage.ViewMarker;
import io.gemlog.protocol.shard.Position;
import io.gemlog.runtime.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A primary begins its epoch with an empty record, so the first append has sequence 2. */
final class PrimaryTest extends ReplicatorFixture {
  private final List<String> readEvents = new ArrayList<>();

  @Test
  void servesOnceEveryBackupHoldsTheFirstRecordOfTheEpoch() {
    startReplicator(Settings.DEFAULTS);
    installConfiguration(/* epoch= */ 1, 1, 2, 3);
    acknowledgeSequence(1, peer2);
    assertThat(getPrimary().getState()).isEqualTo(STARTING);

    acknowledgeSequence(1, peer3);

    assertThat(getListener().states).containsExactly(SERVING);
    assertThat(getPrimary().findAppendDelay()).isNull();
  }

  @Test
  void commitsInOrderWhatEveryBackupHasAcknowledged() {
    startServing();
    appendToLogs("a", "b", "c");
    acknowledgeSequence(4, peer2);
    assertThat(getListener().committedLogs).isEmpty();

    acknowledgeSequence(3, peer3);

    assertThat(getListener().committedLogs).containsExactly("a", "b");
    assertThat(getListener().reportedCommitSequence).isEqualTo(3);
  }

  @Test
  void isTickedOnlyWhileItHasWork() {
    startServing();
    simulation.runFor(Duration.ofMillis(300));
    assertThat(countTicksInOneSecond()).isZero();

    getListener().busy = true;
    runOnLoop(getPrimary()::activate);
    assertThat(countTicksInOneSecond()).isEqualTo(10);

    getListener().busy = false;
    assertThat(countTicksInOneSecond()).isEqualTo(1);
    appendToLogs("a");
    assertThat(countTicksInOneSecond()).isEqualTo(10);
  }

  @Test
  void isTickedByTheSweepWithoutWork() {
    startServing();
    simulation.runFor(Duration.ofMillis(300));
    getListener().tickCount = 0;

    simulation.runFor(Duration.ofSeconds(20));

    assertThat(getListener().tickCount).isEqualTo(2);
  }

  private int countTicksInOneSecond() {
    getListener().tickCount = 0;
    simulation.runFor(Duration.ofSeconds(1));
    return getListener().tickCount;
  }

  @Test
  void commitWaitsForTheLocalSync() {
    startServing();
    machine.getDisk().stall(DISK_STALL);
    appendToLogs("a");
    acknowledgeSequence(2, peer2, peer3);
    assertThat(getListener().committedLogs).isEmpty();

    simulation.runFor(DISK_STALL);

    assertThat(getListener().committedLogs).containsExactly("a");
  }

  @Test
  void commitWaitsForAStalledBackupUntilAConfigurationRemovesIt() {
    startServing();
    appendToLogs("a");
    acknowledgeSequence(2, peer2);
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(getListener().committedLogs).isEmpty();

    installConfiguration(/* epoch= */ 1, 1, 2);

    assertThat(getListener().committedLogs).containsExactly("a");
    assertThat(getPrimary().getCopyCount()).isEqualTo(2);
    assertThat(listeners).hasSize(1);
  }

  @Test
  void duplicateAcknowledgmentRestartsTheStreamAndInvalidatesTheOldOne() {
    startServing();
    appendToLogs("a");
    acknowledgeSequence(2, peer3);
    long oldStreamId = getStreamId(peer2);

    acknowledgeSequence(1, peer2);
    receiveFrom(peer2, new Acknowledge(SHARD, oldStreamId, 2));

    assertThat(getSentPositions(peer2)).extracting(Position::sequence).containsExactly(1L, 2L, 2L);
    assertThat(getListener().committedLogs).isEmpty();
    acknowledgeSequence(2, peer2);
    assertThat(getListener().committedLogs).containsExactly("a");
  }

  @Test
  void inheritedRecordCommitsOnlyWithTheFirstRecordOfTheEpoch() {
    inheritRecord(Settings.DEFAULTS);
    assertThat(getSentPositions(peer3)).containsExactly(new Position(1, 1), new Position(2, 2));
    acknowledgeSequence(1, peer3);
    assertThat(getListener().committedLogs).isEmpty();
    assertThat(getPrimary().getState()).isEqualTo(STARTING);

    acknowledgeSequence(2, peer3);

    assertThat(getListener().committedLogs).containsExactly("inherited");
    assertThat(getListener().states).containsExactly(SERVING);
  }

  @Test
  void isReadOnlyWithUndecidedLogsBelowMinReplicas() {
    inheritRecord(Settings.DEFAULTS.with(ReplicationSettings.MIN_REPLICAS, 3));
    acknowledgeSequence(2, peer3);
    assertThat(getListener().committedLogs).isEmpty();
    assertThat(getPrimary().getUndecidedLogs()).containsExactly(LogName.of("inherited"));
    assertThat(getPrimary().findAppendDelay()).contains("min-replicas=3");

    installConfiguration(/* epoch= */ 2, 1, 3, 2);
    acknowledgeSequence(2, peer2);

    assertThat(getListener().states).containsExactly(READ_ONLY, SERVING);
    assertThat(getListener().committedLogs).containsExactly("inherited");
    assertThat(getPrimary().getUndecidedLogs()).isEmpty();
  }

  @Test
  void laterEpochStopsCommitsAndAbortsReads() {
    startServing();
    appendToLogs("a");
    startRead("read");

    installConfiguration(/* epoch= */ 2, 2, 1, 3);
    acknowledgeSequence(2, peer2, peer3);
    confirmLastRound(peer2, peer3);

    assertThat(getListener().states).containsExactly(SERVING, STOPPED);
    assertThat(getListener().committedLogs).isEmpty();
    assertThat(readEvents).containsExactly("read aborted");
  }

  @Test
  void readWaitsForTheConfirmationOfEveryBackup() {
    startServing();
    startRead("read");
    confirmLastRound(peer2);
    assertThat(readEvents).isEmpty();

    confirmLastRound(peer3);

    assertThat(readEvents).containsExactly("read confirmed");
  }

  @Test
  void readsThatArriveDuringARoundShareTheNextRound() {
    startServing();
    List.of("first", "second", "third").forEach(this::startRead);

    confirmLastRound(peer2, peer3);
    assertThat(readEvents).containsExactly("first confirmed");

    confirmLastRound(peer2, peer3);
    assertThat(readEvents)
        .containsExactly("first confirmed", "second confirmed", "third confirmed");
    assertThat(peer2.getMessages(ConfirmationRequest.class)).hasSize(2);
  }

  @Test
  void confirmationFromAViewWithALaterEpochConfirmsNoRead() {
    startServing();
    startRead("read");
    receiveFrom(peer2, new ViewMarker(getNextViewIndex()));
    confirmLastRound(peer2, peer3);

    installConfiguration(/* epoch= */ 2, 2, 3);

    assertThat(readEvents).containsExactly("read aborted");
  }

  @Test
  void soleMemberNeitherCommitsNorConfirmsWithoutTheControllers() {
    startServing();
    installConfiguration(/* epoch= */ 1, 1);

    appendToLogs("a");
    startRead("read");
    simulation.runFor(Duration.ofMinutes(1));

    assertThat(getListener().committedLogs).isEmpty();
    assertThat(readEvents).containsExactly("read aborted");
  }

  private void startServing() {
    startReplicator(Settings.DEFAULTS);
    installConfiguration(/* epoch= */ 1, 1, 2, 3);
    acknowledgeSequence(1, peer2, peer3);
  }

  /** Replaces server 2 as the primary, with one uncommitted record and server 3 as the backup. */
  private void inheritRecord(Settings settings) {
    startReplicator(settings);
    installConfiguration(/* epoch= */ 1, 2, 1, 3);
    receiveStream(peer2, /* epoch= */ 1, /* streamId= */ 1, createRecord(1, 1, "inherited"));
    installConfiguration(/* epoch= */ 2, 1, 3);
  }

  private void appendToLogs(String... logs) {
    runOnLoop(
        () -> List.of(logs).forEach(log -> getPrimary().appendRecord(null, createAppend(log))));
  }

  private void startRead(String name) {
    ReadCallback callback =
        new ReadCallback() {
          @Override
          public void onConfirmed() {
            readEvents.add(name + " confirmed");
          }

          @Override
          public void onAborted() {
            readEvents.add(name + " aborted");
          }
        };
    runOnLoop(() -> getPrimary().confirmRead(callback));
  }

  private void acknowledgeSequence(long sequence, ScriptedPeer... backups) {
    for (ScriptedPeer backup : backups) {
      receiveFrom(backup, new Acknowledge(SHARD, getStreamId(backup), sequence));
    }
  }

  private void confirmLastRound(ScriptedPeer... backups) {
    for (ScriptedPeer backup : backups) {
      long round = backup.getMessages(ConfirmationRequest.class).getLast().round();
      receiveFrom(backup, new Confirmation(round));
    }
  }

  private static long getStreamId(ScriptedPeer backup) {
    return backup.getMessages(StartStream.class).getLast().streamId();
  }

  private static List<Position> getSentPositions(ScriptedPeer backup) {
    return backup.getMessages(Replicate.class).stream()
        .map(message -> message.record().getPosition())
        .toList();
  }

  private RecordingListener getListener() {
    return listeners.getLast();
  }

  private Primary getPrimary() {
    return getListener().primary;
  }
}
