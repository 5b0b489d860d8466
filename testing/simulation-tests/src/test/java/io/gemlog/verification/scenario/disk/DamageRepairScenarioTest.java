package io.gemlog.verification.scenario.disk;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Corrupt blocks in the same chunk of several replicas. */
final class DamageRepairScenarioTest extends ShardScenario {
  private final List<String> entries = new ArrayList<>(List.of("a"));

  /** Leaves each member with one run, of one chunk with about 30 blocks. */
  DamageRepairScenarioTest() {
    super(
        /* serverCount= */ 3,
        SERVER_SETTINGS
            .with(StorageSettings.MEMTABLE_SIZE, "64KiB")
            .with(StorageSettings.TAIL_CACHE_SIZE, "1B")
            .with(StorageSettings.BLOCK_SIZE, "1KiB")
            .with(StorageSettings.SCRUB_INTERVAL, "2s"));
    while (entries.size() < 40) {
      entries.add(entries.size() + Incompressible.createText(entries.size(), 1_100));
      append(entries.getLast());
    }
    runFor(ofSeconds(1));
  }

  @Test
  void differentCorruptBlockOnEachReplicaIsRepaired() {
    corruptRun(primary, 20);
    corruptRun(backup1, 50);
    corruptRun(backup2, 80);

    assertRepaired();
  }

  @Test
  void blocksWithOneIntactCopyEachAreRepaired() {
    corruptRun(primary, 15, 30, 60, 75);
    corruptRun(backup1, 15, 45, 60, 90);
    corruptRun(backup2, 30, 45, 75, 90);

    assertRepaired();
  }

  private static void corruptRun(ClusterNode server, int... offsetPercentages) {
    assertThat(listRuns(server)).hasSize(1);
    String run = listRuns(server).getFirst();
    for (int percentage : offsetPercentages) {
      long offset = server.getDisk().getFileSize(run) * percentage / 100;
      server.getDisk().flipBit(run, offset * Byte.SIZE);
    }
  }

  private void assertRepaired() {
    assertEntries(entries.toArray(String[]::new));
    runFor(ofSeconds(15));
    assertThat(getBlockedShards()).isEmpty();
    assertEveryReplicaHolds(entries.toArray(String[]::new));
  }
}
