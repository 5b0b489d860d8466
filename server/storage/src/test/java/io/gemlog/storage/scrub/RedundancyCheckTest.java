package io.gemlog.storage.scrub;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.LostEntries;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.ShardStorage.DamagedRange;
import io.gemlog.storage.StorageFixture;
import io.gemlog.storage.StorageSettings;
import io.gemlog.storage.io.DataDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A damaged chunk with every kind of change, of which all or all but one are restored. */
class RedundancyCheckTest {
  private final StorageFixture fixture =
      new StorageFixture(
          1,
          StorageFixture.SMALL_SETTINGS
              .with(StorageSettings.MEMTABLE_SIZE, "1MiB")
              .with(StorageSettings.BLOCK_SIZE, "1KiB")
              .with(StorageSettings.SCRUB_INTERVAL, "1s"));
  private final List<StoredChange> changes = new ArrayList<>();
  private ShardStorage shard;

  /** The sequence of each change is given beside it. */
  RedundancyCheckTest() {
    append("single"); // 1
    append("entries"); // 2
    append("entries"); // 3
    append("entries"); // 4
    append("trimmed"); // 5
    append("trimmed"); // 6
    fixture.commitOperation(LogName.of("trimmed"), new WriteOperation.Trim(2)); // 7
    append("trimmed"); // 8
    append("recreated"); // 9
    fixture.commitOperation(LogName.of("recreated"), new WriteOperation.Delete()); // 10
    append("recreated"); // 11
    setProperty("summarized", "media-type"); // 12
    append("summarized"); // 13
    setProperty("unsummarized", "first"); // 14
    setProperty("unsummarized", "second"); // 15
    append("unsummarized"); // 16
    append("salvaged"); // 17
    append("salvaged"); // 18
    fixture.commitChange(new LostEntries(3, 5).toChange(LogName.of("salvaged"))); // 19
    append("salvaged"); // 20
    fixture.sync();
    fixture.stop();
    fixture.start();
    shard = fixture.storage.openShard(0);
    CompletableFuture<Boolean> copied =
        StorageFixture.startQuery(
            callback ->
                shard.readChanges(
                    new ChangeRange(0, 20, null, null),
                    1 << 20,
                    callback.withResultHandler(
                        page -> callback.onResult(changes.addAll(page.changes())))));
    fixture.waitUntil(copied::isDone);
    assertThat(changes).hasSize(20);
    fixture.disk.flipBit(fixture.listFiles(DataDirectory.RUN_PREFIX).getFirst(), 0);
    fixture.waitUntil(() -> !shard.getDamagedRanges().isEmpty());
  }

  @Test
  void chunkIsRedundantOnceAllOfItsChangesAreRestored() {
    assertThat(checkAfterRestoring(changes)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 6, 7, 8, 10, 11, 12, 14, 15, 16, 17, 18, 19, 20})
  void chunkIsNeededWhileAChangeIsMissing(long missingSequence) {
    assertThat(checkAfterRestoring(omitSequences(missingSequence))).isFalse();
  }

  @Test
  void obsoleteChangesMayBeMissing() {
    assertThat(checkAfterRestoring(omitSequences(5L, 9L))).isTrue();
  }

  /** No rebuild of the property runs starts before the repair. */
  @Test
  void damagedPropertiesOfAnotherShardDoNotPreventTheProof() {
    LogName other = LogName.of("other");
    ShardStorage otherShard = fixture.storage.openShard(1);
    var update = new WriteOperation.Append(EntryBatch.EMPTY, LogProperties.of(Map.of("a", "b")));
    otherShard.appendRecord(
        new ShardRecord(1, 1, null, update.toChange(other, LogState.NEVER_WRITTEN, 0)));
    otherShard.commitNextRecord();
    List<String> earlier = fixture.listFiles(DataDirectory.PROPERTIES_PREFIX);
    fixture.storage.dropShard(2); // A flush follows.
    fixture.runBackgroundWork();
    List<String> added = new ArrayList<>(fixture.listFiles(DataDirectory.PROPERTIES_PREFIX));
    added.removeAll(earlier);
    fixture.disk.flipBit(added.getFirst(), 0);
    fixture.runBackgroundWork();

    assertThat(checkAfterRestoring(changes)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "without property runs, nothing shows that no update of a property is missing",
      withExceptions = MissingProofError.class)
  void chunkIsRedundantWithoutPropertyRuns() {
    fixture.stop();
    String properties = fixture.listFiles(DataDirectory.PROPERTIES_PREFIX).getFirst();
    fixture.disk.flipBit(properties, Byte.SIZE * fixture.disk.getFileSize(properties) - 1);
    fixture.start();
    shard = fixture.storage.openShard(0);
    fixture.waitUntil(() -> !shard.getDamagedRanges().isEmpty());

    if (!checkAfterRestoring(changes)) {
      throw new MissingProofError();
    }
  }

  private static final class MissingProofError extends AssertionError {
    private static final long serialVersionUID = 1;
  }

  /** A learner that already has the removed entry would keep it. */
  @ParameterizedTest
  @ValueSource(strings = {"trim", "delete"})
  void removalIsNeededAlthoughItsEntriesAreGone(String removal) {
    List<StoredChange> restored =
        removal.equals("trim") ? omitSequences(5L, 7L) : omitSequences(9L, 10L);

    assertThat(checkAfterRestoring(restored)).isFalse();
  }

  private List<StoredChange> omitSequences(Long... sequences) {
    return changes.stream()
        .filter(stored -> !List.of(sequences).contains(stored.sequence()))
        .toList();
  }

  private boolean checkAfterRestoring(List<StoredChange> restored) {
    shard.restoreChanges(restored);
    List<DamagedRange> ranges = shard.getDamagedRanges();
    return fixture.<Boolean>runQuery(callback -> shard.checkRedundancy(ranges, callback));
  }

  private void append(String name) {
    fixture.appendEntries(0, LogName.of(name), 1);
  }

  private void setProperty(String name, String key) {
    fixture.commitOperation(
        LogName.of(name),
        new WriteOperation.Append(EntryBatch.EMPTY, LogProperties.of(Map.of(key, "value"))));
  }
}
