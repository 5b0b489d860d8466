package io.gemlog.verification.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.storage.StorageSettings;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An open bug: see journal/K5-corrupt-last-copy.md. */
final class CorruptLastCopyScenarioTest extends ShardScenario {
  CorruptLastCopyScenarioTest() {
    super(
        /* serverCount= */ 3,
        SERVER_SETTINGS
            .with(StorageSettings.MEMTABLE_SIZE, "32KiB")
            .with(StorageSettings.SCRUB_INTERVAL, "2s"));
    powerOff(backup1, backup2);
    waitForMembers(primary);
    for (int index = 0; index < 80; index++) {
      append(Incompressible.createText(index, 1_000));
    }
    runFor(ofSeconds(1));
    primary.getDisk().flipBit(listRuns(primary).getFirst(), /* bitIndex= */ 1_000);
    restart(backup1, backup2);
    runFor(ofSeconds(30));
    assertThat(waitForBlockedShard().reason()).contains("failed its checksum");
  }

  @Test
  @ExpectedToFail(
      value = "no salvage can omit a single damaged block",
      withExceptions = AssertionError.class)
  void intactEntriesGetTheirCopiesAfterASalvage() {
    awaitResult(cluster.getAdmin().salvage(0).exceptionally(Throwable::toString));
    runFor(ofSeconds(30));

    assertThat(getMembers()).hasSize(3);
  }
}
