package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * The identity of a controller in the Raft group.
 *
 * @param id the number that operators know
 * @param diskId random, made when the disk was formatted
 */
public record ControllerId(int id, long diskId) {
  /** Returns the id as operators see it. */
  public static String formatId(int id) {
    return "controller-" + id;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(id).writeLong(diskId);
  }

  public static ControllerId readFrom(ByteReader reader) {
    return new ControllerId(reader.readVarInt(), reader.readLong());
  }

  @Override
  public String toString() {
    return formatId(id) + "/" + Long.toHexString(diskId);
  }
}
