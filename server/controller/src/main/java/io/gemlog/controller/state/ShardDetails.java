package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.EpochBoundary;
import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import java.util.ArrayList;
import java.util.List;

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

  /**
   * The servers besides its copies that may have continued the shard before several controllers
   * rebooted. They matter only until they have shown their views.
   */
  List<Integer> possibleSuccessorIds = List.of();

  /** While the {@link LostViewRules} freeze the shard, the index since which it is frozen, or 0. */
  long lostViewIndex;

  /** Whether only lost views make its fence {@link Fence#mayBeSuperseded}. */
  boolean awaitsLostDisks;

  /** Why the latest recovery was incomplete, or empty. */
  String incompleteReason = "";

  /** Those since the shard last had only members as holders, oldest first. */
  List<EpochBoundary> boundaries = List.of();

  boolean dependsOnLostViews() {
    return lostViewIndex > 0 || awaitsLostDisks;
  }

  void forgetLostViews() {
    lostViewIndex = 0;
    awaitsLostDisks = false;
  }

  Fence createFence(Fence.State state, boolean mayBeSuperseded) {
    return new Fence(
        state,
        floor,
        raisedFloor,
        floorExact,
        floorOutdated,
        mayBeSuperseded,
        state == Fence.State.SALVAGING ? boundaries : List.of());
  }

  /**
   * Beyond {@code maxCount} it drops one from the middle: the first ones concern the holders that
   * have been away the longest. Without its boundary, a salvage stores a record as unconfirmed.
   */
  void addBoundary(EpochBoundary boundary, int maxCount) {
    if (boundaries.isEmpty() || boundaries.getLast().epoch() < boundary.epoch()) {
      List<EpochBoundary> next = new ArrayList<>(boundaries);
      next.add(boundary);
      if (next.size() > maxCount) {
        next.remove(maxCount / 2);
      }
      boundaries = List.copyOf(next);
    }
  }

  void raiseFloor(Position position) {
    floor = position.isAfter(floor) ? position : floor;
    raisedFloor = position.isAfter(raisedFloor) ? position : raisedFloor;
  }

  void writeTo(ByteWriter writer) {
    floor.writeTo(writer);
    raisedFloor.writeTo(writer);
    writer.writeBoolean(floorExact).writeString(incompleteReason).writeBoolean(floorOutdated);
    writer.writeList(boundaries, EpochBoundary::writeTo);
    writer.writeList(possibleSuccessorIds, (serverId, output) -> output.writeVarLong(serverId));
    if (writer.getVersion() >= 4) {
      writer.writeVarLong(lostViewIndex).writeBoolean(awaitsLostDisks);
    }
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
    details.boundaries = EpochBoundary.readList(reader);
    if (reader.getVersion() >= 3) {
      details.possibleSuccessorIds = reader.readList(ByteReader::readVarInt);
    }
    if (reader.getVersion() >= 4) {
      details.lostViewIndex = reader.readVarLong();
      details.awaitsLostDisks = reader.readBoolean();
    }
    return details;
  }
}
