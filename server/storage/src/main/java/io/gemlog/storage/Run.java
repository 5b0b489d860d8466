package io.gemlog.storage;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.runtime.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An immutable file of changes, sorted by replica and then by key.
 *
 * @param extraSeekCount counts the reads that sought in this run after a newer one
 * @param needsTimestamps whether a {@link TimeSearch} has had to scan it
 */
record Run(
    String name,
    DiskFile file,
    RunFooter footer,
    AtomicLong extraSeekCount,
    AtomicBoolean needsTimestamps) {

  Run(String name, DiskFile file, RunFooter footer) {
    this(name, file, footer, new AtomicLong(), new AtomicBoolean());
  }

  /**
   * The changes of one replica.
   *
   * @param firstHash at most the name hash of its first change, compared as unsigned
   * @param chunks the directories of its chunks
   * @param resets its {@link ResetTable}
   */
  record Section(
      long replicaId, long sizeBytes, long firstHash, List<Summary> chunks, Extent resets) {}

  long getSizeBytes() {
    return footer.extent.getEndOffset();
  }

  List<Chunk> getChunks() {
    List<Chunk> chunks = new ArrayList<>();
    for (Section section : footer.getSections()) {
      for (int index = 0; index < section.chunks.size(); index++) {
        chunks.add(new Chunk(this, section, index));
      }
    }
    return chunks;
  }

  void writeReference(ByteWriter writer) {
    footer.extent.writeTo(writer.writeString(name));
  }

  /** Opens the runs of a list of references. */
  static List<Run> openAll(DataDirectory directory, ByteReader references) throws IOException {
    List<Run> runs = new ArrayList<>();
    for (int remaining = references.readCount(); remaining > 0; remaining--) {
      runs.add(open(directory, references));
    }
    return runs;
  }

  /** Opens the run whose reference {@link #writeReference} wrote. */
  static Run open(DataDirectory directory, ByteReader reference) throws IOException {
    String name = reference.readString();
    Extent footer = Extent.readFrom(reference);
    DiskFile file = directory.openFile(name);
    return new Run(
        name, file, new RunFooter(footer, footer.readBytes(name, file, /* cached= */ true)));
  }
}
