package io.gemlog.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

class EpochBoundariesTest {
  private static final int MAX_LENGTH = 4;
  private static final EpochBoundaries FAILOVER =
      EpochBoundaries.EMPTY.withEpoch(3, new Position(2, 10), MAX_LENGTH);

  @Test
  void onlyRecordsAfterTheInheritedTailAreReplaced() {
    assertThat(isReplaced(FAILOVER, new Position(2, 11), 3)).isTrue();
    assertThat(isReplaced(FAILOVER, new Position(2, 10), 3)).isFalse();
    assertThat(isReplaced(FAILOVER, new Position(1, 5), 3)).isFalse();
    assertThat(isReplaced(FAILOVER, new Position(3, 99), 3)).isFalse();
  }

  @Test
  void laterPrimaryMayInheritWhatItsPredecessorLacked() {
    EpochBoundaries next = FAILOVER.withEpoch(4, new Position(2, 11), MAX_LENGTH);

    assertThat(isReplaced(FAILOVER, new Position(2, 11), 4)).isFalse();
    assertThat(isReplaced(next, new Position(2, 11), 4)).isFalse();
    assertThat(isReplaced(next, new Position(3, 11), 4)).isTrue();
  }

  @Test
  void nothingIsKnownBeforeAnUnrecordedEpoch() {
    EpochBoundaries next = FAILOVER.withEpoch(5, new Position(4, 20), MAX_LENGTH);

    assertThat(isReplaced(next, new Position(2, 11), 5)).isFalse();
    assertThat(isReplaced(next, new Position(4, 21), 5)).isTrue();
  }

  @Test
  void encodingSeparatesBoundariesFromRecoveryPoints() {
    Position tail = new Position(2, 10);
    RecoveryHistory history =
        RecoveryHistory.EMPTY
            .withPoint(new RecoveryPoint(4, tail, null, false), MAX_LENGTH)
            .withEpoch(4, tail, MAX_LENGTH);

    ByteReader reader = new ByteReader(ByteWriter.encode(2, history::writeTo));
    reader.setVersion(2);

    assertThat(RecoveryHistory.readFrom(reader)).isEqualTo(history);
  }

  @Test
  void boundariesThatAnEarlierLeaderMayHaveMergedProveNothing() {
    Position tail = new Position(3, 30);
    var merged = new EpochBoundaries(List.of(new Position(1, 10), new Position(3, 21)));
    RecoveryHistory history =
        new RecoveryHistory(
            List.of(new RecoveryPoint(5, tail, null, false)), ShardLineage.INITIAL, 0, merged);

    RecoveryHistory next = history.withEpoch(6, tail, /* maxLength= */ 8);

    assertThat(isReplaced(next.boundaries(), new Position(2, 15), 6)).isFalse();
  }

  private static boolean isReplaced(
      EpochBoundaries boundaries, Position record, long survivingEpoch) {
    return boundaries.coversRecord(record, new Position(survivingEpoch, 99))
        && !boundaries.isInherited(record);
  }
}
