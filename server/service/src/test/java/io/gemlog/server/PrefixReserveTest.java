package io.gemlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PrefixReserveTest {
  private static final int LOG_BYTES = 64;
  private static final int LOG_CAPACITY = 1_000;

  private final PrefixReserve reserve = new PrefixReserve(LOG_CAPACITY * LOG_BYTES);

  @ParameterizedTest
  @CsvSource({"large/, small/, 250", "t/large/, t/small/, 160", "a/b/large/, a/b/small/, 130"})
  void tenantLeavesRoomWhateverItsNames(String large, String small, int minLogCount) {
    int largeCount = createLogs(index -> large + index + "/" + index);

    int smallCount = createLogs(index -> small + index);

    assertThat(smallCount).isBetween(minLogCount, LOG_CAPACITY / 2);
    assertThat(largeCount).isLessThanOrEqualTo(LOG_CAPACITY / 2);
  }

  @Test
  void manyPrefixesStayWithinTheCapacity() {
    assertThat(createLogs(index -> index + "/log")).isBetween(LOG_CAPACITY - 1, LOG_CAPACITY);
    assertThat(createLogs(index -> "late/" + index)).isZero();
  }

  @Test
  void firstPrefixGetsHalf() {
    assertThat(createLogs(index -> "late/" + index)).isEqualTo(LOG_CAPACITY / 2);
  }

  @Test
  void nameWithoutAPrefixHasNoShare() {
    assertThat(createLogs(index -> "log" + index)).isZero();
  }

  /** Returns the number of logs before the first refusal. */
  private int createLogs(IntFunction<String> names) {
    int count = 0;
    for (; reserve.hasCapacity(LogName.of(names.apply(count)), LOG_BYTES); count++) {
      reserve.addBytes(LogName.of(names.apply(count)), LOG_BYTES);
    }
    return count;
  }
}
