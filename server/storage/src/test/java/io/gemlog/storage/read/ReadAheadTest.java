package io.gemlog.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.StorageFixture;
import io.gemlog.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadAheadTest {
  private static final LogName NAME = LogName.of("doc/1");
  private static final LogName OTHER_NAME = LogName.of("doc/2");
  private static final int PAGE_BYTES = 1000;

  private final StorageFixture fixture =
      new StorageFixture(
          1, StorageFixture.SMALL_SETTINGS.with(StorageSettings.READ_AHEAD_SIZE, "8KiB"));

  private CompletableFuture<List<Entry>> startRead(long from, long through, int maxBytes) {
    return StorageFixture.startQuery(
        callback ->
            fixture.storage.openShard(0).readEntries(NAME, from, through, maxBytes, callback));
  }

  private List<Entry> readPage(long from, long through, int maxBytes) {
    return fixture.simulation.awaitResult(
        startRead(from, through, maxBytes), StorageFixture.TIMEOUT);
  }

  @Test
  void nextPageIsReadyUntilTheReaderIsIdle() {
    fixture.appendEntries(0, NAME, 2000);
    long next = readPage(1, 2000, PAGE_BYTES).getLast().number() + 1;
    fixture.simulation.runFor(Duration.ofMillis(100));

    List<Entry> page = startRead(next, next + 2, PAGE_BYTES).getNow(List.of());
    assertThat(page).extracting(Entry::number).containsExactly(next, next + 1, next + 2);

    fixture.simulation.runFor(Duration.ofSeconds(3));
    assertThat(startRead(next + 3, 2000, PAGE_BYTES)).isNotDone();
  }

  @ParameterizedTest
  @ValueSource(ints = {PAGE_BYTES, 32 << 10})
  void pagesThatExceedTheWindowKeepTheirSize(int previousPageBytes) {
    int pageBytes = 32 << 10;
    fixture.appendEntries(0, NAME, 8000);
    long next = readPage(1, 8000, previousPageBytes).getLast().number() + 1;

    assertThat(Entry.getCostBytes(readPage(next, 8000, pageBytes)))
        .isGreaterThanOrEqualTo(pageBytes);
  }

  @Test
  void pagesAreConsecutiveWhileEntrySizesJump() {
    Random random = new Random(1);
    ShardStorage shard = fixture.storage.openShard(0);
    List<byte[]> expected = new ArrayList<>();
    for (int index = 0; index < 1500; index++) {
      byte[] payload = new byte[index / 100 % 3 == 2 ? 1500 : 10];
      random.nextBytes(payload);
      expected.add(payload);
      shard.appendRecord(StorageFixture.createAppend(shard, NAME, payload));
      shard.commitNextRecord();
      if (index % 10 == 0) {
        fixture.appendEntries(0, OTHER_NAME, 1);
      }
    }

    List<Entry> entries = new ArrayList<>();
    while (entries.size() < expected.size()) {
      int maxBytes = 1 + random.nextInt(4 * PAGE_BYTES);
      List<Entry> page = readPage(entries.size() + 1, expected.size(), maxBytes);
      assertThat(page.getFirst().number()).isEqualTo(entries.size() + 1);
      assertThat(Entry.getCostBytes(page.subList(0, page.size() - 1))).isLessThan(maxBytes);
      entries.addAll(page);
    }

    assertThat(entries).extracting(Entry::data).containsExactlyElementsOf(expected);
  }
}
