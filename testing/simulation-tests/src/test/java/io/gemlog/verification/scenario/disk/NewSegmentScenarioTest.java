package io.gemlog.verification.scenario.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.storage.StorageSettings;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The memtable never fills, so no checkpoint frees a segment and appends keep needing new ones. */
final class NewSegmentScenarioTest extends ShardScenario {
  private final List<String> entries = new ArrayList<>(List.of("a"));

  NewSegmentScenarioTest() {
    super(/* serverCount= */ 3, SERVER_SETTINGS.with(StorageSettings.WAL_SEGMENT_SIZE, "4KiB"));
  }

  /** KAFKA-3968: a synced segment vanishes, because its directory entry was not synced. */
  @Test
  void entriesInNewSegmentsSurvivePowerLoss() {
    for (int round = 0; round < 4; round++) {
      List<String> oldSegments = listSegments();
      waitUntil(
          () -> {
            appendEntry();
            return !oldSegments.containsAll(listSegments());
          });
      IntStream.range(0, 5).forEach(_ -> appendEntry());
      List<String> segments = listSegments();

      powerOff(primary, backup1, backup2);
      assertThat(listSegments()).containsAll(segments);
      recoverCluster();

      assertEntries(entries.toArray(String[]::new));
    }
  }

  private void appendEntry() {
    entries.add(entries.size() + ".".repeat(1_000));
    append(entries.getLast());
  }

  private List<String> listSegments() {
    return primary.getDisk().listFiles().stream().filter(name -> name.startsWith("wal-")).toList();
  }
}
