package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/** The incarnations of one server from {@code first} through {@code last}. */
public record IncarnationRange(long first, long last) {
  public boolean contains(long incarnation) {
    return first <= incarnation && incarnation <= last;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(first).writeVarLong(last);
  }

  public static IncarnationRange readFrom(ByteReader reader) {
    return new IncarnationRange(reader.readVarLong(), reader.readVarLong());
  }
}
