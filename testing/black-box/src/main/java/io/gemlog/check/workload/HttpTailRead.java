package io.gemlog.check.workload;

import io.gemlog.check.history.Outcome;
import io.gemlog.protocol.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads the last entries of a log that is not trimmed or deleted, in one or more responses. */
final class HttpTailRead {
  /** As documented. A response ends with the entry at which it reaches this size. */
  static final int MAX_RESPONSE_BYTES = 1 << 20;

  private static final int MAX_ENTRY_OVERHEAD_BYTES = 32;

  sealed interface Response {}

  /** A response with status 200. */
  record Page(List<Entry> entries, long nextOffset, boolean upToDate) implements Response {}

  record Failure(Outcome outcome) implements Response {}

  interface Source {
    /** Sends a GET request with {@code parameter}, such as {@code last=3}. */
    Response fetchPage(String parameter) throws IOException;
  }

  private HttpTailRead() {}

  /**
   * Returns the state that the first response saw. If that response ends at its size limit, its
   * first entry number and {@code entryCount} tell the end of the log, and further responses supply
   * the rest. The log must then be known to have at least {@code entryCount} entries.
   */
  static Outcome readLast(Source source, int entryCount) throws IOException {
    List<Entry> entries = new ArrayList<>();
    String parameter = "last=" + entryCount;
    while (true) {
      Response response = source.fetchPage(parameter);
      if (!(response instanceof Page page)) {
        return ((Failure) response).outcome();
      }
      boolean firstPage = entries.isEmpty();
      entries.addAll(page.entries());
      if (firstPage && page.upToDate()) {
        return createSlice(page.nextOffset(), entries);
      }
      if (!page.upToDate() && (!isFull(page) || (firstPage && entries.size() >= entryCount))) {
        return new Outcome.Undocumented(
            "the response to %s lacks Stream-Up-To-Date after entryCount=%d"
                .formatted(parameter, page.entries().size()));
      }
      if (page.upToDate() || entries.size() >= entryCount) {
        return createSlice(
            entries.getFirst().number() + entryCount - 1,
            entries.stream().limit(entryCount).toList());
      }
      parameter = "offset=" + page.nextOffset();
    }
  }

  private static boolean isFull(Page page) {
    return page.entries().stream()
            .mapToLong(entry -> entry.data().length + MAX_ENTRY_OVERHEAD_BYTES)
            .sum()
        >= MAX_RESPONSE_BYTES;
  }

  private static Outcome createSlice(long lastEntryNumber, List<Entry> entries) {
    return new Outcome.Slice(
        true, 1, lastEntryNumber, entries.stream().map(JavaTransport::convertEntry).toList());
  }
}
