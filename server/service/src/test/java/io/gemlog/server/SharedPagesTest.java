package io.gemlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogName;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.storage.EntryRequest;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SharedPagesTest {
  private static final int ENTRY_COST_BYTES = 1024;

  private final MemoryAccount memory = new MemoryAccount("subscriptions", 64 << 20);
  private final SharedPages pages = new SharedPages(memory);

  @Test
  void returnsThePartOfAPageWithinTheRequest() {
    pages.addPage(createPage(11, 110));

    assertRange(findEntries(pages, 20, 500, 1 << 20), 20, 110);
    assertRange(findEntries(pages, 20, 500, 2 * ENTRY_COST_BYTES + 1), 20, 22);
    assertRange(findEntries(pages, 11, 12, 1 << 20), 11, 12);
    assertThat(findEntries(pages, 10, 500, 1 << 20)).isNull();
    assertThat(findEntries(pages, 111, 500, 1 << 20)).isNull();
  }

  @Test
  void returnsAShortPartOnlyIfItEndsTheRequest() {
    pages.addPage(createPage(1, 100));

    assertRange(findEntries(pages, 99, 100, 1 << 20), 99, 100);
    assertThat(findEntries(pages, 99, 101, 1 << 20)).isNull();
  }

  @Test
  void keepsNoPageThatAnotherContains() {
    pages.addPage(createPage(1, 10));
    pages.addPage(createPage(30, 40));
    pages.addPage(createPage(1, 100));
    long usedBytes = memory.getUsedBytes();
    pages.addPage(createPage(50, 60));

    assertThat(memory.getUsedBytes()).isEqualTo(usedBytes).isLessThan(101 * ENTRY_COST_BYTES);
    assertRange(findEntries(pages, 35, 500, 1 << 20), 35, 100);
    assertRange(findEntries(pages, 55, 500, 1 << 20), 55, 100);
  }

  @ParameterizedTest
  @ValueSource(longs = {1 << 20, 64 << 20})
  void evictsTheOldestEntriesAtEitherLimit(long limitBytes) {
    MemoryAccount account = new MemoryAccount("subscriptions", limitBytes);
    SharedPages limited = new SharedPages(account);
    for (long first = 1; first < 10_000; first += 100) {
      limited.addPage(createPage(first, first + 99));
      assertThat(account.getUsedBytes())
          .isLessThanOrEqualTo(Math.min(limitBytes, SharedPages.MAX_BYTES));
    }

    assertThat(findEntries(limited, 1, 10_000, 1 << 20)).isNull();
    assertRange(findEntries(limited, 9_901, 10_000, 1 << 20), 9_901, 10_000);
    limited.releaseMemory();
    assertThat(account.getUsedBytes()).isZero();
  }

  private static List<Entry> createPage(long first, long last) {
    byte[] data = new byte[ENTRY_COST_BYTES - Entry.OVERHEAD_BYTES];
    return LongStream.rangeClosed(first, last)
        .mapToObj(number -> new Entry(number, 0, data))
        .toList();
  }

  private static @Nullable List<Entry> findEntries(
      SharedPages source, long from, long through, int maxBytes) {
    return source.findEntries(new EntryRequest(LogName.of("doc/1"), from, through, maxBytes));
  }

  private static void assertRange(@Nullable List<Entry> entries, long first, long last) {
    assertThat(entries)
        .extracting(Entry::number)
        .containsExactlyElementsOf(LongStream.rangeClosed(first, last).boxed().toList());
  }
}
