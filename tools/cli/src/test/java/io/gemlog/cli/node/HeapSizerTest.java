package io.gemlog.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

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

  private int countPollsUntil(boolean busy, long bytesPerPoll) {
    int count = 1;
    while (sizer.recordAllocation(bytesPerPoll) != busy && count < 10_000) {
      count++;
    }
    return count;
  }
}
