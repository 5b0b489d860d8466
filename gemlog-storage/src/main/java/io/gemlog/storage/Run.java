package io.gemlog.storage;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.runtime.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * An immutable file of changes, sorted by replica and then by key.
 *
 * @param level the number of merges that its changes have been through
 * @param sections the sections by replica id
 */
record Run(
    String name, DiskFile file, Extent footer, int level, SortedMap<Long, Section> sections) {
  /**
   * The changes of one replica.
   *
   * @param chunks the directories of its chunks
   * @param resets its {@link ResetTable}
   */
  record Section(long replicaId, long sizeBytes, List<Summary> chunks, Extent resets) {
    void writeTo(ByteWriter writer) {
      writer.writeVarLong(replicaId).writeVarLong(sizeBytes).writeList(chunks, Summary::writeTo);
      resets.writeTo(writer);
    }

    static Section readFrom(ByteReader reader) {
      return new Section(
          reader.readVarLong(),
          reader.readVarLong(),
          reader.readList(Summary::readFrom),
          Extent.readFrom(reader));
    }
  }

  long getSizeBytes() {
    return footer.getEndOffset();
  }

  List<Chunk> getChunks() {
    List<Chunk> chunks = new ArrayList<>();
    for (Section section : sections.values()) {
      for (int index = 0; index < section.chunks.size(); index++) {
        chunks.add(new Chunk(this, section, index));
      }
    }
    return chunks;
  }

  void writeReference(ByteWriter writer) {
    footer.writeTo(writer.writeString(name));
  }

  /** Opens the run whose reference {@link #writeReference} wrote. */
  static Run open(DataDirectory directory, ByteReader reference) throws IOException {
    String name = reference.readString();
    Extent footer = Extent.readFrom(reference);
    DiskFile file = directory.openFile(name);
    ByteReader reader = footer.read(name, file);
    int level = reader.readVarInt();
    SortedMap<Long, Section> sections = new TreeMap<>();
    reader.readList(Section::readFrom).forEach(section -> sections.put(section.replicaId, section));
    return new Run(name, file, footer, level, sections);
  }
}
