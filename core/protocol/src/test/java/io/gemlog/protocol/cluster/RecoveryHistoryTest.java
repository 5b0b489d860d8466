package io.gemlog.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryHistoryTest {
  private static final int MAX_LENGTH = RecoveryHistory.getMaxLength(/* shardCount= */ 1);
  private static final Position TAIL = new Position(3, 10);
  private static final Position SEAL = new Position(4, (1L << 32) + 2);
  private static final RecoveryHistory RECOVERED =
      RecoveryHistory.EMPTY.withPoint(new RecoveryPoint(5, TAIL, null, false), MAX_LENGTH);
  private static final RecoveryHistory SALVAGED =
      RecoveryHistory.EMPTY.withPoint(new RecoveryPoint(5, TAIL, SEAL, false), MAX_LENGTH);

  @Test
  void recoveryAdmitsItsPrefixesAndLaterEpochs() {
    assertThat(List.of(Position.ZERO, new Position(2, 7), TAIL, new Position(5, 11)))
        .allMatch(RECOVERED::admitsPosition)
        .noneMatch(RECOVERED::revealsLoss);
  }

  @Test
  void commitBeyondAnEarlierRecoveryRevealsALoss() {
    RecoveryHistory twice =
        RECOVERED.withPoint(new RecoveryPoint(7, new Position(5, 90), null, false), MAX_LENGTH);
    assertThat(List.of(new Position(3, 11), new Position(4, 9)))
        .allMatch(twice::revealsLoss)
        .noneMatch(twice::admitsPosition)
        .noneMatch(twice.withLossAccepted()::revealsLoss)
        .noneMatch(twice.withLossAccepted()::admitsPosition);
  }

  @Test
  void commitBeyondARecoveryRevealsALossAfterAnyNumberOfLaterOnes() {
    RecoveryHistory history = RECOVERED;
    for (int epoch = 7; epoch < 1_000; epoch += 2) {
      Position tail = new Position(epoch - 2, 10L * epoch);
      history = history.withPoint(new RecoveryPoint(epoch, tail, null, false), MAX_LENGTH);
    }
    assertThat(history.points()).hasSize(256);
    assertThat(history.revealsLoss(new Position(3, 11))).isTrue();
    assertThat(List.of(TAIL, new Position(997, 9_990))).allMatch(history::admitsPosition);
  }

  @Test
  void replicaThatMissesACrashLoopIsAdmitted() {
    RecoveryHistory history = RECOVERED;
    for (int epoch = 7; epoch < 100; epoch += 2) {
      Position tail = new Position(epoch - 2, 10L * epoch);
      history = history.withPoint(new RecoveryPoint(epoch, tail, null, false), MAX_LENGTH);
    }
    assertThat(history.admitsPosition(new Position(5, 20))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {240, 512, 16_000, Limits.MAX_SHARD_COUNT})
  void historiesOfAllShardsFitAQuarterOfAFrame(int shardCount) {
    int maxLength = RecoveryHistory.getMaxLength(shardCount);
    RecoveryHistory history = RECOVERED;
    for (int epoch = 7; epoch < 1_000; epoch += 2) {
      Position tail = new Position(epoch - 2, 1_000_000L * epoch);
      history =
          history
              .withBranch(epoch, /* processId= */ -1, tail, maxLength)
              .withPoint(new RecoveryPoint(epoch, tail, null, false), maxLength);
    }

    assertThat(shardCount * ByteWriter.encode(2, history::writeTo).length)
        .isLessThan(Limits.MAX_FRAME_BYTES / 4);
    assertThat(history.revealsLoss(new Position(3, 11))).isTrue();
    assertThat(history.admitsPosition(history.getLatestPoint().tail())).isTrue();
  }

  @Test
  void memberThatStoresNothingInALongCrashLoopIsAdmitted() {
    assertAdmitsCommitAfterCrashLoop(/* storesRecords= */ false);
  }

  @Test
  void replicaThatMissesMoreRecoveriesThanTheViewListsIsAdmittedByTheWholeHistory() {
    RecoveryHistory latest = RECOVERED;
    RecoveryHistory whole = RECOVERED;
    for (int epoch = 7; epoch < 1_000; epoch += 2) {
      latest = addRecovery(latest, epoch);
      whole = whole.extendWith(latest);
    }

    Position commit = new Position(5, 20);
    assertThat(latest.mayClassifyDifferently(commit, commit)).isTrue();
    assertThat(whole.omitPointsBefore(commit).admitsPosition(commit)).isTrue();
    assertThat(whole.lineage().containsMark(new HistoryMark(0, 5, 20))).isTrue();
    assertThat(List.of(new Position(3, 11), new Position(5, 71)))
        .allMatch(whole::revealsLoss)
        .noneMatch(whole.extendWith(latest.withLossAccepted())::revealsLoss);
    assertThat(whole.limitLength(MAX_LENGTH)).isEqualTo(latest);
  }

  @Test
  void wholeHistoryIsDiscardedForOneThatDoesNotContinueIt() {
    RecoveryHistory earlier = addRecovery(RECOVERED, 7);
    RecoveryHistory whole = addRecovery(earlier, 9);
    RecoveryHistory diverged = addRecovery(earlier, 11);

    assertThat(whole.extendWith(earlier)).isEqualTo(earlier);
    assertThat(whole.extendWith(diverged)).isEqualTo(diverged);
  }

  private static RecoveryHistory addRecovery(RecoveryHistory history, int epoch) {
    Position tail = new Position(epoch - 2, 10L * epoch);
    return history
        .withBranch(epoch, /* processId= */ -1, tail, MAX_LENGTH)
        .withPoint(new RecoveryPoint(epoch, tail, null, false), MAX_LENGTH);
  }

  @Test
  void tailThatALaterRecoveryReplacedIsNotInherited() {
    Position inherited = new Position(1, 5);
    Position replaced = new Position(3, 10);
    Position latest = new Position(4, 12);
    ShardLineage lineage =
        ShardLineage.INITIAL
            .withBranch(3, 1, inherited, MAX_LENGTH)
            .withBranch(6, 1, replaced, MAX_LENGTH)
            .withBranch(8, 1, latest, MAX_LENGTH);

    assertThat(lineage.listInheritedTails()).containsExactlyInAnyOrder(inherited, latest);
  }

  @Test
  void memberThatCommitsNothingInALongCrashLoopIsAdmitted() {
    assertAdmitsCommitAfterCrashLoop(/* storesRecords= */ true);
  }

  private static void assertAdmitsCommitAfterCrashLoop(boolean storesRecords) {
    Position commit = new Position(5, 20);
    Position tail = commit;
    RecoveryHistory history = RECOVERED;
    for (int epoch = 7; epoch < 1_000; epoch += 2) {
      history = history.withPoint(new RecoveryPoint(epoch, tail, null, false), MAX_LENGTH);
      tail = storesRecords ? new Position(epoch, tail.sequence() + 1) : tail;
    }

    assertThat(history.omitPointsBefore(tail).admitsPosition(commit)).isTrue();
    assertThat(history.revealsLoss(new Position(3, 11))).isTrue();
    assertThat(history.points()).hasSize(MAX_LENGTH);
  }

  @Test
  void boundariesOfVersion2AreNoPoints() {
    RecoveryPoint boundary = new RecoveryPoint(0, TAIL, null, /* accepted= */ true);
    RecoveryHistory expected = RECOVERED.withImportedLoss(1_000_000_000_000L);
    List<RecoveryPoint> stored =
        Stream.concat(Stream.of(boundary), expected.points().stream()).toList();
    byte[] encoded =
        ByteWriter.encode(
            2,
            new RecoveryHistory(stored, expected.lineage(), expected.importedGapCount())::writeTo);

    assertThat(RecoveryHistory.readFrom(new ByteReader(encoded).setVersion(2)).points())
        .isEqualTo(expected.points());
  }

  @Test
  void salvageAdmitsOnlyCopiesOfItsSeal() {
    assertThat(List.of(Position.ZERO, SEAL, new Position(5, SEAL.sequence() + 1)))
        .allMatch(SALVAGED::admitsPosition);
    assertThat(
            List.of(
                TAIL, new Position(4, SEAL.sequence() - 1), new Position(4, SEAL.sequence() + 1)))
        .noneMatch(SALVAGED::admitsPosition);
    assertThat(SALVAGED.revealsLoss(TAIL)).isFalse();
  }

  @Test
  void sealOutlivesAnyNumberOfRecoveries() {
    RecoveryHistory history = SALVAGED;
    for (int epoch = 10; epoch < 1_000; epoch++) {
      history =
          history.withPoint(
              new RecoveryPoint(epoch, new Position(5, SEAL.sequence() + 1), null, false),
              MAX_LENGTH);
    }
    assertThat(history.points()).hasSize(256);
    assertThat(history.getSeal()).isEqualTo(SEAL);
    assertThat(history.isSealed()).isTrue();
    assertThat(history.withLossAccepted().isSealed()).isFalse();
  }

  @Test
  void secondSealOfVersion1KeepsItsPositionAndEncoding() {
    Position end = new Position(3, (2L << 50) + 10);
    RecoveryPoint point = RecoveryPoint.ofVersion1(6, end, true);
    assertThat(point.tail()).isEqualTo(TAIL);
    assertThat(point.seal()).isEqualTo(new Position(6, (1L << 62) + end.sequence()));
    assertThat(RecoveryPoint.readFrom(new ByteReader(ByteWriter.encode(1, point::writeTo))))
        .isEqualTo(point);
  }
}
