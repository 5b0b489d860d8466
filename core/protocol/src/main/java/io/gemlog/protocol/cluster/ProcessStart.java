package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/** The registration of one incarnation, and the decision count that includes it. */
public record ProcessStart(long processId, long decisionCount) {
  void writeTo(ByteWriter writer) {
    writer.writeLong(processId).writeVarLong(decisionCount);
  }

  static ProcessStart readFrom(ByteReader reader) {
    return new ProcessStart(reader.readLong(), reader.readVarLong());
  }
}
