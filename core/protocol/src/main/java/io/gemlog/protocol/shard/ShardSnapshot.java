package io.gemlog.protocol.shard;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * The committed state of a shard apart from its logs.
 *
 * @param sessions the encoded client sessions as of {@code position}
 */
public record ShardSnapshot(Position position, byte[] sessions) {
  public void writeTo(ByteWriter writer) {
    position.writeTo(writer);
    writer.writeBytes(sessions);
  }

  public static ShardSnapshot readFrom(ByteReader reader) {
    return new ShardSnapshot(Position.readFrom(reader), reader.readBytes());
  }
}
