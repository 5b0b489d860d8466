package io.gemlog.storage.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.storage.NameRange;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.StorageFixture;
import io.gemlog.storage.StorageSettings;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NameCacheTest {
  private static final Comparator<String> BYTE_ORDER =
      Comparator.comparing(name -> name.getBytes(UTF_8), Arrays::compareUnsigned);
  private static final List<String> PREFIXES =
      List.of("", "a", "a/", "b/", "\uff21", "🎨", "c".repeat(505));

  /** At the smaller size, the cache holds a small interval of the names. */
  @ParameterizedTest
  @ValueSource(strings = {"4KiB", "1MiB"})
  void pagesMatchTheExistingLogs(String cacheSize) {
    StorageFixture fixture =
        new StorageFixture(
            1, StorageFixture.SMALL_SETTINGS.with(StorageSettings.READ_CACHE_SIZE, cacheSize));
    RandomGenerator random = fixture.simulation.getRandom();
    NavigableSet<String> existing = new TreeSet<>(BYTE_ORDER);
    Runnable changeLog =
        () -> {
          String name = PREFIXES.get(random.nextInt(PREFIXES.size())) + random.nextInt(200);
          boolean created = existing.add(name) || !existing.remove(name);
          setExists(fixture, name, created);
        };
    for (int round = 0; round < 100; round++) {
      IntStream.range(0, 30).forEach(_ -> changeLog.run());
      String prefix = PREFIXES.get(random.nextInt(PREFIXES.size()));
      for (String after = ""; ; ) {
        NameRange range = new NameRange(prefix, after, random.nextInt(1, 200));
        NameRange.Page page = listPage(fixture, range, changeLog);
        List<String> expected =
            existing.tailSet(after, false).stream()
                .filter(name -> name.startsWith(prefix))
                .toList();
        assertThat(page.names().stream().map(LogName::toString).toList())
            .hasSizeLessThanOrEqualTo(range.maxNames())
            .isEqualTo(page.last() ? expected : expected.subList(0, page.names().size()));
        if (page.last()) {
          break;
        }
        after = page.names().getLast().toString();
      }
    }
  }

  @Test
  void deletedLogsAreScannedOnceAndTakeNoRoom() {
    StorageFixture fixture =
        new StorageFixture(
            1, StorageFixture.SMALL_SETTINGS.with(StorageSettings.READ_CACHE_SIZE, "4KiB"));
    for (int index = 0; index < 10_000; index++) {
      setExists(fixture, "doc/" + index, true);
      setExists(fixture, "doc/" + index, index == 7);
    }
    NameRange range = new NameRange("doc/", "", 10);
    listPage(fixture, range, () -> {});

    setExists(fixture, "doc/new", true);

    assertThat(fixture.storage.openShard(0).findSortedLogsInMemory(range))
        .isEqualTo(new NameRange.Page(List.of(LogName.of("doc/7"), LogName.of("doc/new")), true));
  }

  private static NameRange.Page listPage(
      StorageFixture fixture, NameRange range, Runnable duringScan) {
    ShardStorage shard = fixture.storage.openShard(0);
    NameRange.Page page = shard.findSortedLogsInMemory(range);
    return page != null
        ? page
        : fixture.runQuery(
            callback -> {
              shard.scanSortedLogs(range, callback);
              duringScan.run();
            });
  }

  private static void setExists(StorageFixture fixture, String name, boolean exists) {
    fixture.commitOperation(
        LogName.of(name),
        exists
            ? new WriteOperation.Append(EntryBatch.EMPTY, LogProperties.EMPTY)
            : new WriteOperation.Delete());
  }
}
