package io.gemlog.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ControlMessage.ShardLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SplitPlannerTest {
  private static final ShardMap INITIAL = ShardMap.ofInitialCount(120);

  private final SplitPlanner planner = new SplitPlanner(40);

  private Set<Integer> findDueShards(ShardMap map, int serverCount, long nowNanos) {
    return planner.findDueShards(map, serverCount, Set.of(1), nowNanos).keySet();
  }

  /** Reports {@code first} for shard 0, and a usual load and size for the others. */
  private void reportLoads(ShardLoad first) {
    List<ShardLoad> loads = new ArrayList<>(List.of(first));
    for (int shard = 1; shard < 120; shard++) {
      loads.add(new ShardLoad(shard, 500, 200 << 20));
    }
    planner.recordLoads(1, loads);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 0", "4, 0", "5, 120", "400, 120"})
  void allShardsAreDueOnceServersHaveTooFew(int serverCount, int expectedCount) {
    assertThat(findDueShards(INITIAL, serverCount, 0)).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"5000, 0, true", "3000, 0, false", "0, 4000, true", "0, 1200, false"})
  void anOutlierIsDueAfterAMinute(long recordsPerSecond, long mebibytes, boolean expected) {
    reportLoads(new ShardLoad(0, recordsPerSecond, mebibytes << 20));

    assertThat(findDueShards(INITIAL, 3, 0)).isEmpty();
    assertThat(findDueShards(INITIAL, 3, SplitPlanner.MIN_OUTLIER_NANOS))
        .isEqualTo(expected ? Set.of(0) : Set.of());
  }

  @Test
  void aSplitOrAPauseOfTheLoadRestartsTheMinute() {
    ShardMap split = INITIAL.withSplits(List.of(0));
    reportLoads(new ShardLoad(0, 50_000, 0));
    findDueShards(INITIAL, 3, 0);
    assertThat(findDueShards(split, 3, SplitPlanner.MIN_OUTLIER_NANOS)).isEmpty();

    reportLoads(new ShardLoad(0, 500, 0));
    findDueShards(split, 3, SplitPlanner.MIN_OUTLIER_NANOS + 1);
    reportLoads(new ShardLoad(0, 50_000, 0));

    assertThat(findDueShards(split, 3, 2 * SplitPlanner.MIN_OUTLIER_NANOS)).isEmpty();
  }

  @Test
  void oneHotLogCausesAtMostThreeSplits() {
    ShardMap map = INITIAL.withSplits(Collections.nCopies(3, 0));
    reportLoads(new ShardLoad(0, 50_000, 0));

    findDueShards(map, 3, 0);

    assertThat(findDueShards(map, 3, SplitPlanner.MIN_OUTLIER_NANOS)).isEmpty();
  }
}
