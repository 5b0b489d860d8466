package io.gemlog.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.storage.EntryRequest;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadCacheTest {
  private static final int LOG_COUNT = 3_000;

  @ParameterizedTest
  @ValueSource(longs = {0, 64 << 10, 32 << 20})
  void returnsOnlyTheResultOfTheSameRequestWhileTheRingWraps(long capacityBytes) {
    ReadCache cache = new ReadCache(capacityBytes);
    for (int log = 0; log < LOG_COUNT; log++) {
      cache.addEntries(1, createRequest(log, 7), List.of(new Entry(7, log, new byte[log % 900])));
      assertThat(cache.findEntries(1, createRequest(log, 7))).hasSize(1);
    }
    for (int log = 0; log < LOG_COUNT; log++) {
      List<Entry> entries = cache.findEntries(1, createRequest(log, 7));
      if (entries != null) {
        assertThat(entries.getFirst().timestampMillis()).isEqualTo(log);
        assertThat(entries.getFirst().data()).hasSize(log % 900);
      }
      assertThat(cache.findEntries(2, createRequest(log, 7))).isNull();
      assertThat(cache.findEntries(1, createRequest(log, 8))).isNull();
    }
  }

  private static EntryRequest createRequest(int log, long entryNumber) {
    return new EntryRequest(LogName.of("doc/" + log), entryNumber, entryNumber, 1 << 20);
  }
}
