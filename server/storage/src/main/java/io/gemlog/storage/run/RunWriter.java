package io.gemlog.storage.run;

import io.gemlog.storage.change.EncodedChange;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.io.Extent;
import io.gemlog.storage.io.ExtentWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/** Writes a run, one section at a time. Owned by one worker. */
public final class RunWriter {
  /** A chunk ends once it holds this many times the block size, before compression. */
  private static final int CHUNK_BLOCKS = 64;

  /** The resets follow a section's blocks. Beyond this size, they are read back from those. */
  private static final int MAX_BUFFERED_RESET_BYTES = 1 << 20;

  /** {@code onWrite} receives the size of the file after each write, and may block. */
  public record Options(long blockBytes, LongConsumer onWrite) {
    public Options(long blockBytes) {
      this(blockBytes, _ -> {});
    }
  }

  private final ExtentWriter output;
  private final BlockWriter block;
  private final long blockBytes;
  private final List<Run.Section> sections = new ArrayList<>();
  private final List<Summary> chunks = new ArrayList<>();
  private final List<Summary> blocks = new ArrayList<>();

  /** Nothing reads the resets of a property run. */
  private final boolean storesResets;

  private ResetEncoder resets = new ResetEncoder();
  private long sectionStart;
  private long firstHash;
  private long chunkBytes;

  public RunWriter(DataDirectory directory, Options options) throws IOException {
    this(directory, DataDirectory.RUN_PREFIX, options);
  }

  public RunWriter(DataDirectory directory, String namePrefix, Options options) throws IOException {
    output = new ExtentWriter(directory, namePrefix, options.onWrite());
    block = new BlockWriter(output);
    blockBytes = options.blockBytes();
    storesResets = namePrefix.equals(DataDirectory.RUN_PREFIX);
  }

  public String getName() {
    return output.name;
  }

  /** Adds the next change, in key order, to the current section. */
  public void addChange(EncodedChange change) throws IOException {
    if (change.length() > RunCursor.MAX_READ_AHEAD_BYTES) {
      finishBlock(); // Otherwise each read of the preceding changes would load this one.
    }
    if (block.getSizeBytes() == 0 && blocks.isEmpty() && chunks.isEmpty()) {
      firstHash = change.key().name().getHash();
    }
    block.addChange(change);
    if (storesResets && !isResetBufferFull()) {
      resets.addIfReset(change);
    }
    if (block.getSizeBytes() >= blockBytes) {
      finishBlock();
      if (chunkBytes >= CHUNK_BLOCKS * blockBytes) {
        finishChunk();
      }
    }
  }

  /** Assigns the changes added since the last call, if any, to {@code replicaId}. */
  public void finishSection(long replicaId) throws IOException {
    finishBlock();
    finishChunk();
    if (!chunks.isEmpty()) {
      boolean complete = !isResetBufferFull() || tryCopyResetsFromBlocks(replicaId);
      resets.completeLastRow();
      resets.moveCompleteRowsTo(output);
      Extent resetExtent = complete ? output.finishExtent() : finishUnreadableTable();
      long sizeBytes = resetExtent.getEndOffset() - sectionStart;
      sections.add(
          new Run.Section(replicaId, sizeBytes, firstHash, List.copyOf(chunks), resetExtent));
      sectionStart = resetExtent.getEndOffset();
      chunks.clear();
    }
  }

  private boolean isResetBufferFull() {
    return resets.getSizeBytes() >= MAX_BUFFERED_RESET_BYTES;
  }

  /** A table that fails its checksum only keeps obsolete changes, until an erasure rewrites it. */
  private Extent finishUnreadableTable() throws IOException {
    output.buffer.writeByte(0);
    Extent table = output.finishExtent();
    return new Extent(table.offset(), table.length(), ~table.checksum());
  }

  /** Returns false after a read error. */
  private boolean tryCopyResetsFromBlocks(long replicaId) throws IOException {
    output.makeExtentsReadable();
    Extent unwritten = new Extent(0, 0, 0);
    Run.Section section = new Run.Section(replicaId, 0, firstHash, chunks, unwritten);
    RunFooter footer = new RunFooter(unwritten, RunFooter.encode(0, List.of(section)));
    RunCursor.Options options =
        new RunCursor.Options(
            Set.of(), _ -> true, new BlockBuffers(), RunCursor.MAX_READ_AHEAD_BYTES);
    RunCursor cursor = new RunCursor(new Run(output.name, output.file, footer), section, options);
    resets = new ResetEncoder();
    try {
      for (EncodedChange change = cursor.seekFirst(); change != null; change = cursor.next()) {
        resets.addIfReset(change);
        if (isResetBufferFull()) {
          resets.moveCompleteRowsTo(output);
        }
      }
      return true;
    } catch (DamagedChunkException _) {
      return false;
    }
  }

  public Run finishRun(int level) throws IOException {
    byte[] footer = RunFooter.encode(level, sections);
    output.writeBytes(footer, 0, footer.length);
    return new Run(output.name, output.file, new RunFooter(output.finishFile(), footer));
  }

  private void finishBlock() throws IOException {
    if (block.getSizeBytes() > 0) {
      chunkBytes += block.getSizeBytes();
      blocks.add(block.finishBlock());
    }
  }

  private void finishChunk() throws IOException {
    if (!blocks.isEmpty()) {
      Summary.writeTimestamps(blocks, output.buffer.writeList(blocks, Summary::writeTo));
      chunks.add(
          new Summary(
              output.finishExtent(),
              blocks.getLast().lastKey(),
              blocks.stream().mapToLong(Summary::minSequence).min().orElseThrow(),
              blocks.stream().mapToLong(Summary::maxSequence).max().orElseThrow(),
              blocks.stream().mapToLong(Summary::maxTimestampMillis).max().orElseThrow()));
      blocks.clear();
      chunkBytes = 0;
    }
  }
}
