package io.gemlog.storage.index;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.runtime.DiskFile;
import io.gemlog.storage.io.DataDirectory;
import io.gemlog.storage.io.Extent;
import io.gemlog.storage.io.ExtentWriter;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of {@link LogIndex} updates. Applying a checkpoint's index files in order
 * yields the index as of that checkpoint.
 *
 * @param sections the updates by replica id
 * @param deletedNames by replica id. Only the output of a merge, which is the oldest file, has any.
 */
public record IndexFile(
    String name,
    DiskFile file,
    Extent footer,
    SortedMap<Long, Section> sections,
    SortedMap<Long, DeletedNames> deletedNames) {
  /**
   * The updates of one replica, after which it has {@code logCount} logs. That is 0 for removals.
   */
  public record Section(int logCount, Extent updates) {}

  /** Writes a new index file. Owned by one worker. */
  public static final class Builder {
    private final ExtentWriter output;
    private final SortedMap<Long, Section> sections = new TreeMap<>();
    private final SortedMap<Long, DeletedNames> deletedNames = new TreeMap<>();

    public Builder(DataDirectory directory) throws IOException {
      output = new ExtentWriter(directory, DataDirectory.INDEX_PREFIX, _ -> {});
    }

    public String getName() {
      return output.name;
    }

    long getSizeBytes() throws IOException {
      return output.file.getSize() + output.buffer.getSize();
    }

    /** Returns the writer that receives the updates of the next section. */
    public ByteWriter getSectionWriter() {
      return output.buffer;
    }

    public void finishSection(long replicaId, int logCount) throws IOException {
      sections.put(replicaId, new Section(logCount, output.finishExtent()));
    }

    /** Must follow a finished section. */
    void addDeletedNames(long replicaId, DeletedNamesWriter.Rows rows, int filterBitsPerName)
        throws IOException {
      DeletedNames table = DeletedNamesWriter.writeTable(output, rows, filterBitsPerName);
      if (table != null) {
        deletedNames.put(replicaId, table);
      }
    }

    public IndexFile finishFile() throws IOException {
      writeFooter(sections, deletedNames, output.buffer);
      return new IndexFile(output.name, output.file, output.finishFile(), sections, deletedNames);
    }
  }

  public static LogIndex loadIndex(List<IndexFile> files, long replicaId) throws IOException {
    LogIndex index = new LogIndex();
    applyUpdates(files, replicaId, index, /* cached= */ true, /* onRemoval= */ _ -> {});
    return index;
  }

  public static @Nullable DeletedNames findDeletedNames(List<IndexFile> files, long replicaId) {
    return files.isEmpty() ? null : files.getFirst().deletedNames.get(replicaId);
  }

  static void applyUpdates(
      List<IndexFile> files,
      long replicaId,
      LogIndex index,
      boolean cached,
      Consumer<NameHasher.Fingerprint> onRemoval)
      throws IOException {
    List<IndexFile> sources =
        files.stream().filter(source -> source.sections.containsKey(replicaId)).toList();
    index.reserveCapacity(
        sources.stream().mapToInt(source -> source.getSection(replicaId).logCount).max().orElse(0));
    for (IndexFile source : sources) {
      index.applyUpdates(
          new ByteReader(
              source.getSection(replicaId).updates.readBytes(source.name, source.file, cached)),
          onRemoval);
    }
  }

  public byte[] encodeFooter() {
    return ByteWriter.encode(writer -> writeFooter(sections, deletedNames, writer));
  }

  private static void writeFooter(
      SortedMap<Long, Section> sections,
      SortedMap<Long, DeletedNames> deletedNames,
      ByteWriter output) {
    output.writeList(
        sections.entrySet(),
        (section, writer) -> {
          writer.writeVarLong(section.getKey()).writeVarLong(section.getValue().logCount);
          section.getValue().updates.writeTo(writer);
        });
    deletedNames.forEach((replicaId, table) -> table.writeTo(output.writeVarLong(replicaId)));
  }

  long getSizeBytes() {
    return footer.getEndOffset();
  }

  public void writeReference(ByteWriter writer) {
    footer.writeTo(writer.writeString(name));
  }

  /** Opens the file whose reference {@link #writeReference} wrote. */
  public static IndexFile open(DataDirectory directory, ByteReader reference) throws IOException {
    String name = reference.readString();
    Extent footer = Extent.readFrom(reference);
    DiskFile file = directory.openFile(name);
    ByteReader reader = footer.read(name, file);
    SortedMap<Long, Section> sections = new TreeMap<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      sections.put(reader.readVarLong(), new Section(reader.readVarInt(), Extent.readFrom(reader)));
    }
    SortedMap<Long, DeletedNames> deletedNames = new TreeMap<>();
    while (reader.hasRemaining()) {
      deletedNames.put(reader.readVarLong(), DeletedNames.readFrom(name, file, reader));
    }
    return new IndexFile(name, file, footer, sections, deletedNames);
  }

  private Section getSection(long replicaId) {
    return Objects.requireNonNull(sections.get(replicaId));
  }
}
