package io.gemlog.storage;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.MalformedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Iterates over one section of a run, and verifies every block before it parses it. */
final class RunCursor implements ChangeCursor {
  private static final int MAX_READ_AHEAD_BYTES = 256 << 10;

  /** Larger reads bypass the page cache, whose own read-ahead would triple the bytes read. */
  private static final int MAX_CACHED_READ_BYTES = 96 << 10;

  private final Run run;
  private final Run.Section section;
  private final Set<Chunk.Id> repairedChunks;
  private final Predicate<Summary> filter;

  private IntFunction<byte[]> allocator = byte[]::new;
  private boolean scanning;
  private int scanReadAheadBytes;
  private @Nullable EntryRequest request;
  private int chunkIndex = -1;
  private List<Summary> blocks = List.of();
  private int blockIndex = -1;
  private @Nullable EncodedChange current;
  private @Nullable LogName lastName;

  /** Holds {@code bufferLength} bytes of the file from {@code bufferOffset}. */
  private byte[] buffer = new byte[0];

  private long bufferOffset;
  private int bufferLength;

  /** The unread part of the current block in the buffer. */
  private int changeStart;

  private int blockEnd;

  /** Skips the {@code repairedChunks}, and the chunks and blocks that fail {@code filter}. */
  RunCursor(Run run, Run.Section section, Set<Chunk.Id> repairedChunks, Predicate<Summary> filter) {
    this.run = run;
    this.section = section;
    this.repairedChunks = repairedChunks;
    this.filter = filter;
  }

  /**
   * Returns a cursor for one pass over a section, which leaves the page cache to other reads.
   *
   * @param finished a cursor that is no longer used, and whose buffer the new one takes over
   */
  static RunCursor openScan(
      Run run, Run.Section section, Set<Chunk.Id> repairedChunks, @Nullable RunCursor finished) {
    RunCursor cursor = new RunCursor(run, section, repairedChunks, _ -> true);
    cursor.startScan(MAX_READ_AHEAD_BYTES, finished == null ? null : finished.buffer);
    return cursor;
  }

  /** Returns true only if the section has a change of the log at or after the first entry. */
  boolean hasSummaryFrom(EntryRequest entries) {
    List<Summary> chunks = section.chunks();
    int index = findBoundary(chunks, 0, entries::isBefore);
    return index < chunks.size() && chunks.get(index).lastKey().name().equals(entries.name());
  }

  /** Makes each read of the file cover as many of the blocks of {@code entries} as it may. */
  void readAheadFor(EntryRequest entries) {
    request = entries;
  }

  /** Makes all reads bypass the page cache, and read up to {@code readAheadBytes} each. */
  void startScan(int readAheadBytes, byte @Nullable [] spareBuffer) {
    scanReadAheadBytes = readAheadBytes;
    scanning = true;
    buffer = spareBuffer == null ? buffer : spareBuffer;
  }

  void borrowBuffers(BlockBuffers blockBuffers) {
    allocator = blockBuffers::acquireArray;
  }

  byte[] getBuffer() {
    return buffer;
  }

  @Override
  public @Nullable EncodedChange seek(Predicate<StoreKey> isBefore) throws DamagedChunkException {
    if (changeStart < blockEnd && isBefore.test(blocks.get(blockIndex).lastKey())) {
      changeStart = blockEnd;
    }
    while (current == null || isBefore.test(current.key())) {
      if (changeStart == blockEnd && !loadNextBlock(isBefore)) {
        current = null;
        break;
      }
      current = parseNextChange();
    }
    return current;
  }

  @Override
  public @Nullable EncodedChange next() throws DamagedChunkException {
    current = null;
    return seekFirst();
  }

  private EncodedChange parseNextChange() throws DamagedChunkException {
    try {
      EncodedChange change = EncodedChange.readAt(buffer, changeStart, lastName);
      if (change.length() <= 0 || change.length() > blockEnd - changeStart) {
        throw new MalformedDataException(
            "length=" + change.length() + " of a change exceeds its block");
      }
      lastName = change.key().name();
      changeStart += change.length();
      return change;
    } catch (MalformedDataException e) {
      throw new DamagedChunkException(new Chunk(run, section, chunkIndex), e);
    }
  }

  private boolean loadNextBlock(Predicate<StoreKey> isBefore) throws DamagedChunkException {
    try {
      while ((blockIndex = findNext(blocks, blockIndex, isBefore)) == blocks.size()) {
        chunkIndex = findNext(section.chunks(), chunkIndex, isBefore);
        if (chunkIndex == section.chunks().size()) {
          return false;
        }
        Chunk chunk = new Chunk(run, section, chunkIndex);
        blocks = repairedChunks.contains(chunk.getId()) ? List.of() : chunk.readDirectory();
        blockIndex = -1;
      }
      loadBlock(blocks.get(blockIndex).extent());
      return true;
    } catch (IOException | MalformedDataException e) {
      throw new DamagedChunkException(new Chunk(run, section, chunkIndex), e);
    }
  }

  /** Returns the index of the first relevant summary after {@code index}, or the list's size. */
  private int findNext(List<Summary> summaries, int index, Predicate<StoreKey> isBefore) {
    int size = summaries.size();
    int next = findBoundary(summaries, Math.min(index + 1, size), isBefore);
    while (next < size && !filter.test(summaries.get(next))) {
      next++;
    }
    return next;
  }

  private static int findBoundary(List<Summary> summaries, int from, Predicate<StoreKey> isBefore) {
    return BinarySearch.findBoundary(
        from, summaries.size(), index -> isBefore.test(summaries.get(index).lastKey()));
  }

  /** A chunk's directory follows its last block. */
  private long getChunkEnd() {
    return section.chunks().get(chunkIndex).extent().offset();
  }

  /** Without a scan or a request, the reads grow for as long as the accesses are sequential. */
  private long getReadAheadBytes(Extent block) {
    if (scanning) {
      return scanReadAheadBytes;
    }
    if (request != null) {
      int last =
          Math.min(findBoundary(blocks, blockIndex, request::isBeforeEnd), blocks.size() - 1);
      return Math.min(
          blocks.get(last).extent().getEndOffset() - block.offset(), request.maxBytes());
    }
    boolean sequential = block.offset() - (bufferOffset + bufferLength) < bufferLength;
    return sequential ? 4L * bufferLength : 0;
  }

  /** Reads ahead, within the chunk. */
  private void loadBlock(Extent block) throws IOException {
    if (block.offset() < bufferOffset
        || block.length() == 0
        || block.offset() > getChunkEnd() - block.length()) {
      throw new MalformedDataException(block + " is outside its chunk");
    }
    if (block.getEndOffset() > bufferOffset + bufferLength) {
      long readAhead = Math.min(getReadAheadBytes(block), MAX_READ_AHEAD_BYTES);

      bufferOffset = block.offset();
      bufferLength = Math.clamp(readAhead, block.length(), (int) (getChunkEnd() - bufferOffset));
      if (buffer.length < bufferLength) {
        buffer = allocator.apply(bufferLength);
      }
      ByteBuffer target = ByteBuffer.wrap(buffer, 0, bufferLength);
      if (scanning || bufferLength > MAX_CACHED_READ_BYTES) {
        run.file().readUncached(bufferOffset, target);
      } else {
        run.file().read(bufferOffset, target);
      }
    }
    changeStart = (int) (block.offset() - bufferOffset);
    blockEnd = changeStart + block.length();
    block.verify(run.name(), buffer, changeStart);
  }
}
