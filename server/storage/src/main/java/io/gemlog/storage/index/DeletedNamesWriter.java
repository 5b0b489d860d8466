package io.gemlog.storage.index;

import io.gemlog.runtime.DiskFile;
import io.gemlog.storage.io.ExtentWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Writes the pages of one {@link DeletedNames}. Owned by one worker. */
final class DeletedNamesWriter {
  /** About 4 KiB. */
  private static final int PAGE_ROWS = 192;

  /** Passes the same rows to each {@code consumer}. */
  interface Rows {
    void forEachRow(DeletedNames.RowConsumer consumer) throws IOException;
  }

  private final ExtentWriter output;
  private final long[] pageFilter;
  private final List<DeletedNames.Page> pages = new ArrayList<>();
  private final LongStream.Builder filterWords = LongStream.builder();
  private long nameCount;
  private int rowCount;
  private long lastHigh;

  private DeletedNamesWriter(ExtentWriter output, int filterBitsPerName) {
    this.output = output;
    this.pageFilter = new long[filterBitsPerName * PAGE_ROWS / Long.SIZE];
  }

  /** Writes {@code rows} twice, a sector apart at least. Returns null if there is none. */
  static @Nullable DeletedNames writeTable(ExtentWriter output, Rows rows, int filterBitsPerName)
      throws IOException {
    DeletedNamesWriter first = new DeletedNamesWriter(output, filterBitsPerName);
    first.writePages(rows);
    if (first.pages.isEmpty()) {
      return null;
    }
    output.writeBytes(new byte[DiskFile.PAGE_BYTES], 0, DiskFile.PAGE_BYTES);
    long copyOffset = output.finishExtent().getEndOffset();
    new DeletedNamesWriter(output, /* filterBitsPerName= */ 0).writePages(rows);
    return new DeletedNames(
        output.name,
        output.file,
        first.nameCount,
        copyOffset - first.pages.getFirst().extent().offset(),
        first.pages,
        first.filterWords.build().toArray());
  }

  private void writePages(Rows rows) throws IOException {
    rows.forEachRow(this::addRow);
    if (rowCount > 0) {
      finishPage();
    }
  }

  private void addRow(IndexUpdate row) throws IOException {
    if (rowCount >= PAGE_ROWS && row.fingerprint().high() != lastHigh) {
      finishPage();
    }
    row.writeTo(output.buffer);
    DeletedNames.addToFilter(pageFilter, row.fingerprint());
    lastHigh = row.fingerprint().high();
    rowCount++;
    nameCount++;
  }

  private void finishPage() throws IOException {
    pages.add(new DeletedNames.Page(lastHigh, output.finishExtent()));
    Arrays.stream(pageFilter).forEach(filterWords);
    Arrays.fill(pageFilter, 0);
    rowCount = 0;
  }
}
