package io.gemlog.storage;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/** Locates a block, or the directory of a chunk, and bounds the changes in that block or chunk. */
record Summary(Extent extent, StoreKey lastKey, long minSequence, long maxSequence) {
  void writeTo(ByteWriter writer) {
    extent.writeTo(writer);
    lastKey.writeTo(writer);
    writer.writeVarLong(minSequence).writeVarLong(maxSequence);
  }

  static Summary readFrom(ByteReader reader) {
    return new Summary(
        Extent.readFrom(reader),
        StoreKey.readFrom(reader),
        reader.readVarLong(),
        reader.readVarLong());
  }
}
