package io.gemlog.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.shard.Position;
import org.junit.jupiter.api.Test;

final class RecoveryPointTest {
  private static final RecoveryPoint FIRST = RecoveryPoint.createSealed(5, new Position(3, 40));

  @Test
  void primaryWithRecordsMovesToANewSealedPosition() {
    assertThat(FIRST.getServingPosition(new Position(3, 40))).isEqualTo(FIRST.getSealedPosition());
  }

  @Test
  void primaryThatDroppedItsRecordsDoesNotClaimTheTail() {
    Position position = FIRST.getServingPosition(Position.ZERO);

    assertThat(FIRST.isExtendedBy(position)).isTrue();
    assertThat(RecoveryPoint.getRecordSequence(position)).isZero();
  }

  @Test
  void primaryBelowTheTailKeepsItsRecordCount() {
    Position position = FIRST.getServingPosition(new Position(3, 38));

    assertThat(FIRST.isExtendedBy(position)).isTrue();
    assertThat(RecoveryPoint.getRecordSequence(position)).isEqualTo(38);
  }

  @Test
  void salvageFromAnExtenderAssignsANewPositionWithTheSameTail() {
    Position extended = FIRST.getExtendedPosition(new Position(3, 45));

    RecoveryPoint second = RecoveryPoint.createSealed(7, extended);

    assertThat(second.getSealedPosition().sequence()).isGreaterThan(extended.sequence());
    assertThat(second.getServingPosition(extended)).isEqualTo(second.getSealedPosition());
    assertThat(second.admitsPosition(extended)).isFalse();
    assertThat(second.getTailSequence()).isEqualTo(45);
  }

  @Test
  void primaryStaysAtTheSealedPositionThatItHolds() {
    RecoveryPoint second = RecoveryPoint.createSealed(7, FIRST.getSealedPosition());

    assertThat(second.getServingPosition(FIRST.getSealedPosition()))
        .isEqualTo(FIRST.getSealedPosition());
  }

  @Test
  void primaryThatCopiedAnEarlierSealMovesBeyondTheNewOneOnce() {
    RecoveryPoint second = RecoveryPoint.createSealed(7, Position.ZERO);

    Position position = second.getServingPosition(FIRST.getSealedPosition());

    assertThat(position.sequence()).isGreaterThan(FIRST.getSealedPosition().sequence());
    assertThat(second.isExtendedBy(position)).isTrue();
    assertThat(second.getServingPosition(position)).isEqualTo(position);
  }

  @Test
  void primaryThatDroppedASealDoesNotClaimItsPosition() {
    RecoveryPoint second = RecoveryPoint.createSealed(7, FIRST.getSealedPosition());

    assertThat(second.isExtendedBy(second.getServingPosition(Position.ZERO))).isTrue();
  }
}
