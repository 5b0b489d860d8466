package io.gemlog.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Writes a run, one section at a time. Owned by one worker. */
final class RunWriter {
  /** A chunk ends once it holds this many times the block size. */
  private static final int CHUNK_BLOCKS = 64;

  /** {@code onWrite} receives the size of the file after each write, and may block. */
  record Options(long blockBytes, LongConsumer onWrite) {
    Options(long blockBytes) {
      this(blockBytes, _ -> {});
    }
  }

  private final ExtentWriter output;
  private final long blockBytes;
  private final SortedMap<Long, Run.Section> sections = new TreeMap<>();
  private final List<Summary> chunks = new ArrayList<>();
  private final List<Summary> blocks = new ArrayList<>();
  private ResetTable resets = new ResetTable();
  private long sectionStart;
  private @Nullable StoreKey lastKey;
  private long minSequence = Long.MAX_VALUE;
  private long maxSequence;

  RunWriter(DataDirectory directory, Options options) throws IOException {
    output = new ExtentWriter(directory, DataDirectory.RUN_PREFIX, options.onWrite());
    blockBytes = options.blockBytes();
  }

  String getName() {
    return output.name;
  }

  /** Adds the next change, in key order, to the current section. */
  void addChange(EncodedChange change) throws IOException {
    output.buffer.writeRawBytes(change.array(), change.offset(), change.length());
    lastKey = change.key();
    minSequence = Math.min(minSequence, lastKey.sequence());
    maxSequence = Math.max(maxSequence, lastKey.sequence());
    resets.addIfReset(change);
    if (output.getExtentSize() >= blockBytes) {
      finishBlock();
      long chunkBytes =
          blocks.getLast().extent().getEndOffset() - blocks.getFirst().extent().offset();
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
      sections.put(
          replicaId, new Run.Section(replicaId, sizeBytes, List.copyOf(chunks), resetExtent));
      sectionStart = resetExtent.getEndOffset();
      chunks.clear();
      resets = new ResetTable();
    }
  }

  Run finishRun(int level) throws IOException {
    output.buffer.writeVarLong(level).writeList(sections.values(), Run.Section::writeTo);
    return new Run(output.name, output.file, output.finishFile(), level, sections);
  }

  private void finishBlock() throws IOException {
    if (lastKey != null) {
      blocks.add(new Summary(output.finishExtent(), lastKey, minSequence, maxSequence));
      lastKey = null;
      minSequence = Long.MAX_VALUE;
      maxSequence = 0;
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
    }
  }
}
