package io.gemlog.verification.scenario.disk;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.Incompressible;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The members lose their disks, and the segments that hold their entries have corrupt blocks. */
final class CorruptSegmentScenarioTest extends ShardScenario {
  private static final int MAX_ENTRIES_PER_BLOCK = 5;

  private final List<String> entries = new ArrayList<>(List.of("a"));
  private final List<ClusterNode> witnesses = listSpareServers();

  CorruptSegmentScenarioTest() {
    super(
        /* serverCount= */ 5,
        SERVER_SETTINGS
            .with(StorageSettings.BLOCK_SIZE, "4KiB")
            .with(StorageSettings.MEMTABLE_SIZE, "64KiB"));
    messages.select(FetchSnapshot.class).drop();
  }

  @Test
  void salvageOmitsOnlyTheCorruptBlocks() {
    powerOff(witnesses.getLast());
    runFor(ofSeconds(3));
    removeBackup2();
    appendEntries();
    List<String> runs = listRuns(witnesses.getFirst());
    assertThat(runs).hasSizeGreaterThan(1);
    runs.forEach(run -> corruptRun(witnesses.getFirst(), run, /* offset= */ 500));
    wipe(primary, backup1);

    assertSalvageLosesAtMost(runs.size() * MAX_ENTRIES_PER_BLOCK);
  }

  @Test
  void salvageTakesEachBlockFromASegmentThatHasItIntact() {
    powerOff(backup1, backup2);
    waitUntil(() -> getConfiguration().witnesses().size() == 2);
    appendEntries();
    for (int index = 0; index < witnesses.size(); index++) {
      ClusterNode witness = witnesses.get(index);
      corruptRun(witness, listRuns(witness).getFirst(), /* offset= */ 500);
      corruptRun(witness, listRuns(witness).getFirst(), /* offset= */ 11_000L * (index + 1));
    }
    wipe(primary);

    assertSalvageLosesAtMost(MAX_ENTRIES_PER_BLOCK);
  }

  private void appendEntries() {
    while (entries.size() < 100) {
      entries.add(Incompressible.createText(entries.size(), 1_000));
      append(entries.getLast());
    }
    runFor(ofSeconds(1));
  }

  private static void corruptRun(ClusterNode server, String run, long offset) {
    server.getDisk().flipBit(run, offset * Byte.SIZE);
  }

  private void assertSalvageLosesAtMost(int lostCount) {
    messages.stopDropping();
    restart(cluster.getServers().toArray(ClusterNode[]::new));
    runFor(ofSeconds(60));

    salvageAsAdvised();
    recoverCluster();

    List<Entry> surviving = readSurvivingEntries(LOG);
    assertThat(surviving).hasSizeBetween(entries.size() - lostCount, entries.size() - 1);
    assertThat(decode(surviving))
        .isEqualTo(surviving.stream().map(entry -> entries.get((int) entry.number() - 1)).toList());
  }
}
