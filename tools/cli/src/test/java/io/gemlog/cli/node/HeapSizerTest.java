package io.gemlog.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class HeapSizerTest {
  private final HeapSizer sizer = new HeapSizer();

  @Test
  void aLowRateWithOccasionalBurstsIsIdle() {
    for (int poll = 0; poll < 10_000; poll++) {
      assertThat(sizer.recordAllocation(poll % 600 == 0 ? 32 << 20 : 100 << 10)).isFalse();
    }
  }

  @Test
  void aLoadIsBusyAfterThreePollsAndUntilAMinuteAfterItsEnd() {
    assertThat(countPollsUntil(/* busy= */ true, 25 << 20)).isEqualTo(3);
    for (int poll = 0; poll < 10_000; poll++) {
      assertThat(sizer.recordAllocation(25 << 20)).isTrue();
    }
    assertThat(countPollsUntil(/* busy= */ false, 0)).isEqualTo(600);
  }

  @Test
  void theHeapIsNotTheClassSpaceBeforeIt() {
    List<MemoryMapping> mappings =
        MemoryMapping.parseMappings(
            """
            29001000-29d95000 rw-p 00001000 fe:00 328742    /jdk/lib/server/classes.jsa
            2a000000-2a040000 rw-p 00000000 00:00 0
            700000000-7ffc00000 rw-p 00000000 00:00 0
            7f0000000000-7f0002000000 rwxp 00000000 00:00 0
            """);

    assertThat(mappings).map(MemoryMapping::executable).containsExactly(false, false, true);
    assertThat(HeapSizer.findHeap(mappings, 4L << 30))
        .isEqualTo(new MemoryMapping(0x700000000L, 4L << 30, /* executable= */ false));
    assertThat(HeapSizer.findHeap(mappings, 64L << 30)).isNull();
  }

  private int countPollsUntil(boolean busy, long bytesPerPoll) {
    int count = 1;
    while (sizer.recordAllocation(bytesPerPoll) != busy && count < 10_000) {
      count++;
    }
    return count;
  }
}
