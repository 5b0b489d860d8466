package io.gemlog.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.HistoryMark;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryArchiveTest {
  private static final int SHARD_COUNT = 16_000;
  private static final HistoryMark FIRST_MARK = new HistoryMark(0, 1, 1);

  private final RecoveryArchive archive = new RecoveryArchive();

  @Test
  void keepsACrashLoopOfOneShardInALargeCluster() {
    ShardConfiguration current = runCrashLoop(/* shard= */ 0, /* recoveryCount= */ 1_000);
    RecoveryArchive restored = new RecoveryArchive();
    restored.readFrom(new ByteReader(ByteWriter.encode(archive::writeTo)));

    assertThat(current.recoveries().points()).hasSize(8);
    assertThat(restored.getHistory(current).points()).hasSize(1_000);
    assertThat(restored.getHistory(current).lineage().containsMark(FIRST_MARK)).isTrue();
  }

  @Test
  void shardKeepsItsShareOfAFullArchive() {
    byte[] filler = new byte[RecoveryArchive.MAX_SHARED_BYTES + 1];
    archive.readFrom(
        new ByteReader(
            ByteWriter.encode(
                writer -> writer.writeVarLong(1).writeVarLong(1).writeBytes(filler))));

    RecoveryHistory whole = archive.getHistory(runCrashLoop(/* shard= */ 0, 1_000));

    assertThat(whole.points()).hasSizeBetween(64, 256);
    assertThat(whole.lineage().containsMark(FIRST_MARK)).isFalse();
    assertThat(whole.revealsLoss(new Position(1, 31))).isTrue();
  }

  private ShardConfiguration runCrashLoop(int shard, int recoveryCount) {
    int maxLength = RecoveryHistory.getMaxLength(SHARD_COUNT);
    ShardConfiguration current =
        new ShardConfiguration(shard, 1, 1, List.of(), List.of(), RecoveryHistory.EMPTY);
    for (int epoch = 3; epoch <= 2 * recoveryCount + 1; epoch += 2) {
      Position tail = new Position(epoch - 2, 10L * epoch);
      ShardConfiguration next =
          current.withRecoveries(
              current
                  .recoveries()
                  .withBranch(epoch, /* processId= */ -1, tail, maxLength)
                  .withPoint(new RecoveryPoint(epoch, tail, null, false), maxLength));
      archive.recordChange(current, next, SHARD_COUNT);
      current = next;
    }
    return current;
  }
}
