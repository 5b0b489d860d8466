package io.gemlog.storage.run;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.storage.BinarySearch;
import io.gemlog.storage.ChunkId;
import io.gemlog.storage.EntryRequest;
import io.gemlog.storage.change.ChangeCursor;
import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.change.StoreKey;
import io.gemlog.storage.io.CorruptFileException;
import io.gemlog.storage.io.Extent;
import io.gemlog.storage.io.StallTimer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Iterates over one section of a run, and verifies every block before it parses it. */
public final class RunCursor implements ChangeCursor {
  public static final int MAX_READ_AHEAD_BYTES = 256 << 10;

  /** Larger reads bypass the page cache, whose own read-ahead would triple the bytes read. */
  private static final int MAX_CACHED_READ_BYTES = 96 << 10;

  /**
   * What the cursors of one query, merge or scrub have in common.
   *
   * @param repairedChunks are skipped
   * @param filter is false for the chunks and blocks to skip
   * @param scanReadBytes the size of each read of a scan, which bypasses the page cache, or {@link
   *     #NO_SCAN} for reads that follow the access pattern
   * @param abandonedChunks yield their intact blocks, and no exception
   */
  public record Options(
      Set<ChunkId> repairedChunks,
      Predicate<Summary> filter,
      BlockBuffers buffers,
      int scanReadBytes,
      @Nullable DirectoryCache directories,
      Set<ChunkId> abandonedChunks) {
    public static final int NO_SCAN = 0;

    /** Abandons no chunk. */
    public Options(
        Set<ChunkId> repairedChunks,
        Predicate<Summary> filter,
        BlockBuffers buffers,
        int scanReadBytes,
        @Nullable DirectoryCache directories) {
      this(repairedChunks, filter, buffers, scanReadBytes, directories, Set.of());
    }

    /** Reads each directory from its file. */
    public Options(
        Set<ChunkId> repairedChunks,
        Predicate<Summary> filter,
        BlockBuffers buffers,
        int scanReadBytes) {
      this(repairedChunks, filter, buffers, scanReadBytes, null);
    }

    public static Options forSeeks(Set<ChunkId> repairedChunks) {
      return new Options(repairedChunks, _ -> true, new BlockBuffers(), NO_SCAN);
    }

    List<Summary> loadDirectory(Chunk chunk) throws IOException {
      return directories == null
          ? chunk.readDirectory(/* cached= */ !isScan())
          : directories.getDirectory(chunk);
    }

    boolean isScan() {
      return scanReadBytes != NO_SCAN;
    }
  }

  private final Run run;
  private final Run.Section section;
  private final Options options;
  private final BlockReader blockReader;
  private @Nullable EntryRequest request;
  private int maxRequestBytes;
  private int chunkIndex = -1;
  private boolean chunkAbandoned;
  private List<Summary> blocks = List.of();

  /** A chunk's directory follows its last block. */
  private long chunkEnd;

  private int blockIndex = -1;
  private @Nullable Summary currentBlock;
  private @Nullable EncodedChange current;

  /** Holds {@code bufferLength} bytes of the file from {@code bufferOffset}. */
  private byte[] buffer = new byte[0];

  /** The array that no other cursor uses. */
  private byte[] exclusiveArray = buffer;

  /** Whether another cursor has overwritten the buffer, which must then be read again. */
  private boolean evicted;

  private long bufferOffset;
  private int bufferLength;

  public RunCursor(Run run, Run.Section section, Options options) {
    this.run = run;
    this.section = section;
    this.options = options;
    blockReader =
        run.footer().blockFormat == 1
            ? new BlockReader.Format1()
            : new BlockReader.Format2(options.buffers);
  }

  /** Returns a cursor for each of {@code runs} that has a section of the replica, in order. */
  public static List<RunCursor> openCursors(List<Run> runs, long replicaId, Options options) {
    List<RunCursor> cursors = new ArrayList<>();
    for (Run run : runs) {
      Run.Section section = run.footer().findSection(replicaId);
      if (section != null) {
        cursors.add(new RunCursor(run, section, options));
      }
    }
    return cursors;
  }

  /** Makes each read of the file cover the blocks of {@code entries}, up to {@code maxBytes}. */
  public void readAheadFor(EntryRequest entries, int maxBytes) {
    request = entries;
    maxRequestBytes = maxBytes;
  }

  @Override
  public @Nullable EncodedChange seek(Predicate<StoreKey> isBefore) throws DamagedChunkException {
    while (true) {
      try {
        if (current == null || isBefore.test(current.key())) {
          current = moveToNextMatch(isBefore) ? blockReader.getChange() : null;
        } else if (evicted) {
          reloadBlock();
          current = blockReader.getChange();
        }
        return current;
      } catch (IOException | MalformedDataException e) {
        if (!chunkAbandoned) {
          throw createDamageException(e);
        }
        current = null;
        blockReader.skipBlock();
      }
    }
  }

  /** After the failure of a directory, {@link #blockIndex} is at the end of the previous one. */
  private DamagedChunkException createDamageException(Exception cause) {
    Chunk chunk = new Chunk(run, section, chunkIndex);
    return new DamagedChunkException(
        chunk,
        blockIndex > 0 && blockIndex < blocks.size()
            ? blocks.get(blockIndex - 1).lastKey().toChangeKey()
            : chunk.findPreviousKey(),
        cause);
  }

  /** Notes that another cursor is about to overwrite the shared array. */
  void evictSharedArray() {
    evicted |= exclusiveArray.length < bufferLength;
  }

  @Override
  public @Nullable EncodedChange next() throws DamagedChunkException {
    current = null;
    return seekFirst();
  }

  /** Moves to the next change for which {@code isBefore} is false, if there is one. */
  private boolean moveToNextMatch(Predicate<StoreKey> isBefore) throws IOException {
    if (blockReader.hasNext() && isBefore.test(requireNonNull(currentBlock).lastKey())) {
      blockReader.skipBlock();
    }
    if (evicted && blockReader.hasNext()) {
      reloadBlock();
    }
    while (blockReader.hasNext() || loadNextBlock(isBefore)) {
      if (!isBefore.test(blockReader.readNextKey())) {
        return true;
      }
    }
    return false;
  }

  private void reloadBlock() throws IOException {
    fillBuffer();
    verifyBlock();
    blockReader.replaceArray(buffer);
  }

  private boolean loadNextBlock(Predicate<StoreKey> isBefore) throws IOException {
    while ((blockIndex = findNext(blocks, blockIndex, isBefore)) == blocks.size()) {
      chunkIndex = findNext(section.chunks(), chunkIndex, isBefore);
      if (chunkIndex == section.chunks().size()) {
        return false;
      }
      Chunk chunk = new Chunk(run, section, chunkIndex);
      ChunkId chunkId = chunk.getId();
      chunkEnd = chunkId.offset();
      chunkAbandoned = options.abandonedChunks.contains(chunkId);
      blocks = options.repairedChunks.contains(chunkId) ? List.of() : options.loadDirectory(chunk);
      blockIndex = -1;
    }
    currentBlock = blocks.get(blockIndex);
    loadBlock(currentBlock.extent());
    return true;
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
    IntPredicate endsBefore = index -> isBefore.test(summaries.get(index).lastKey());
    // Each probe decodes a summary, and a cursor that has moved usually needs the next one.
    return from > 0 && from < summaries.size() && !endsBefore.test(from)
        ? from
        : BinarySearch.findBoundary(from, summaries.size(), endsBefore);
  }

  /** Without a scan or a request, the reads grow for as long as the accesses are sequential. */
  private long getReadAheadBytes(Extent block) {
    if (chunkAbandoned) {
      // An unreadable sector must not fail the read of an intact block.
      return 0;
    }
    if (options.isScan()) {
      return options.scanReadBytes;
    }
    if (request != null) {
      int last =
          Math.min(findBoundary(blocks, blockIndex, request::isBeforeEnd), blocks.size() - 1);
      return Math.min(blocks.get(last).extent().getEndOffset() - block.offset(), maxRequestBytes);
    }
    boolean sequential = block.offset() - (bufferOffset + bufferLength) < bufferLength;
    return sequential ? 4L * bufferLength : 0;
  }

  /** Reads ahead, within the chunk. */
  private void loadBlock(Extent block) throws IOException {
    if (block.offset() < bufferOffset
        || block.length() == 0
        || block.offset() > chunkEnd - block.length()) {
      throw new MalformedDataException(block + " is outside its chunk");
    }
    if (evicted || block.getEndOffset() > bufferOffset + bufferLength) {
      long readAhead = Math.min(getReadAheadBytes(block), MAX_READ_AHEAD_BYTES);

      bufferOffset = block.offset();
      bufferLength = Math.clamp(readAhead, block.length(), (int) (chunkEnd - bufferOffset));
      fillBuffer();
    }
    blockReader.openBlock(buffer, verifyBlock(), block.length());
  }

  /** Returns the offset of the current block in the buffer. */
  private int verifyBlock() throws CorruptFileException {
    Extent block = requireNonNull(currentBlock).extent();
    int blockStart = (int) (block.offset() - bufferOffset);
    block.verify(run.name(), buffer, blockStart);
    return blockStart;
  }

  private void fillBuffer() throws IOException {
    BlockBuffers buffers = options.buffers;
    buffers.checkLength(bufferLength);
    if (exclusiveArray.length < bufferLength && !buffers.mustShareArray(bufferLength)) {
      exclusiveArray = buffers.growArray(exclusiveArray, bufferLength);
    }
    buffer =
        exclusiveArray.length < bufferLength
            ? buffers.takeSharedArray(this, bufferLength)
            : exclusiveArray;
    evicted = false;
    ByteBuffer target = ByteBuffer.wrap(buffer, 0, bufferLength);
    if (options.isScan() || bufferLength > MAX_CACHED_READ_BYTES) {
      run.file().readUncached(bufferOffset, target);
    } else {
      run.file().read(bufferOffset, target);
    }
    StallTimer.recordRead(bufferLength);
  }
}
