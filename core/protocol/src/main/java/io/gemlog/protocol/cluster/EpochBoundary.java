package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import java.util.List;

/**
 * States that the primary of {@code epoch} has committed its first record, which follows {@code
 * inheritedTail}. That stays true whatever follows, so it needs no compare-and-set. It lets a
 * salvage tell a former holder's acknowledged records from replaced ones.
 */
public record EpochBoundary(int shard, long epoch, Position inheritedTail) {
  /** Returns the committed positions on both sides of the boundary. */
  public List<Position> getCommits() {
    return List.of(inheritedTail, new Position(epoch, inheritedTail.sequence() + 1));
  }

  public void writeTo(ByteWriter writer) {
    inheritedTail.writeTo(writer.writeVarLong(shard).writeVarLong(epoch));
  }

  /** Reads a list, which the encodings before version 3 lack. */
  public static List<EpochBoundary> readList(ByteReader reader) {
    return reader.getVersion() >= 3
        ? List.copyOf(reader.readList(EpochBoundary::readFrom))
        : List.of();
  }

  private static EpochBoundary readFrom(ByteReader reader) {
    return new EpochBoundary(reader.readVarInt(), reader.readVarLong(), Position.readFrom(reader));
  }
}
