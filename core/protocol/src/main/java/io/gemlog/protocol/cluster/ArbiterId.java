package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * The identity of a data server as an arbiter of the configuration log.
 *
 * @param diskId random, and new whenever the arbiter's file is missing or corrupt
 */
public record ArbiterId(int serverId, long diskId) {
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(serverId).writeLong(diskId);
  }

  public static ArbiterId readFrom(ByteReader reader) {
    return new ArbiterId(reader.readVarInt(), reader.readLong());
  }

  @Override
  public String toString() {
    return ServerInfo.formatId(serverId);
  }
}
