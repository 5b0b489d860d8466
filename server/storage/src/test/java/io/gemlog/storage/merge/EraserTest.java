package io.gemlog.storage.merge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.simulation.FileSearch;
import io.gemlog.storage.StorageFixture;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.io.DataDirectory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EraserTest {
  private static final LogName KEPT = LogName.of("kept");
  private static final LogName REMOVED = LogName.of("removed");

  private final StorageFixture fixture =
      new StorageFixture(
          1, StorageFixture.SMALL_SETTINGS.with(StorageSettings.RECLAIM_INTERVAL, "30s"));

  @Test
  void deletedLogLeavesRunsAndSegmentsWithinTheErasureTime() {
    fixture.simulation.runFor(Duration.ofHours(2));
    appendAmongOtherEntries(0);
    fixture.commitOperation(REMOVED, new WriteOperation.Delete());
    fixture.simulation.runFor(Duration.ofMinutes(12));
    assertThat(findFilesWith("removed/0"))
        .anyMatch(name -> name.startsWith(DataDirectory.RUN_PREFIX))
        .anyMatch(name -> name.startsWith(DataDirectory.WAL_PREFIX));

    fixture.simulation.runFor(Duration.ofHours(12));

    assertErased();
  }

  @Test
  void serverThatRestartsOftenStillErases() {
    appendAmongOtherEntries(0);
    fixture.commitOperation(REMOVED, new WriteOperation.Delete());
    fixture.sync();
    fixture.restartAfterPowerLoss();

    fixture.simulation.runFor(Duration.ofMinutes(61));

    assertErased();
  }

  /** Index files of format 1 hold every property, and later ones those of the summary. */
  @Test
  void deletedPropertyLeavesTheIndexFiles() {
    LogProperties properties = LogProperties.of(Map.of("media-type", "text/secret"));
    fixture.commitOperation(REMOVED, new WriteOperation.Append(EntryBatch.EMPTY, properties));
    eraseData();
    fixture.commitOperation(REMOVED, new WriteOperation.Delete());

    eraseData();

    assertThat(findFilesWith("text/secret")).isEmpty();
  }

  @Test
  void passCompletesIfItsMergeFindsACorruptIndexOnAnIdleServer() {
    appendAmongOtherEntries(0);
    fixture.commitOperation(REMOVED, new WriteOperation.Delete());
    eraseData();
    fixture.disk.flipBit(fixture.listFiles(DataDirectory.INDEX_PREFIX).getFirst(), 24);

    eraseData();

    assertErased();
  }

  @Test
  void unrepairedRunDoesNotKeepLaterPassesFromErasingOtherFiles() {
    fixture.appendEntries(0, LogName.of("damaged"), 100);
    eraseData();
    fixture.disk.flipBit(fixture.listFiles(DataDirectory.RUN_PREFIX).getFirst(), 24);
    fixture.commitOperation(LogName.of("damaged"), new WriteOperation.Trim(2));
    long completedPass = fixture.storage.requestErasure() - 1;
    fixture.simulation.runFor(Duration.ofSeconds(5));
    assertThat(fixture.damageEvents).containsExactly(0);

    LogProperties properties = LogProperties.of(Map.of("media-type", "text/secret"));
    fixture.commitOperation(REMOVED, new WriteOperation.Append(EntryBatch.EMPTY, properties));
    appendAmongOtherEntries(0);
    fixture.commitOperation(REMOVED, new WriteOperation.Delete());
    fixture.storage.requestErasure();
    fixture.simulation.runFor(Duration.ofSeconds(5));

    assertThat(findFilesWith("text/secret")).isEmpty();
    assertThat(fixture.storage.getErasureStatus().completedPass()).isEqualTo(completedPass);
    assertErased();
  }

  @Test
  void droppedReplicaIsErasedOnRequest() {
    appendAmongOtherEntries(1);
    fixture.storage.dropShard(1);

    eraseData();

    assertErased();
  }

  @Test
  void requestDuringAPassWaitsForTheNextPass() {
    appendAmongOtherEntries(0);
    fixture.storage.requestErasure();
    fixture.simulation.runFor(Duration.ofMillis(100));
    fixture.commitOperation(REMOVED, new WriteOperation.Delete());

    eraseData();

    assertErased();
  }

  @Test
  void passCompletesWhileRunsBecomeObsoleteFasterThanTheyAreRewritten() {
    fixture.settings =
        fixture
            .settings
            .with(StorageSettings.RECLAIM_INTERVAL, "20ms")
            .with(StorageSettings.COMPACTION_FAN_IN, 10_000);
    fixture.restartAfterPowerLoss();
    appendAmongOtherEntries(0);
    fixture.commitOperation(REMOVED, new WriteOperation.Delete());
    IntStream.range(0, 100).forEach(_ -> writeObsoleteRun());

    long pass = fixture.storage.requestErasure();
    long deadlineNanos = fixture.simulation.getNowNanos() + Duration.ofSeconds(2).toNanos();
    while (fixture.storage.getErasureStatus().completedPass() < pass) {
      assertThat(fixture.simulation.getNowNanos()).isLessThan(deadlineNanos);
      writeObsoleteRun();
    }

    assertErased();
  }

  private void writeObsoleteRun() {
    LogName name = LogName.of("temporary");
    EntryBatch batch = EntryBatch.of(List.of(new byte[20 << 10]));
    fixture.commitOperation(name, new WriteOperation.Delete());
    fixture.commitOperation(name, new WriteOperation.Append(batch, LogProperties.EMPTY));
    fixture.sync();
  }

  @Test
  void trimWithinABatchErasesItsFirstEntries() {
    appendAmongOtherEntries(0);
    LogName name = LogName.of("batch");
    EntryBatch batch =
        EntryBatch.of(List.of("trimmed".getBytes(UTF_8), "remaining".getBytes(UTF_8)));
    fixture.commitOperation(name, new WriteOperation.Append(batch, LogProperties.EMPTY));
    fixture.commitOperation(name, new WriteOperation.Trim(2));

    eraseData();
    fixture.restartAfterPowerLoss();

    assertThat(findFilesWith("trimmed")).isEmpty();
    List<Entry> entries =
        fixture.runQuery(c -> fixture.storage.openShard(0).readEntries(name, 2, 2, 100, c));
    assertThat(entries.getFirst().data()).asString(UTF_8).isEqualTo("remaining");
  }

  /** Makes {@link #REMOVED} 2% of the data, which is too little for a rewrite that frees space. */
  private void appendAmongOtherEntries(int shard) {
    for (int round = 0; round < 20; round++) {
      fixture.appendEntries(0, KEPT, 50);
      fixture.appendEntries(shard, REMOVED, 1);
    }
  }

  private List<String> findFilesWith(String text) {
    return FileSearch.findFilesWith(fixture.machine, text);
  }

  private void eraseData() {
    long pass = fixture.storage.requestErasure();
    fixture.waitUntil(() -> fixture.storage.getErasureStatus().completedPass() >= pass);
  }

  private void assertErased() {
    fixture.restartAfterPowerLoss();
    assertThat(findFilesWith("removed/0")).isEmpty();
    fixture.assertEntries(0, KEPT, 1, 1_000);
  }
}
