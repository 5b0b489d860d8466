package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import java.util.List;

/**
 * Marks an epoch without a primary, in which the servers of a shard compare what they hold.
 *
 * @param floor if the shard has one copy, no commit is above it
 * @param raisedFloor no commit that had one copy is above it
 * @param floorExact false if a recovery of the controllers may have lost a higher floor
 * @param floorOutdated true if a reboot of the controllers may have, so that a recovery must hear
 *     the sole member
 * @param mayBeSuperseded true if the controllers may lack decisions, and lost disks of the shard
 *     may have committed records in a configuration that no other node knows
 * @param boundaries while salvaging, those since the shard last had only members as holders
 */
public record Fence(
    State state,
    Position floor,
    Position raisedFloor,
    boolean floorExact,
    boolean floorOutdated,
    boolean mayBeSuperseded,
    List<EpochBoundary> boundaries) {
  /** How far the recovery has come. The order is part of the wire format. */
  public enum State {
    /** The shard reopens once a replica provably holds every committed record. */
    RECOVERING,
    /** The same, but every holder has responded, and none could. */
    INCOMPLETE,
    /** An operator has decided that the shard reopens with its logs sealed. This is final. */
    SALVAGING,
    /**
     * Like {@code INCOMPLETE}, but a replica is complete unless one disk was rolled back, or the
     * configuration was superseded.
     */
    UNCONFIRMED,
    /** An operator has ruled out both. */
    CONFIRMED;

    /** Returns whether a recovering server may move the fence from this state to {@code next}. */
    public boolean permitsReportOf(State next) {
      return this != next && this != SALVAGING && (this != CONFIRMED || next == INCOMPLETE);
    }
  }

  void writeTo(ByteWriter writer) {
    boolean unknownToReader = writer.getVersion() < 3 && state.compareTo(State.SALVAGING) > 0;
    floor.writeTo(writer.writeEnum(unknownToReader ? State.INCOMPLETE : state));
    raisedFloor.writeTo(writer);
    writer.writeBoolean(floorExact);
    if (writer.getVersion() >= 3) {
      writer.writeBoolean(floorOutdated).writeBoolean(mayBeSuperseded);
      writer.writeList(boundaries, EpochBoundary::writeTo);
    }
  }

  static Fence readFrom(ByteReader reader) {
    return new Fence(
        reader.readEnum(State.values()),
        Position.readFrom(reader),
        Position.readFrom(reader),
        reader.readBoolean(),
        reader.getVersion() >= 3 && reader.readBoolean(),
        reader.getVersion() >= 3 && reader.readBoolean(),
        EpochBoundary.readList(reader));
  }
}
