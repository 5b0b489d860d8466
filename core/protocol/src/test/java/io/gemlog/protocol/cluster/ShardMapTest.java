package io.gemlog.protocol.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.UnconfirmedLogNames;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ShardMapTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 120, 16_000})
  void aSplitMovesOnlyTheUpperHalfOfItsParentToItsChild(int initialCount) {
    Random random = new Random(initialCount);
    ShardMap map = ShardMap.ofInitialCount(initialCount);
    for (int step = 0; step < 200; step++) {
      int child = map.getShardCount();
      int parent = random.nextBoolean() ? child - 1 : random.nextInt(child);
      if (!map.isSplittable(parent)) {
        continue;
      }
      ShardMap next = map.withSplits(List.of(parent));
      HashRange lower = next.getRange(parent);
      HashRange upper = next.getRange(child);

      assertThat(new HashRange(lower.start(), upper.end())).isEqualTo(map.getRange(parent));
      assertThat(lower.end()).isEqualTo(upper.start());
      assertThat(next.getShardOfHash(lower.start())).isEqualTo(parent);
      assertThat(next.getShardOfHash(lower.end() - 1)).isEqualTo(parent);
      assertThat(next.getShardOfHash(upper.start())).isEqualTo(child);
      assertThat(next.getShardOfHash(upper.end() - 1)).isEqualTo(child);
      assertThat(next.getRangeVersion(parent)).isEqualTo(child + 1);
      assertThat(next.continues(map)).isTrue();
      assertThat(map.continues(next)).isFalse();
      LogName name = LogName.of("doc/" + step);
      assertThat(next.getAncestor(next.getShard(name), child)).isEqualTo(map.getShard(name));
      assertThat(next.getInitialShard(next.getShard(name)))
          .isEqualTo(name.getRangeIndex(initialCount));
      map = next;
    }
    assertThat(ShardMap.readFrom(new ByteReader(ByteWriter.encode(map::writeTo)))).isEqualTo(map);
  }

  @Test
  void aShardAtTheMaximumDepthIsNotSplit() {
    ShardMap map = ShardMap.ofInitialCount(120).withSplits(Collections.nCopies(9, 0));

    assertThat(map.getMaxShardCount()).isEqualTo(61_440);
    assertThatIllegalArgumentException().isThrownBy(() -> map.withSplits(List.of(0)));
  }

  @Test
  void noSplitSeparatesALogFromItsSlotsOrItsUnconfirmedLogs() {
    LogName log = LogName.of("doc/7");
    ShardMap map = ShardMap.ofInitialCount(120);
    LogName unconfirmed = UnconfirmedLogNames.createName(log, 0, 0, map.getMaxShardCount());
    while (map.isSplittable(map.getShard(log))) {
      map = map.withSplits(List.of(map.getShard(log)));
    }

    assertThat(map.getShard(unconfirmed)).isEqualTo(map.getShard(log));
    assertThat(map.getShard(log.getSlotName(3))).isEqualTo(map.getShard(log));
  }
}
