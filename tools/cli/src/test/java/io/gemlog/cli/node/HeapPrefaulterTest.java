package io.gemlog.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.MemoryUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class HeapPrefaulterTest {
  private static final long MIB = 1 << 20;

  private final List<Long> faultedMib = new ArrayList<>();
  private final HeapPrefaulter prefaulter =
      new HeapPrefaulter(4096 * MIB, offset -> faultedMib.add(offset / MIB));

  @Test
  void aBusyServerGetsEachPageOnceFromBothEndsOfTheHeap() {
    prefaulter.prefaultAhead(createEdenUsage(64), 20 * MIB);
    assertThat(faultedMib).containsExactlyInAnyOrderElementsOf(listPages(84, 128));

    prefaulter.prefaultAhead(createEdenUsage(128), 20 * MIB);
    prefaulter.prefaultAhead(createEdenUsage(192), 20 * MIB);
    prefaulter.prefaultAhead(createEdenUsage(240), 20 * MIB);
    prefaulter.prefaultAhead(createEdenUsage(8), 100 * MIB);
    assertThat(faultedMib).containsExactlyInAnyOrderElementsOf(listPages(164, 256));
  }

  private static MemoryUsage createEdenUsage(long usedMib) {
    return new MemoryUsage(0, usedMib * MIB, 256 * MIB, -1);
  }

  /** The last 64 MiB are in use before the first call. */
  private static List<Long> listPages(long oldMib, long youngMib) {
    return LongStream.range(0, 4096)
        .filter(mib -> mib % 2 == 0)
        .filter(mib -> mib < oldMib || (mib >= 4096 - youngMib && mib < 4096 - 64))
        .boxed()
        .toList();
  }
}
