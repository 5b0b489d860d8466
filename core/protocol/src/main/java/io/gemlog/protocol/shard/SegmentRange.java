package io.gemlog.protocol.shard;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * The records that a witness has stored in one segment: those after {@code start} through {@code
 * tail}.
 *
 * @param slot identifies the segment among those of its server and shard
 * @param start a committed position
 */
public record SegmentRange(int slot, Position start, Position commit, Position tail) {
  /** The slot of no segment. It stands for the uncommitted records of the server's replica. */
  public static final int REPLICA_SLOT = 0;

  /** Returns whether this describes the same segment as {@code earlier}, which may have grown. */
  public boolean extendsRange(SegmentRange earlier) {
    return slot == earlier.slot && start.equals(earlier.start) && !earlier.tail.isAfter(tail);
  }

  public void writeTo(ByteWriter writer) {
    start.writeTo(writer.writeVarLong(slot));
    commit.writeTo(writer);
    tail.writeTo(writer);
  }

  public static SegmentRange readFrom(ByteReader reader) {
    return new SegmentRange(
        reader.readVarInt(),
        Position.readFrom(reader),
        Position.readFrom(reader),
        Position.readFrom(reader));
  }
}
