package io.gemlog.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** Writes a run, one section at a time. Owned by one worker. */
final class RunWriter {
  /** A chunk ends once it holds this many times the block size, before compression. */
  private static final int CHUNK_BLOCKS = 64;

  /** {@code onWrite} receives the size of the file after each write, and may block. */
  record Options(long blockBytes, LongConsumer onWrite) {
    Options(long blockBytes) {
      this(blockBytes, _ -> {});
    }
  }

  private final ExtentWriter output;
  private final BlockWriter block;
  private final long blockBytes;
  private final List<Run.Section> sections = new ArrayList<>();
  private final List<Summary> chunks = new ArrayList<>();
  private final List<Summary> blocks = new ArrayList<>();
  private ResetTable resets = new ResetTable();
  private long sectionStart;
  private long firstHash;
  private long chunkBytes;

  RunWriter(DataDirectory directory, Options options) throws IOException {
    this(directory, DataDirectory.RUN_PREFIX, options);
  }

  RunWriter(DataDirectory directory, String namePrefix, Options options) throws IOException {
    output = new ExtentWriter(directory, namePrefix, options.onWrite());
    block = new BlockWriter(output);
    blockBytes = options.blockBytes();
  }

  String getName() {
    return output.name;
  }

  /** Adds the next change, in key order, to the current section. */
  void addChange(EncodedChange change) throws IOException {
    if (change.length() > RunCursor.MAX_READ_AHEAD_BYTES) {
      finishBlock(); // Otherwise each read of the preceding changes would load this one.
    }
    if (block.getSizeBytes() == 0 && blocks.isEmpty() && chunks.isEmpty()) {
      firstHash = change.key().name().getHash();
    }
    block.addChange(change);
    resets.addIfReset(change);
    if (block.getSizeBytes() >= blockBytes) {
      finishBlock();
      if (chunkBytes >= CHUNK_BLOCKS * blockBytes) {
        finishChunk();
      }
    }
  }

  /** Assigns the changes added since the last call, if any, to {@code replicaId}. */
  void finishSection(long replicaId) throws IOException {
    finishBlock();
    finishChunk();
    if (!chunks.isEmpty()) {
      resets.writeTo(output.buffer);
      Extent resetExtent = output.finishExtent();
      long sizeBytes = resetExtent.getEndOffset() - sectionStart;
      sections.add(
          new Run.Section(replicaId, sizeBytes, firstHash, List.copyOf(chunks), resetExtent));
      sectionStart = resetExtent.getEndOffset();
      chunks.clear();
      resets = new ResetTable();
    }
  }

  Run finishRun(int level) throws IOException {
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
      output.buffer.writeList(blocks, Summary::writeTo);
      chunks.add(
          new Summary(
              output.finishExtent(),
              blocks.getLast().lastKey(),
              blocks.stream().mapToLong(Summary::minSequence).min().orElseThrow(),
              blocks.stream().mapToLong(Summary::maxSequence).max().orElseThrow()));
      blocks.clear();
      chunkBytes = 0;
    }
  }
}
