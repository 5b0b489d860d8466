package io.gemlog.storage.run;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.runtime.DiskFile;
import io.gemlog.storage.BinarySearch;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.io.Extent;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An immutable file of changes, sorted by replica and then by key.
 *
 * @param extraSeekCount counts the reads that sought in this run after a newer one
 * @param needsTimestamps whether a {@code TimeSearch} has had to scan it
 */
public record Run(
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
  public record Section(
      long replicaId, long sizeBytes, long firstHash, List<Summary> chunks, Extent resets) {
    /** Counts each chunk whose last name is in {@code range} with the mean size of a chunk. */
    public long estimateBytesIn(HashRange range) {
      return sizeBytes
          * (countChunksBefore(range.end()) - countChunksBefore(range.start()))
          / chunks.size();
    }

    private int countChunksBefore(long routingHash) {
      return BinarySearch.findBoundary(
          0,
          chunks.size(),
          index -> chunks.get(index).lastKey().name().getRoutingHash() < routingHash);
    }
  }

  public long getSizeBytes() {
    return footer.extent.getEndOffset();
  }

  public List<Chunk> getChunks() {
    List<Chunk> chunks = new ArrayList<>();
    for (Section section : footer.getSections()) {
      for (int index = 0; index < section.chunks.size(); index++) {
        chunks.add(new Chunk(this, section, index));
      }
    }
    return chunks;
  }

  public void writeReference(ByteWriter writer) {
    footer.extent.writeTo(writer.writeString(name));
  }

  /** What {@link #writeReference} wrote. */
  public record Reference(String name, Extent footer) {
    public static Reference readFrom(ByteReader reader) {
      return new Reference(reader.readString(), Extent.readFrom(reader));
    }
  }

  public static List<Run> openAll(DataDirectory directory, List<Reference> references)
      throws IOException {
    List<Run> runs = new ArrayList<>();
    for (Reference reference : references) {
      runs.add(open(directory, reference.name(), reference.footer()));
    }
    return runs;
  }

  private static Run open(DataDirectory directory, String name, Extent footer) throws IOException {
    DiskFile file = directory.openFile(name);
    return new Run(
        name, file, new RunFooter(footer, footer.readBytes(name, file, /* cached= */ true)));
  }
}
