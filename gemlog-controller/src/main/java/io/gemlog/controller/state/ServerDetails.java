package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/** What the configuration log keeps about a server without publishing it. */
public final class ServerDetails {
  /** The id of the registered disk, or null if a forced recovery has lost it. */
  @Nullable Long diskId;

  /** With {@link #reportedPosition}, a state that the disk is known to have reached. */
  long reportedIncarnation;

  long reportedPosition;

  /** The incarnation whose clean shutdown the latest registration found on a trusted disk, or 0. */
  long cleanIncarnation;

  boolean quarantined;
  DrainState drainState = DrainState.ACTIVE;

  public boolean isQuarantined() {
    return quarantined;
  }

  public DrainState getDrainState() {
    return drainState;
  }

  /** Forgets what is known of the disk's contents. */
  void clearDiskHistory() {
    reportedIncarnation = 0;
    reportedPosition = 0;
    cleanIncarnation = 0;
  }

  void writeTo(ByteWriter writer) {
    writer.writeNullable(diskId, (value, output) -> output.writeLong(value));
    writer.writeVarLong(reportedIncarnation).writeVarLong(reportedPosition);
    writer.writeVarLong(cleanIncarnation);
    writer.writeBoolean(quarantined).writeEnum(drainState);
  }

  static ServerDetails readFrom(ByteReader reader) {
    ServerDetails details = new ServerDetails();
    details.diskId = reader.readNullable(ByteReader::readLong);
    details.reportedIncarnation = reader.readVarLong();
    details.reportedPosition = reader.readVarLong();
    details.cleanIncarnation = reader.readVarLong();
    details.quarantined = reader.readBoolean();
    details.drainState = reader.readEnum(DrainState.values());
    return details;
  }
}
