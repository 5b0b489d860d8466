package io.gemlog.storage;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/** Identifies a chunk by its run and the offset of its directory. */
public record ChunkId(String runName, long offset) {

  public void writeTo(ByteWriter writer) {
    writer.writeString(runName).writeVarLong(offset);
  }

  public static ChunkId readFrom(ByteReader reader) {
    return new ChunkId(reader.readString(), reader.readVarLong());
  }
}
