package io.gemlog.storage.read;

import io.gemlog.protocol.EncodedEntries;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.storage.EntryRequest;
import io.gemlog.storage.memtable.Slabs;
import io.gemlog.storage.state.Prefetcher;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The results of recent small reads that needed a worker, such as those of the last entry of a
 * document that is open but not being edited. Committed entries never change, so nothing is ever
 * invalidated. Results are encoded in a ring of pages, since objects would survive young
 * collections and lengthen their pauses. Owned by the loop.
 */
public final class ReadCache {
  private static final int MAX_RESULT_BYTES = 1 << 10;
  private static final int MAX_ENCODED_BYTES = 2 * MAX_RESULT_BYTES + Limits.MAX_NAME_BYTES;
  private static final int BYTES_PER_SLOT = 256;
  private static final long NO_POSITION = 0;

  private final int pageBytes;
  private final int maxPageCount;
  private final int slotCount;
  private final List<ByteWriter> pages = new ArrayList<>();

  /** By slot: the number of a page, which counts from 1, above an offset. */
  private long[] positions = new long[0];

  private long pageNumber;

  ReadCache(long capacityBytes) {
    pageBytes = Slabs.selectSlabBytes(capacityBytes, MAX_ENCODED_BYTES);
    maxPageCount = Math.clamp(capacityBytes / pageBytes, 1, Integer.MAX_VALUE);
    slotCount = Math.clamp(capacityBytes / BYTES_PER_SLOT, 1, 1 << 24);
  }

  @Nullable List<Entry> findEntries(long replicaId, EntryRequest request) {
    long position = findPosition(request.name());
    if (position == NO_POSITION) {
      return null;
    }
    ByteWriter page = getPage(position >>> Integer.SIZE);
    ByteReader reader =
        new ByteReader(page.getArray(), (int) position, page.getSize() - (int) position);
    boolean matches =
        reader.readVarLong() == replicaId
            && reader.skipIfEqual(request.name().getBytes())
            && reader.readVarLong() == request.fromEntryNumber()
            && reader.readVarLong() == request.throughEntryNumber()
            && reader.readInt() == request.maxBytes();
    return matches ? reader.readList(Entry::readFrom) : null;
  }

  private long findPosition(LogName name) {
    long position = pages.isEmpty() ? NO_POSITION : positions[getSlot(name)];
    return position >>> Integer.SIZE <= pageNumber - maxPageCount ? NO_POSITION : position;
  }

  // The steps of the Prefetcher, each of which returns an arbitrary loaded value.

  public long prefetchSlot(LogName name) {
    return pages.isEmpty() ? 0 : positions[getSlot(name)];
  }

  public int prefetchResult(LogName name) {
    long position = findPosition(name);
    return position == NO_POSITION
        ? 0
        : Prefetcher.loadLines(getPage(position >>> Integer.SIZE).getArray(), (int) position);
  }

  void addEntries(long replicaId, EntryRequest request, List<Entry> entries) {
    if (Entry.getCostBytes(entries) > MAX_RESULT_BYTES) {
      return;
    }
    if (pages.isEmpty() || getPage(pageNumber).getSize() + MAX_ENCODED_BYTES > pageBytes) {
      startPage();
    }
    ByteWriter page = getPage(pageNumber);
    positions[getSlot(request.name())] = pageNumber << Integer.SIZE | page.getSize();
    request.name().writeTo(page.writeVarLong(replicaId));
    page.writeVarLong(request.fromEntryNumber()).writeVarLong(request.throughEntryNumber());
    EncodedEntries.writeList(entries, page.writeInt(request.maxBytes()));
  }

  private void startPage() {
    if (pages.isEmpty()) {
      positions = new long[slotCount];
    }
    if (pages.size() < maxPageCount) {
      pages.add(new ByteWriter(pageBytes));
    }
    getPage(++pageNumber).truncate(0);
  }

  private ByteWriter getPage(long number) {
    return pages.get((int) ((number - 1) % maxPageCount));
  }

  /** A log has one slot, so its older tails do not displace other logs. */
  private int getSlot(LogName name) {
    return Math.floorMod(name.hashCode(), slotCount);
  }
}
