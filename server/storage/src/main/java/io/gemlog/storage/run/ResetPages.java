package io.gemlog.storage.run;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.Checksums;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.storage.BinarySearch;
import io.gemlog.storage.io.CorruptFileException;
import io.gemlog.storage.io.Extent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The resets of one section of a run, in the order of their names. Those names may exceed the heap,
 * so memory holds only one page of them, and the last name of each other page. Owned by one worker.
 */
final class ResetPages {
  private static final Logger LOG = LoggerFactory.getLogger(ResetPages.class);
  private static final int MAX_PAGE_BYTES = 32 << 10;
  private static final int MAX_PAGE_ROWS = 256;

  /** A name with its length, and two numbers. */
  private static final int MAX_ROW_BYTES = Limits.MAX_NAME_BYTES + 32;

  private record Page(Extent extent, LogName lastName) {}

  final Run run;
  private final List<Page> pages = new ArrayList<>();

  /** Those of the page at {@link #loadedIndex}. */
  private final List<LogReset> rows = new ArrayList<>();

  private int loadedIndex = -1;
  private boolean unreadable;

  /** Verifies the {@code table}, and divides it into pages. */
  ResetPages(Run run, Extent table) {
    this.run = run;
    try {
      findPages(table);
    } catch (IOException | MalformedDataException e) {
      markUnreadable(e);
    }
  }

  /** Returns whether a read has failed. The table then has no rows. */
  boolean isUnreadable() {
    return unreadable;
  }

  /** Returns the first row for whose name {@code isBefore} is false, or null. */
  @Nullable LogReset findFirst(Predicate<LogName> isBefore) {
    int pageIndex =
        BinarySearch.findBoundary(
            0, pages.size(), index -> isBefore.test(pages.get(index).lastName));
    if (pageIndex == pages.size()) {
      return null;
    }
    if (pageIndex != loadedIndex) {
      try {
        readRows(pages.get(pageIndex).extent.read(run.name(), run.file()));
        loadedIndex = pageIndex;
      } catch (IOException e) {
        markUnreadable(e);
        return null;
      }
    }
    return rows.get(
        BinarySearch.findBoundary(0, rows.size(), index -> isBefore.test(rows.get(index).name())));
  }

  private void findPages(Extent table) throws IOException {
    CRC32C checksum = new CRC32C();
    byte[] buffer = new byte[Math.min(table.length(), MAX_PAGE_BYTES)];
    for (long offset = table.offset(); offset < table.getEndOffset(); ) {
      int readBytes = (int) Math.min(buffer.length, table.getEndOffset() - offset);
      run.file().read(offset, ByteBuffer.wrap(buffer, 0, readBytes));
      ByteReader reader = new ByteReader(buffer, 0, readBytes);
      readRows(reader);
      int length = reader.getOffset();
      checksum.update(buffer, 0, length);
      loadedIndex = pages.size();
      Extent extent = new Extent(offset, length, Checksums.computeCrc32c(buffer, 0, length));
      pages.add(new Page(extent, rows.getLast().name()));
      offset += length;
    }
    if ((int) checksum.getValue() != table.checksum()) {
      throw new CorruptFileException("checksum mismatch in " + table);
    }
  }

  private void readRows(ByteReader reader) {
    rows.clear();
    while (reader.hasRemaining()
        && rows.size() < MAX_PAGE_ROWS
        && reader.getOffset() + MAX_ROW_BYTES <= MAX_PAGE_BYTES) {
      rows.add(LogReset.readFrom(reader));
    }
  }

  private void markUnreadable(Exception cause) {
    LOG.warn("Ignoring the unreadable reset table of file={}: {}", run.name(), cause.toString());
    unreadable = true;
    pages.clear();
  }
}
