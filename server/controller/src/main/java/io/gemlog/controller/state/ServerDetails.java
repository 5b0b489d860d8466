package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the configuration log keeps about a server without publishing it. */
public final class ServerDetails {
  /** Whether a client that cannot follow a split has recently used the server. */
  public enum OldClientUse {
    NONE,
    /** An earlier release has run, and stored nothing about it. */
    POSSIBLE,
    REPORTED
  }

  private static final int MAX_ABSENT_DISKS = 8;

  /** The id of the registered disk, or null if a forced recovery has lost it. */
  @Nullable Long diskId;

  /** With {@link #reportedPosition}, a state that the disk is known to have reached. */
  long reportedIncarnation;

  long reportedPosition;

  /** The incarnation whose clean shutdown the latest registration found on a trusted disk, or 0. */
  long cleanIncarnation;

  private final List<AbsentDisk> absentDisks = new ArrayList<>();

  /** The index after which the server must show its view, or 0: see {@link RebootRules}. */
  long awaitedViewIndex;

  /**
   * The {@link #awaitedViewIndex} of a wait that ended without the disk that had the view, or 0.
   */
  long lostViewIndex;

  /** The latest incarnation that had used that disk. */
  long lostViewIncarnation;

  OldClientUse oldClientUse = OldClientUse.NONE;

  boolean quarantined;
  DrainState drainState = DrainState.ACTIVE;

  public boolean isQuarantined() {
    return quarantined;
  }

  public OldClientUse getOldClientUse() {
    return oldClientUse;
  }

  public DrainState getDrainState() {
    return drainState;
  }

  /** Returns whether the server has registered {@code disk}, or its disk is unknown. */
  boolean mayOwnDisk(DiskState disk) {
    return diskId == null || diskId == disk.diskId() || hasAbsentDisk(disk);
  }

  boolean hasAbsentDisk(DiskState disk) {
    return absentDisks.stream().anyMatch(absent -> absent.identifiesDisk(disk));
  }

  /** Forgets what is known of the disk's contents. */
  void clearDiskHistory() {
    reportedIncarnation = 0;
    reportedPosition = 0;
    cleanIncarnation = 0;
  }

  /**
   * Beyond the limit, forgets the least used disk, so that many empty ones displace no real one.
   */
  void addAbsentDisk(AbsentDisk disk) {
    absentDisks.add(disk);
    if (absentDisks.size() > MAX_ABSENT_DISKS) {
      absentDisks.remove(
          Collections.min(absentDisks, Comparator.comparingLong(AbsentDisk::reportedPosition)));
    }
  }

  void addAbsentDisksOf(ServerDetails other) {
    other.absentDisks.forEach(this::addAbsentDisk);
  }

  /** Removes and returns the record of {@code disk}, if the disk is intact. */
  @Nullable AbsentDisk removeAbsentDisk(DiskState disk) {
    AbsentDisk intact =
        absentDisks.stream().filter(absent -> absent.isIntact(disk)).findFirst().orElse(null);
    absentDisks.remove(intact);
    return intact;
  }

  void writeTo(ByteWriter writer) {
    writer.writeNullable(diskId, (value, output) -> output.writeLong(value));
    writer.writeVarLong(reportedIncarnation).writeVarLong(reportedPosition);
    writer.writeVarLong(cleanIncarnation);
    writer.writeBoolean(quarantined).writeEnum(drainState);
    if (writer.getVersion() >= 2) {
      writer.writeList(absentDisks, AbsentDisk::writeTo);
    }
    if (writer.getVersion() >= 3) {
      writer.writeVarLong(awaitedViewIndex);
    }
    if (writer.getVersion() >= 4) {
      writer.writeVarLong(lostViewIndex).writeVarLong(lostViewIncarnation).writeEnum(oldClientUse);
    }
  }

  static ServerDetails readFrom(ByteReader reader) {
    ServerDetails details = new ServerDetails();
    details.diskId = reader.readNullable(ByteReader::readLong);
    details.reportedIncarnation = reader.readVarLong();
    details.reportedPosition = reader.readVarLong();
    details.cleanIncarnation = reader.readVarLong();
    details.quarantined = reader.readBoolean();
    details.drainState = reader.readEnum(DrainState.values());
    if (reader.getVersion() >= 2) {
      details.absentDisks.addAll(reader.readList(AbsentDisk::readFrom));
    }
    details.awaitedViewIndex = reader.getVersion() >= 3 ? reader.readVarLong() : 0;
    details.lostViewIndex = reader.getVersion() >= 4 ? reader.readVarLong() : 0;
    details.lostViewIncarnation = reader.getVersion() >= 4 ? reader.readVarLong() : 0;
    details.oldClientUse =
        reader.getVersion() >= 4 ? reader.readEnum(OldClientUse.values()) : OldClientUse.POSSIBLE;
    return details;
  }
}
