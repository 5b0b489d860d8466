package io.gemlog.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.shard.Position;
import org.junit.jupiter.api.Test;

final class RecoveryPointTest {
  private static final RecoveryPoint FIRST = RecoveryPoint.createSealed(5, new Position(3, 40));

  @Test
  void primaryWithRecordsMovesToANewSealedPosition() {
    assertThat(FIRST.getServingPosition(new Position(3, 38))).isEqualTo(FIRST.getSealedPosition());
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
