package io.gemlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Limits;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MemoryShareTest {
  @ParameterizedTest
  @ValueSource(ints = {2, 5, 16})
  void sharesOfAllPartitionsFitASmallHeap(int partitionCount) {
    long budgetBytes =
        MemoryShare.resolveBudget(Settings.DEFAULTS, 307 << 20).get(MemoryShare.BUDGET);
    Settings settings =
        Settings.DEFAULTS
            .with(NodeSettings.PARTITIONS, partitionCount)
            .with(MemoryShare.BUDGET, budgetBytes / partitionCount + "B");

    long bufferBytes = MemoryShare.CLIENT_BUFFERS.getBytes(settings);
    assertThat(bufferBytes).isEqualTo(Limits.MAX_FRAME_BYTES);
    assertThat(partitionCount * (sumShares(settings) - bufferBytes))
        .isBetween(budgetBytes * 3 / 4, budgetBytes);
  }

  private static long sumShares(Settings settings) {
    return Stream.of(MemoryShare.values())
        .mapToLong(share -> share.instanceCount * share.getBytes(settings))
        .sum();
  }

  /** 307 MiB is the heap with 512 MiB of memory. */
  @ParameterizedTest
  @ValueSource(longs = {307, 400, 614, 921, 4096, 65_536})
  void sharesAddUpToTheBudget(long heapMib) {
    Settings settings = MemoryShare.resolveBudget(Settings.DEFAULTS, heapMib << 20);
    long budgetBytes = settings.get(MemoryShare.BUDGET);

    assertThat(sumShares(settings)).isBetween(budgetBytes - 100, budgetBytes);
  }
}
