package io.gemlog.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import org.junit.jupiter.api.Test;

final class ShardLineageTest {
  private static final int MAX_ANCESTORS = 16;
  private static final ShardLineage RECOVERED =
      ShardLineage.INITIAL.withBranch(
          /* epoch= */ 5, /* processId= */ -1, new Position(3, 80), MAX_ANCESTORS);

  @Test
  void containsOnlyWhatEveryLaterRecoveryInherited() {
    assertThat(RECOVERED.containsMark(new HistoryMark(0, 3, 80))).isTrue();
    assertThat(RECOVERED.containsMark(new HistoryMark(0, 3, 81))).isFalse();
    assertThat(RECOVERED.containsMark(new HistoryMark(0, 4, 70))).isFalse();

    ShardLineage rolledBack = RECOVERED.withBranch(7, -1, new Position(3, 60), MAX_ANCESTORS);
    assertThat(rolledBack.containsMark(new HistoryMark(0, 3, 70))).isFalse();
  }

  @Test
  void commitThatALaterRecoveryInheritedIsNotOmitted() {
    // The branch of epoch 5 committed nothing, and the next found more records of epoch 3.
    ShardLineage extended = RECOVERED.withBranch(7, -1, new Position(3, 90), MAX_ANCESTORS);

    assertThat(RECOVERED.omitsCommit(new Position(3, 85))).isTrue();
    assertThat(extended.omitsCommit(new Position(3, 85))).isFalse();
    assertThat(extended.omitsCommit(new Position(3, 91))).isTrue();
    assertThat(
            RECOVERED
                .withBranch(7, -1, new Position(5, 90), MAX_ANCESTORS)
                .omitsCommit(new Position(3, 85)))
        .isTrue();
  }

  @Test
  void cursorWithoutABranchIsOfTheLastOneBeforeTheUpgrade() {
    ShardLineage stored =
        ShardLineage.readFrom(
            new ByteReader(ByteWriter.encode(2, RECOVERED::writeTo)).setVersion(2));
    ShardLineage upgraded = stored.withBranch(7, -1, new Position(6, 90), MAX_ANCESTORS);

    assertThat(upgraded.findInheritedSequence(0)).isEqualTo(90);
    assertThat(
            ShardLineage.readFrom(
                new ByteReader(ByteWriter.encode(3, upgraded::writeTo)).setVersion(3)))
        .isEqualTo(upgraded);
    assertThat(
            RECOVERED
                .withBranch(7, -1, new Position(6, 90), MAX_ANCESTORS)
                .findInheritedSequence(0))
        .isEqualTo(80);
    assertThat(RECOVERED.findInheritedSequence(upgraded.branchId())).isZero();
  }

  @Test
  void distinguishesTwoRecoveriesWithOneEpoch() {
    ShardLineage other =
        ShardLineage.INITIAL.withBranch(5, Long.MAX_VALUE, new Position(3, 80), MAX_ANCESTORS);
    HistoryMark mark = new HistoryMark(other.branchId(), 5, 81);

    assertThat(RECOVERED.containsMark(mark)).isFalse();
    assertThat(RECOVERED.predatesMark(mark)).isFalse();
    assertThat(ShardLineage.INITIAL.predatesMark(mark)).isTrue();
  }

  @Test
  void refusesTheMarkOfAForgottenBranch() {
    HistoryMark mark = new HistoryMark(0, 1, 1);
    ShardLineage lineage = ShardLineage.INITIAL;
    for (int epoch = 1; epoch <= MAX_ANCESTORS + 1; epoch++) {
      assertThat(lineage.containsMark(mark)).isTrue();
      lineage = lineage.withBranch(epoch + 1, -1, new Position(epoch, epoch), MAX_ANCESTORS);
    }
    assertThat(lineage.containsMark(mark)).isFalse();
  }
}
