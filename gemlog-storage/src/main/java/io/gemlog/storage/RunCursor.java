package io.gemlog.storage;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.MalformedDataException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Iterates over one section of a run, and verifies every block before it parses it. */
final class RunCursor implements ChangeCursor {
  static final int MAX_READ_AHEAD_BYTES = 256 << 10;

  /** Larger reads bypass the page cache, whose own read-ahead would triple the bytes read. */
  private static final int MAX_CACHED_READ_BYTES = 96 << 10;

  /**
   * What the cursors of one query, merge or scrub have in common.
   *
   * @param repairedChunks are skipped
   * @param filter is false for the chunks and blocks to skip
   * @param scanReadBytes the size of each read of a scan, which bypasses the page cache, or {@link
   *     #NO_SCAN} for reads that follow the access pattern
   */
  record Options(
      Set<Chunk.Id> repairedChunks,
      Predicate<Summary> filter,
      BlockBuffers buffers,
      int scanReadBytes) {
    static final int NO_SCAN = 0;

    boolean isScan() {
      return scanReadBytes != NO_SCAN;
    }
  }

  private final Run run;
  private final Run.Section section;
  private final Options options;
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

  RunCursor(Run run, Run.Section section, Options options) {
    this.run = run;
    this.section = section;
    this.options = options;
  }

  /** Returns a cursor for each of {@code runs} that has a section of the replica, in order. */
  static List<RunCursor> openCursors(List<Run> runs, long replicaId, Options options) {
    List<RunCursor> cursors = new ArrayList<>();
    for (Run run : runs) {
      Run.Section section = run.sections().get(replicaId);
      if (section != null) {
        cursors.add(new RunCursor(run, section, options));
      }
    }
    return cursors;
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
        blocks = options.repairedChunks.contains(chunk.getId()) ? List.of() : chunk.readDirectory();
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
    while (next < size && !options.filter.test(summaries.get(next))) {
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
    if (options.isScan()) {
      return options.scanReadBytes;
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
        buffer = options.buffers.growArray(buffer, bufferLength);
      }
      ByteBuffer target = ByteBuffer.wrap(buffer, 0, bufferLength);
      if (options.isScan() || bufferLength > MAX_CACHED_READ_BYTES) {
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
