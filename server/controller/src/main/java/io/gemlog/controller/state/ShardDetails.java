package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;

/** What the configuration log keeps about a shard, and publishes only in a {@link Fence}. */
final class ShardDetails {
  /** The durable tail of the latest sole member. */
  Position floor = Position.ZERO;

  /** The highest floor that a sole member has recorded in order to commit. */
  Position raisedFloor = Position.ZERO;

  /** False if a forced recovery may have lost higher floors. */
  boolean floorExact = true;

  /** True if several controllers have rebooted since the sole member last recorded its floor. */
  boolean floorOutdated;

  /** Why the latest recovery was incomplete, or empty. */
  String incompleteReason = "";

  Fence createFence(Fence.State state) {
    return new Fence(state, floor, raisedFloor, floorExact, floorOutdated);
  }

  void raiseFloor(Position position) {
    floor = position.isAfter(floor) ? position : floor;
    raisedFloor = position.isAfter(raisedFloor) ? position : raisedFloor;
  }

  void writeTo(ByteWriter writer) {
    floor.writeTo(writer);
    raisedFloor.writeTo(writer);
    writer.writeBoolean(floorExact).writeString(incompleteReason).writeBoolean(floorOutdated);
  }

  static ShardDetails readFrom(ByteReader reader) {
    ShardDetails details = new ShardDetails();
    if (reader.getVersion() >= 2) {
      details.floor = Position.readFrom(reader);
      details.raisedFloor = Position.readFrom(reader);
    } else {
      reader.readVarLong();
      details.raiseFloor(Position.readFrom(reader));
      reader.readList(ByteReader::readVarInt);
    }
    details.floorExact = reader.readBoolean();
    details.incompleteReason = reader.readString();
    details.floorOutdated = reader.getVersion() >= 3 && reader.readBoolean();
    return details;
  }
}
