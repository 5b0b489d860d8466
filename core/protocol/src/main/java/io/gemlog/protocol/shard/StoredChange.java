package io.gemlog.protocol.shard;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/** A committed change to a log, with the sequence of the record that carried it. */
public record StoredChange(long sequence, LogChange change) {
  public ChangeKey getKey() {
    return new ChangeKey(change.name(), sequence);
  }

  public void writeTo(ByteWriter writer) {
    change.writeTo(writer.writeVarLong(sequence));
  }

  public static StoredChange readFrom(ByteReader reader) {
    return new StoredChange(reader.readVarLong(), LogChange.readFrom(reader));
  }
}
