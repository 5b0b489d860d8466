package io.gemlog.storage.index;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.runtime.DiskFile;
import io.gemlog.storage.BinarySearch;
import io.gemlog.storage.io.CorruptFileException;
import io.gemlog.storage.io.Extent;
import io.gemlog.storage.io.UnreadableFileException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a replica's index that has left the heap: the states of deleted logs, sorted by
 * fingerprint, in the pages of an {@link IndexFile}. A slot in the {@link LogIndex} supersedes a
 * row here. Memory holds a Bloom filter of each page, so few other names cost a read. Nothing else
 * has these states, so the file has each page twice. Immutable. See journal/deleted-names.md.
 *
 * @param copyDistance the offset of each page's second copy, less that of its first
 * @param filterWords the filters of all pages, which have equal sizes. They may be empty.
 */
public record DeletedNames(
    String fileName,
    DiskFile file,
    long nameCount,
    long copyDistance,
    List<Page> pages,
    long[] filterWords) {
  private static final int PROBE_COUNT = 4;

  /** No two pages have fingerprints with the same {@code high}. */
  record Page(long lastHigh, Extent extent) {}

  /** Receives rows in the order of {@link NameHasher.Fingerprint#ORDER}. */
  public interface RowConsumer {
    void accept(IndexUpdate row) throws IOException;
  }

  /** Returns whether {@link #findRow} would read a page. */
  public boolean mayContainName(NameHasher.Fingerprint fingerprint) {
    return findPageIndex(fingerprint) >= 0;
  }

  /** Returns -1 if no page can have the name. */
  private int findPageIndex(NameHasher.Fingerprint fingerprint) {
    int pageIndex =
        BinarySearch.findBoundary(
            0,
            pages.size(),
            index -> Long.compareUnsigned(pages.get(index).lastHigh, fingerprint.high()) < 0);
    return pageIndex < pages.size() && mayContain(pageIndex, fingerprint) ? pageIndex : -1;
  }

  /** Returns the row of a name, or null. It may read one page, which blocks. */
  public @Nullable IndexUpdate findRow(NameHasher.Fingerprint fingerprint) throws IOException {
    int pageIndex = findPageIndex(fingerprint);
    if (pageIndex < 0) {
      return null;
    }
    for (ByteReader page = readPage(pageIndex, /* cached= */ true); page.hasRemaining(); ) {
      IndexUpdate row = IndexUpdate.readFrom(page);
      int order = NameHasher.Fingerprint.ORDER.compare(row.fingerprint(), fingerprint);
      if (order >= 0) {
        return order == 0 ? row : null;
      }
    }
    return null;
  }

  public void forEachRow(RowConsumer consumer) throws IOException {
    for (int index = 0; index < pages.size(); index++) {
      for (ByteReader page = readPage(index, /* cached= */ false); page.hasRemaining(); ) {
        consumer.accept(IndexUpdate.readFrom(page));
      }
    }
  }

  /** Throws unless every page has an intact copy. */
  public void verifyPages() throws IOException {
    for (int index = 0; index < pages.size(); index++) {
      readPage(index, /* cached= */ true);
    }
  }

  /** Returns whether both copies of every page are intact on the device. */
  public boolean areAllCopiesIntact() {
    return pages.stream()
        .allMatch(page -> page.extent.isIntact(file) && getCopy(page.extent).isIntact(file));
  }

  private ByteReader readPage(int index, boolean cached) throws IOException {
    Extent extent = pages.get(index).extent;
    try {
      return new ByteReader(extent.readBytes(fileName, file, cached));
    } catch (CorruptFileException | UnreadableFileException first) {
      try {
        return new ByteReader(getCopy(extent).readBytes(fileName, file, cached));
      } catch (CorruptFileException _) {
        throw first; // An unreadable copy may still be intact.
      }
    }
  }

  private Extent getCopy(Extent extent) {
    return new Extent(extent.offset() + copyDistance, extent.length(), extent.checksum());
  }

  private boolean mayContain(int pageIndex, NameHasher.Fingerprint fingerprint) {
    int wordCount = filterWords.length / pages.size();
    for (int probe = 0; probe < PROBE_COUNT && wordCount > 0; probe++) {
      int bit = getFilterBit(fingerprint, probe, wordCount);
      if ((filterWords[pageIndex * wordCount + bit / Long.SIZE] & (1L << bit)) == 0) {
        return false;
      }
    }
    return true;
  }

  /** Adds a name to the {@code filter} of one page. */
  static void addToFilter(long[] filter, NameHasher.Fingerprint fingerprint) {
    for (int probe = 0; probe < PROBE_COUNT && filter.length > 0; probe++) {
      int bit = getFilterBit(fingerprint, probe, filter.length);
      filter[bit / Long.SIZE] |= 1L << bit;
    }
  }

  /** The names of a page agree only in the upper bits of {@code high}. */
  private static int getFilterBit(NameHasher.Fingerprint fingerprint, int probe, int wordCount) {
    long hash = Integer.toUnsignedLong(fingerprint.low() + probe * (int) fingerprint.high());
    return (int) ((hash * wordCount * Long.SIZE) >>> Integer.SIZE);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(nameCount).writeVarLong(copyDistance);
    writer.writeVarLong(pages.size());
    pages.forEach(page -> page.extent.writeTo(writer.writeLong(page.lastHigh)));
    writer.writeVarLong(filterWords.length);
    for (long word : filterWords) {
      writer.writeLong(word);
    }
  }

  static DeletedNames readFrom(String fileName, DiskFile file, ByteReader reader) {
    long nameCount = reader.readVarLong();
    long copyDistance = reader.readVarLong();
    List<Page> pages = new ArrayList<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      pages.add(new Page(reader.readLong(), Extent.readFrom(reader)));
    }
    long[] filterWords = new long[reader.readCount()];
    for (int index = 0; index < filterWords.length; index++) {
      filterWords[index] = reader.readLong();
    }
    return new DeletedNames(fileName, file, nameCount, copyDistance, pages, filterWords);
  }
}
