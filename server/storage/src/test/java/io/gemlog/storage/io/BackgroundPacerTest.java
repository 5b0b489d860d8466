package io.gemlog.storage.io;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackgroundPacerTest {
  private final List<Long> pauses = new ArrayList<>();
  private boolean stopping;
  private final BackgroundPacer pacer = new BackgroundPacer(pauses::add, () -> stopping);

  @Test
  void pausesAFlushOnlyWhileItIsAheadOfTheLog() {
    pacer.setLogPosition(2_000);
    pacer.paceFlush(/* frozenPosition= */ 1_000, /* writtenBytes= */ 1_200);
    assertThat(pauses).isEmpty();
    pacer.paceFlush(/* frozenPosition= */ 1_000, /* writtenBytes= */ 1_300);
    assertThat(pauses).hasSize(1);
  }

  @Test
  void pausesAMergeOnlyAfterTheLogHasAdvanced() {
    pacer.setLogPosition(1_000);
    pacer.paceMerge();
    pacer.paceMerge();
    assertThat(pauses).hasSize(1);
  }

  @Test
  void pausesOfAMergeShrinkWithItsUrgency() {
    pacer.setLogPosition(1_000);
    pacer.paceMerge();
    pacer.setLogPosition(2_000);
    pacer.setMergeUrgency(1.5);
    pacer.paceMerge();
    assertThat(pauses.getLast()).isEqualTo(pauses.getFirst() / 2);
  }

  @Test
  void neverPausesWhileMergesAreOverdueOrTheStorageStops() {
    pacer.setLogPosition(1_000);
    pacer.setMergeUrgency(2);
    pacer.paceMerge();
    pacer.setMergeUrgency(0);
    stopping = true;
    pacer.paceMerge();
    assertThat(pauses).isEmpty();
  }
}
