package io.gemlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.Commit;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.runtime.Settings;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with a backup that holds two uncommitted records of server 2, in stream 1. */
final class FollowerTest extends ReplicatorFixture {
  private static final ShardRecord FIRST = createRecord(1, 1, "a");
  private static final ShardRecord SECOND = createRecord(1, 2, "b");
  private static final ShardRecord THIRD = createRecord(1, 3, "c");

  @BeforeEach
  void startBackup() {
    startReplicator(Settings.DEFAULTS);
    installConfiguration(/* epoch= */ 1, 2, 1, 3);
    receiveStream(peer2, /* epoch= */ 1, /* streamId= */ 1, FIRST, SECOND);
  }

  @Test
  void acknowledgesARecordOnlyAfterItsSync() {
    machine.getDisk().stall(DISK_STALL);
    receiveFrom(peer2, new Replicate(SHARD, 1, 0, THIRD));
    assertThat(getAcknowledgedSequences(peer2)).endsWith(2L);

    simulation.runFor(DISK_STALL);

    assertThat(getAcknowledgedSequences(peer2)).endsWith(2L, 3L);
  }

  @Test
  void repeatedRecordIsNotAcknowledgedBeforeItsSync() {
    machine.getDisk().stall(DISK_STALL);
    receiveFrom(peer2, new Replicate(SHARD, 1, 0, THIRD));

    receiveStream(peer2, /* epoch= */ 1, /* streamId= */ 2, FIRST, SECOND, THIRD);

    assertThat(peer2.getMessages(Acknowledge.class)).endsWith(new Acknowledge(SHARD, 2, 2));
  }

  @Test
  void commitsOnlyWhatThePrimaryHasCommitted() {
    assertThat(getCommittedLogs()).isEmpty();

    receiveFrom(peer2, new Replicate(SHARD, 1, /* commitSequence= */ 1, THIRD));
    assertThat(getCommittedLogs()).containsExactly("a");

    receiveFrom(peer2, new Commit(SHARD, 1, /* commitSequence= */ 3));
    assertThat(getCommittedLogs()).containsExactly("a", "b", "c");
  }

  @Test
  void reportsAGapWithADuplicateAcknowledgment() {
    receiveFrom(peer2, new Replicate(SHARD, 1, 0, createRecord(1, 4, "d")));
    simulation.runFor(Duration.ofMillis(100));

    assertThat(getStorage().getLastPosition()).isEqualTo(SECOND.getPosition());
    assertThat(getAcknowledgedSequences(peer2)).endsWith(2L, 2L);
  }

  /** The primary may commit the second record on the acknowledgment of the first stream. */
  @Test
  void restartedStreamTruncatesNoAcknowledgedRecord() {
    receiveStream(peer2, /* epoch= */ 1, /* streamId= */ 2, FIRST);

    assertThat(getStorage().getLastPosition()).isEqualTo(SECOND.getPosition());
    assertThat(peer2.getMessages(Acknowledge.class)).endsWith(new Acknowledge(SHARD, 2, 1));
  }

  @Test
  void ignoresAStreamThatALaterOneHasReplaced() {
    receiveStream(peer2, /* epoch= */ 1, /* streamId= */ 2, FIRST, SECOND);

    receiveStream(peer2, /* epoch= */ 1, /* streamId= */ 1, FIRST, SECOND, THIRD);

    assertThat(getStorage().getLastPosition()).isEqualTo(SECOND.getPosition());
  }

  @Test
  void laterEpochFencesThePreviousPrimary() {
    installConfiguration(/* epoch= */ 2, 3, 1);
    List<Long> expectedSequences = getAcknowledgedSequences(peer2);

    receiveFrom(peer2, new Replicate(SHARD, 1, 0, THIRD));
    receiveStream(peer2, /* epoch= */ 1, /* streamId= */ 2, FIRST, SECOND, THIRD);

    assertThat(getStorage().getLastPosition()).isEqualTo(SECOND.getPosition());
    assertThat(getAcknowledgedSequences(peer2)).isEqualTo(expectedSequences);
  }

  @Test
  void doesNotAcknowledgeASyncThatEndsInALaterEpoch() {
    machine.getDisk().stall(DISK_STALL);
    receiveFrom(peer2, new Replicate(SHARD, 1, 0, THIRD));

    installConfiguration(/* epoch= */ 2, 3, 1);
    simulation.runFor(DISK_STALL);

    assertThat(getStorage().getDurableSequence()).isEqualTo(3);
    assertThat(getAcknowledgedSequences(peer2)).endsWith(2L);
  }

  @Test
  void truncatesFromTheFirstDivergentRecordAndSyncsItsReplacement() {
    receiveFrom(peer2, new Replicate(SHARD, 1, 0, THIRD));
    installConfiguration(/* epoch= */ 2, 3, 1);
    machine.getDisk().stall(DISK_STALL);

    receiveStream(peer3, /* epoch= */ 2, /* streamId= */ 1, FIRST, createRecord(2, 2, "d"));

    assertThat(getStorage().getLastPosition()).isEqualTo(new Position(2, 2));
    assertThat(getAcknowledgedSequences(peer3)).endsWith(1L);
    simulation.runFor(DISK_STALL);
    assertThat(getAcknowledgedSequences(peer3)).endsWith(2L);
    receiveFrom(peer3, new Commit(SHARD, 1, /* commitSequence= */ 2));
    assertThat(getCommittedLogs()).containsExactly("a", "d");
  }

  @Test
  void neitherAcknowledgesNorCommitsARecordThatTheStreamHasNotMatched() {
    installConfiguration(/* epoch= */ 2, 3, 1);

    receiveStream(peer3, /* epoch= */ 2, /* streamId= */ 1, FIRST);
    receiveFrom(peer3, new Commit(SHARD, 1, /* commitSequence= */ 2));

    assertThat(getAcknowledgedSequences(peer3)).endsWith(1L);
    assertThat(getCommittedLogs()).containsExactly("a");
  }

  private static List<Long> getAcknowledgedSequences(ScriptedPeer primary) {
    return primary.getMessages(Acknowledge.class).stream()
        .map(Acknowledge::durableSequence)
        .toList();
  }

  private List<String> getCommittedLogs() {
    return Stream.of("a", "b", "c", "d")
        .filter(log -> getStorage().getLogState(LogName.of(log)).exists())
        .toList();
  }
}
