package io.gemlog.storage.run;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.storage.ChunkId;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Consecutive blocks of a section, followed by their directory. It is the unit of repair. */
public record Chunk(Run run, Run.Section section, int index) {

  public Summary getSummary() {
    return section.chunks().get(index);
  }

  public ChunkId getId() {
    return new ChunkId(run.name(), getSummary().extent().offset());
  }

  /** Returns the size of the blocks and the directory. */
  public long getSizeBytes() {
    long startOffset =
        index == 0
            ? section.resets().getEndOffset() - section.sizeBytes()
            : section.chunks().get(index - 1).extent().getEndOffset();
    return getSummary().extent().getEndOffset() - startOffset;
  }

  /** Returns the last key of the previous chunk, or null if there is none. */
  @Nullable ChangeKey findPreviousKey() {
    return index == 0 ? null : section.chunks().get(index - 1).lastKey().toChangeKey();
  }

  /** Returns a range that includes every name of this chunk. */
  public HashRange getHashRange() {
    ChangeKey previous = findPreviousKey();
    return new HashRange(
        previous == null ? section.firstHash() >>> Integer.SIZE : previous.name().getRoutingHash(),
        getSummary().lastKey().name().getRoutingHash() + 1);
  }

  /** Returns a range that includes every change of this chunk. */
  public ChangeRange getRange() {
    Summary summary = getSummary();
    return new ChangeRange(
        summary.minSequence() - 1,
        summary.maxSequence(),
        findPreviousKey(),
        summary.lastKey().toChangeKey());
  }

  /**
   * Returns whether {@code summary}, of the same section, is of this chunk or one of its blocks.
   */
  public boolean containsSummary(Summary summary) {
    long offset = summary.extent().offset();
    return offset <= getSummary().extent().offset()
        && (index == 0 || offset > section.chunks().get(index - 1).extent().offset());
  }

  /** Returns the summaries of the blocks. */
  public SummaryList readDirectory(boolean cached) throws IOException {
    return SummaryList.parse(getSummary().extent().readBytes(run.name(), run.file(), cached));
  }
}
