package io.gemlog.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.LogName;
import io.gemlog.storage.ReadCounter;
import io.gemlog.storage.Storage;
import io.gemlog.storage.StorageFixture;
import io.gemlog.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadStallTest {
  private static final LogName NAME = LogName.of("doc");
  private static final int RUN_COUNT = 40;

  /** A simulated query takes no time, so its first read stands for a long wait. */
  @Test
  void longQueryIsNoStallWhileItsReadsComplete() {
    StorageFixture fixture =
        new StorageFixture(
            /* seed= */ 1,
            StorageFixture.SMALL_SETTINGS.with(StorageSettings.COMPACTION_FAN_IN, RUN_COUNT + 1));
    ReadCounter counter = new ReadCounter();
    fixture.diskWrapper = counter::wrapDisk;
    for (int run = 0; run < RUN_COUNT; run++) {
      fixture.appendEntries(0, NAME, 1);
      fixture.restartAfterPowerLoss();
    }
    fixture.runBackgroundWork();
    List<Long> stallNanosByRead = new ArrayList<>();
    counter.readListener = () -> stallNanosByRead.add(fixture.storage.getStallNanos());
    fixture.disk.stallWorker(Storage.READ_WORKER_NAME, Duration.ofSeconds(5));

    fixture.assertEntries(0, NAME, 1, RUN_COUNT);

    assertThat(stallNanosByRead.getFirst()).isPositive();
    assertThat(stallNanosByRead.getLast()).isZero();
  }
}
