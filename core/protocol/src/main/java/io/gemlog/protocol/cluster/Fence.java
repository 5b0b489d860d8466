package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;

/**
 * Marks an epoch without a primary, in which the servers of a shard compare what they hold.
 *
 * @param floor if the shard has one copy, no commit is above it
 * @param raisedFloor no commit that had one copy is above it
 * @param floorExact false if a recovery of the controllers may have lost a higher floor
 */
public record Fence(State state, Position floor, Position raisedFloor, boolean floorExact) {
  /** How far the recovery has come. A fence only moves to later states. */
  public enum State {
    /** The shard reopens once a replica provably holds every committed record. */
    RECOVERING,
    /** The same, but every holder has responded, and none could. */
    INCOMPLETE,
    /** An operator has decided that the shard reopens with its logs sealed. */
    SALVAGING
  }

  void writeTo(ByteWriter writer) {
    floor.writeTo(writer.writeEnum(state));
    raisedFloor.writeTo(writer);
    writer.writeBoolean(floorExact);
  }

  static Fence readFrom(ByteReader reader) {
    return new Fence(
        reader.readEnum(State.values()),
        Position.readFrom(reader),
        Position.readFrom(reader),
        reader.readBoolean());
  }
}
