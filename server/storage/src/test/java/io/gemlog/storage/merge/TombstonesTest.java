package io.gemlog.storage.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.StorageFixture;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.io.DataDirectory;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TombstonesTest {
  private static final int CREATION_COUNT = 5;
  private static final List<LogName> NAMES =
      IntStream.range(0, 100).mapToObj(index -> LogName.of("log/" + index)).toList();

  private final StorageFixture fixture =
      new StorageFixture(
          1, StorageFixture.SMALL_SETTINGS.with(StorageSettings.MEMTABLE_SIZE, "4MiB"));

  @BeforeEach
  void createAndDeleteLogs() {
    var creation =
        new WriteOperation.Append(
            EntryBatch.of(List.of(new byte[200])), LogProperties.of(Map.of("owner", "a")));
    for (int count = 0; count < CREATION_COUNT; count++) {
      NAMES.forEach(name -> fixture.commitOperation(name, new WriteOperation.Delete()));
      NAMES.forEach(name -> fixture.commitOperation(name, creation));
    }
    fixture.runBackgroundWork();
    NAMES.forEach(name -> fixture.commitOperation(name, new WriteOperation.Delete()));
    fixture.runBackgroundWork();
  }

  @Test
  void rewriteKeepsOnlyTheLastDeleteAndTheLastUpdateWithoutItsContent() {
    ShardStorage shard = fixture.storage.openShard(0);
    ChangeRange range = new ChangeRange(0, shard.getCommitSequence(), null, null);
    ChangePage page = fixture.runQuery(callback -> shard.readChanges(range, 1 << 30, callback));

    LogName name = NAMES.getFirst();
    assertThat(page.changes().stream().map(StoredChange::change))
        .hasSize(3 * NAMES.size())
        .usingRecursiveFieldByFieldElementComparator()
        .containsSequence(
            LogChange.Reset.ofDelete(name, CREATION_COUNT - 1),
            LogChange.Append.ofErasedUpdates(name, CREATION_COUNT),
            LogChange.Reset.ofDelete(name, CREATION_COUNT));
  }

  @Test
  void runOfTombstonesIsNotRewrittenAgain() {
    List<String> runNames = fixture.listFiles(DataDirectory.RUN_PREFIX);

    fixture.restartAfterPowerLoss();
    fixture.runBackgroundWork();
    long pass = fixture.storage.requestErasure();
    fixture.waitUntil(() -> fixture.storage.getErasureStatus().completedPass() >= pass);

    assertThat(fixture.listFiles(DataDirectory.RUN_PREFIX)).isEqualTo(runNames);
  }
}
