package io.gemlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

final class IndexReservesTest {
  private static final int LOG_BYTES = 64;
  private static final int LOG_CAPACITY = 1_000;

  private final ShardConfiguration shard =
      new ShardConfiguration(
          0, 1, 1, List.of(new Member(1, 1)), List.of(1, 2, 3), RecoveryHistory.EMPTY);
  private final IndexReserves reserves =
      new IndexReserves(new ClusterView(), 16L * LOG_CAPACITY * LOG_BYTES);

  @Test
  void spentReserveIsUsableAfterItIsCleared() {
    assertThat(createLogs(index -> index + "/log")).isBetween(LOG_CAPACITY - 1, LOG_CAPACITY);
    assertThat(createLogs(index -> "late/" + index)).isZero();

    reserves.clear();

    assertThat(createLogs(index -> "late/" + index)).isEqualTo(LOG_CAPACITY / 2);
  }

  /** Returns the number of logs before the first refusal. */
  private int createLogs(IntFunction<String> names) {
    int count = 0;
    for (; reserves.hasCapacity(shard, LogName.of(names.apply(count)), LOG_BYTES); count++) {
      reserves.addBytes(shard, LogName.of(names.apply(count)), LOG_BYTES);
    }
    return count;
  }
}
