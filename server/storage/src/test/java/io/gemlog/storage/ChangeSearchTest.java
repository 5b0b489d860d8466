package io.gemlog.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.feed.ScanPoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ChangeSearchTest {
  @ParameterizedTest(name = "foreignCount={0} maxNames={1}")
  @CsvSource({"200, 1", "40000, 1000"})
  void noPageEndsAtTheHashOfANameWithAnotherPrefix(int foreignCount, int maxNames) {
    StorageFixture fixture =
        new StorageFixture(
            1, StorageFixture.SMALL_SETTINGS.with(StorageSettings.MEMTABLE_SIZE, "16MiB"));
    List<LogName> own = createNames("own/", 50);
    List<LogName> foreign = createNames("foreign/", foreignCount);
    ShardStorage shard = fixture.storage.openShard(0);
    for (LogName name : List.of(own, foreign).stream().flatMap(List::stream).toList()) {
      shard.appendRecord(StorageFixture.createAppend(shard, name, new byte[1]));
      shard.commitThrough(shard.getLastSequence());
    }
    fixture.sync();
    Set<Long> foreignHashes =
        foreign.stream().map(LogName::getRoutingHash).collect(Collectors.toSet());

    List<LogName> found = new ArrayList<>();
    int pageCount = 0;
    long endHash = HashRange.ALL.end();
    for (ScanPoint start = ScanPoint.ofHash(0); start.hash() < endHash; pageCount++) {
      ChangeSearch search = new ChangeSearch("own/".getBytes(UTF_8), start, endHash, 0, maxNames);
      ChangeSearch.Page page = fixture.runQuery(query -> shard.scanChangedLogs(search, query));
      found.addAll(page.names());
      start = page.next();
      assertThat(foreignHashes.contains(start.hash())).as("hash=%d", start.hash()).isFalse();
    }

    assertThat(found).isEqualTo(own);
    assertThat(pageCount).isGreaterThan(2);
  }

  private static List<LogName> createNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> LogName.of(prefix + i)).sorted().toList();
  }
}
