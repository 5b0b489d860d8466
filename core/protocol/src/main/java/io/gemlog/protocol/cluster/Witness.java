package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * A server that stores a shard's records in place of a removed member.
 *
 * @param sinceVersion the version of the configuration that appointed it
 */
public record Witness(Member member, long sinceVersion) {
  void writeTo(ByteWriter writer) {
    member.writeTo(writer);
    writer.writeVarLong(sinceVersion);
  }

  static Witness readFrom(ByteReader reader) {
    return new Witness(Member.readFrom(reader), reader.readVarLong());
  }
}
