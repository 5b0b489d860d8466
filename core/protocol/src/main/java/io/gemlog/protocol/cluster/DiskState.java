package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * What a starting server found on its disk.
 *
 * @param diskId random, made when the disk was formatted
 * @param incarnation the last incarnation written to the disk, or 0
 * @param logPosition the end of the write-ahead log, which only grows during the life of a disk
 * @param cleanShutdown whether {@code incarnation} shut down cleanly
 * @param damaged whether recovery found that synced data is missing or corrupt
 */
public record DiskState(
    long diskId, long incarnation, long logPosition, boolean cleanShutdown, boolean damaged) {

  public void writeTo(ByteWriter writer) {
    writer.writeLong(diskId).writeVarLong(incarnation).writeVarLong(logPosition);
    writer.writeBoolean(cleanShutdown).writeBoolean(damaged);
  }

  public static DiskState readFrom(ByteReader reader) {
    return new DiskState(
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readBoolean());
  }
}
