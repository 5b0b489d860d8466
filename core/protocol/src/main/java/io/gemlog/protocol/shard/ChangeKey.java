package io.gemlog.protocol.shard;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/** The order in which a shard's changes are stored and transferred: by log, then by sequence. */
public record ChangeKey(LogName name, long sequence) implements Comparable<ChangeKey> {
  @Override
  public int compareTo(ChangeKey other) {
    int order = name.compareTo(other.name);
    return order != 0 ? order : Long.compare(sequence, other.sequence);
  }

  public void writeTo(ByteWriter writer) {
    name.writeTo(writer);
    writer.writeVarLong(sequence);
  }

  public static ChangeKey readFrom(ByteReader reader) {
    return new ChangeKey(LogName.readFrom(reader), reader.readVarLong());
  }
}
