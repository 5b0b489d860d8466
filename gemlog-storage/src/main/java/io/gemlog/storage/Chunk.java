package io.gemlog.storage;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.ChangeRange;
import java.io.IOException;
import java.util.List;

/** Consecutive blocks of a section, followed by their directory. It is the unit of repair. */
record Chunk(Run run, Run.Section section, int index) {
  /** Identifies a chunk by the offset of its directory. */
  record Id(String runName, long offset) {
    void writeTo(ByteWriter writer) {
      writer.writeString(runName).writeVarLong(offset);
    }

    static Id readFrom(ByteReader reader) {
      return new Id(reader.readString(), reader.readVarLong());
    }
  }

  Summary getSummary() {
    return section.chunks().get(index);
  }

  Id getId() {
    return new Id(run.name(), getSummary().extent().offset());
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
  List<Summary> readDirectory() throws IOException {
    return getSummary().extent().read(run.name(), run.file()).readList(Summary::readFrom);
  }
}
