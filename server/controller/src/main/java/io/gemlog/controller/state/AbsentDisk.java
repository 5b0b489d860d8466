package io.gemlog.controller.state;

import static java.util.Objects.requireNonNullElse;

import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.cluster.IncarnationRange;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A trusted disk that its server has started without, as with an unmounted volume. Nothing has
 * written to it since, so it still holds what its {@code incarnations} acknowledged, exactly as if
 * the server had been down.
 *
 * @param reportedIncarnation with {@code reportedPosition}, a state that the disk had reached
 */
record AbsentDisk(
    long diskId,
    long reportedIncarnation,
    long reportedPosition,
    List<IncarnationRange> incarnations) {
  private static final int MAX_RANGE_COUNT = 8;

  /** Stands for an id that a forced recovery has lost. The incarnation then identifies the disk. */
  private static final long UNKNOWN_ID = 0;

  /**
   * Describes the disk of the latest incarnation of {@code server}, or returns null if it is lost.
   */
  static @Nullable AbsentDisk of(ServerInfo server, ServerDetails details) {
    if (!server.hasDiskOf(server.toMember())) {
      return null;
    }
    IncarnationRange latest =
        new IncarnationRange(server.trustedSinceIncarnation(), server.incarnation());
    return new AbsentDisk(
        requireNonNullElse(details.diskId, UNKNOWN_ID),
        details.reportedIncarnation,
        details.reportedPosition,
        Stream.concat(Stream.of(latest), server.restoredIncarnations().stream())
            .limit(MAX_RANGE_COUNT)
            .toList());
  }

  /** Returns whether {@code disk} is this one, in whatever state. */
  boolean identifiesDisk(DiskState disk) {
    return diskId == disk.diskId() || isIntact(disk);
  }

  /**
   * Returns whether {@code disk} is this one, neither damaged, rolled back nor used since. A copy
   * that another incarnation has written to is not.
   */
  boolean isIntact(DiskState disk) {
    return (diskId == UNKNOWN_ID || diskId == disk.diskId())
        && !disk.damaged()
        && incarnations.stream().anyMatch(range -> range.contains(disk.incarnation()))
        && disk.incarnation() >= reportedIncarnation
        && disk.logPosition() >= reportedPosition;
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(diskId).writeVarLong(reportedIncarnation).writeVarLong(reportedPosition);
    writer.writeList(incarnations, IncarnationRange::writeTo);
  }

  static AbsentDisk readFrom(ByteReader reader) {
    return new AbsentDisk(
        reader.readLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readList(IncarnationRange::readFrom));
  }
}
