package io.gemlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MemoryShareTest {
  /** 307 MiB is the heap with 512 MiB of memory. */
  @ParameterizedTest
  @ValueSource(longs = {307, 400, 614, 921, 4096, 65_536})
  void sharesAddUpToTheBudget(long heapMib) {
    Settings settings = MemoryShare.resolveBudget(Settings.DEFAULTS, heapMib << 20);
    long budgetBytes = settings.get(MemoryShare.BUDGET);

    long totalBytes =
        Stream.of(MemoryShare.values())
            .mapToLong(share -> share.instanceCount * share.getBytes(settings))
            .sum();

    assertThat(totalBytes).isBetween(budgetBytes - 100, budgetBytes);
  }
}
