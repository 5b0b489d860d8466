package io.gemlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.EntryBatch;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.runtime.MemoryAccount;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RecentEntriesTest {
  @ParameterizedTest
  @CsvSource({"10000, 1", "1048576, 0"})
  void appendLeavesMemoryForSubscriptions(int entryBytes, int expectedCount) {
    var memory = new MemoryAccount("subscriptions", 4 << 20);
    var recent = new RecentEntries(memory);
    var batch = EntryBatch.of(List.of(new byte[entryBytes]));
    var append = new LogChange.Append(LogName.of("doc/1"), 1, 0, batch, LogProperties.EMPTY);

    recent.addAppend(append);
    for (int logIndex = 0; logIndex < 1000; logIndex++) {
      new RecentEntries(memory).addAppend(append);
    }

    assertThat(memory.hasCapacity(405, 100_000)).isTrue();
    assertThat(memory.getUsedBytes()).isLessThanOrEqualTo(memory.getLimitBytes());
    assertThat(recent.getEntries()).hasSize(expectedCount);
  }
}
