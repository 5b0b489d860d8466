package io.gemlog.controller.state;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import java.util.ArrayList;
import java.util.List;

/**
 * What the configuration log keeps, without publishing it, about the current members of a shard.
 */
final class ShardDetails {
  /** The first version with these members. */
  final long firstVersion;

  /** The members that have reported a position since the primary installed these members. */
  final List<Integer> settledServerIds = new ArrayList<>();

  /** The durable tail of a sole member. */
  Position floor;

  /** False if a forced recovery may have lost a higher floor. */
  boolean floorExact = true;

  /** Why the last cold recovery was refused, or empty. */
  String refusal = "";

  ShardDetails(long firstVersion, Position floor) {
    this.firstVersion = firstVersion;
    this.floor = floor;
  }

  void raiseFloor(Position position) {
    if (position.compareTo(floor) > 0) {
      floor = position;
    }
  }

  void writeTo(ByteWriter writer) {
    floor.writeTo(writer.writeVarLong(firstVersion));
    writer.writeList(settledServerIds, (value, output) -> output.writeVarLong(value));
    writer.writeBoolean(floorExact).writeString(refusal);
  }

  static ShardDetails readFrom(ByteReader reader) {
    ShardDetails details = new ShardDetails(reader.readVarLong(), Position.readFrom(reader));
    details.settledServerIds.addAll(reader.readList(ByteReader::readVarInt));
    details.floorExact = reader.readBoolean();
    details.refusal = reader.readString();
    return details;
  }
}
