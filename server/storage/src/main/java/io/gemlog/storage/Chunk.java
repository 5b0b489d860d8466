package io.gemlog.storage;

import io.gemlog.protocol.shard.ChangeRange;
import java.io.IOException;

/** Consecutive blocks of a section, followed by their directory. It is the unit of repair. */
record Chunk(Run run, Run.Section section, int index) {

  Summary getSummary() {
    return section.chunks().get(index);
  }

  ChunkId getId() {
    return new ChunkId(run.name(), getSummary().extent().offset());
  }

  /** Returns a range that includes every change of this chunk. */
  ChangeRange getRange() {
    Summary summary = getSummary();
    return new ChangeRange(
        summary.minSequence() - 1,
        summary.maxSequence(),
        index == 0 ? null : section.chunks().get(index - 1).lastKey().toChangeKey(),
        summary.lastKey().toChangeKey());
  }

  /**
   * Returns whether {@code summary}, of the same section, is of this chunk or one of its blocks.
   */
  boolean containsSummary(Summary summary) {
    long offset = summary.extent().offset();
    return offset <= getSummary().extent().offset()
        && (index == 0 || offset > section.chunks().get(index - 1).extent().offset());
  }

  /** Returns the summaries of the blocks. */
  SummaryList readDirectory(boolean cached) throws IOException {
    return SummaryList.parse(getSummary().extent().readBytes(run.name(), run.file(), cached));
  }
}
