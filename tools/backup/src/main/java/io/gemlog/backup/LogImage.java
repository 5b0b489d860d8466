package io.gemlog.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.ForkProperties;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogStart;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * One log in a snapshot.
 *
 * @param extents hold every entry that {@code state} retains, in order. The first may start with
 *     trimmed entries. A gap stands for entries that a salvage did not find
 * @param snapshots those of the log, whose catalog {@code state} lacks
 */
record LogImage(
    LogName name, LogState state, List<Extent> extents, List<StoredSnapshot> snapshots) {
  /** A snapshot of a log, whose bytes are the only entry of the frame at {@code offset}. */
  record StoredSnapshot(SnapshotInfo info, long offset) {
    void writeTo(ByteWriter writer) {
      writer.writeString(info.name()).writeVarLong(info.entryNumber());
      writer.writeVarLong(info.sizeBytes()).writeInt(info.checksum());
      writer.writeLong(info.timestampMillis()).writeBoolean(info.confirmed()).writeVarLong(offset);
    }

    static StoredSnapshot readFrom(ByteReader reader) {
      var info =
          new SnapshotInfo(
              reader.readString(),
              reader.readVarLong(),
              reader.readVarInt(),
              reader.readInt(),
              reader.readLong(),
              reader.readBoolean());
      return new StoredSnapshot(info, reader.readVarLong());
    }
  }

  LogImage(LogName name, LogState state, List<Extent> extents) {
    this(name, state, extents, List.of());
  }

  /** Adjacent frames of a data file, from {@code offset} to the one that ends with the entry. */
  record Extent(long offset, long lastEntryNumber) {
    private static final long GAP_OFFSET = Long.MAX_VALUE;

    static Extent ofGap(long lastEntryNumber) {
      return new Extent(GAP_OFFSET, lastEntryNumber);
    }

    boolean isGap() {
      return offset == GAP_OFFSET;
    }
  }

  /**
   * Returns the snapshots of a newer cluster that an export of release 0.2.0 took for plain
   * properties.
   */
  List<SnapshotInfo> listUnexportedSnapshots() {
    return new SnapshotCatalog(state.properties()).listSnapshots();
  }

  /** Returns this log without the properties that only a primary writes. */
  LogImage omitBookkeeping() {
    LogProperties properties = new SnapshotCatalog(state.properties()).omitBookkeeping();
    return new LogImage(name, state.withProperties(properties), extents, snapshots);
  }

  /**
   * Returns the logs that a restore writes for this one, by name. A log cannot have a gap, so it
   * ends at its first, and the entries after each gap form another log. None of these is closed. A
   * snapshot goes to the first that has reached its entry.
   *
   * @param clusterId that of the snapshot, which keeps the names of two restores distinct
   */
  SequencedMap<String, LogImage> splitAtGaps(String clusterId) {
    SequencedMap<String, LogImage> parts = new LinkedHashMap<>();
    String partName = name.toString();
    long firstEntryNumber = state.firstEntryNumber();
    int start = 0;
    List<StoredSnapshot> unassigned = new ArrayList<>(snapshots);
    for (int end = 0; end < extents.size(); end++) {
      if (extents.get(end).isGap()) {
        if (start == 0 || end > start) {
          parts.put(
              partName, createPart(firstEntryNumber, extents.subList(start, end), unassigned));
        }
        firstEntryNumber = extents.get(end).lastEntryNumber() + 1;
        partName = formatPartName(clusterId, firstEntryNumber);
        start = end + 1;
      }
    }
    if (start == 0) {
      parts.put(partName, this);
    } else if (start < extents.size() || !unassigned.isEmpty()) {
      parts.put(
          partName,
          createPart(firstEntryNumber, extents.subList(start, extents.size()), unassigned));
    }
    return parts;
  }

  private LogImage createPart(
      long firstEntryNumber, List<Extent> partExtents, List<StoredSnapshot> unassigned) {
    long lastEntryNumber =
        partExtents.isEmpty() ? firstEntryNumber - 1 : partExtents.getLast().lastEntryNumber();
    List<StoredSnapshot> assigned =
        unassigned.stream()
            .filter(stored -> stored.info().entryNumber() <= lastEntryNumber)
            .toList();
    unassigned.subList(0, assigned.size()).clear();
    LogProperties properties =
        state.properties().merge(LogProperties.of(Map.of(LifecycleProperties.CLOSED, "")));
    if (firstEntryNumber > state.firstEntryNumber()) {
      properties = properties.merge(LogStart.TRIMMED.toProperty());
    }
    return new LogImage(
        name,
        state.withEntryRange(firstEntryNumber, lastEntryNumber).withProperties(properties),
        partExtents,
        assigned);
  }

  private String formatPartName(String clusterId, long firstEntryNumber) {
    String suffix = "." + clusterId + ".from-" + firstEntryNumber;
    boolean fits = (name + suffix).getBytes(UTF_8).length <= Limits.MAX_NAME_BYTES;
    return (fits ? name.toString() : Long.toHexString(name.getHash())) + suffix;
  }

  void writeTo(ByteWriter writer) {
    name.writeTo(writer);
    state.writeTo(writer);
    writer.writeList(
        extents,
        (extent, output) ->
            output.writeVarLong(extent.offset()).writeVarLong(extent.lastEntryNumber()));
    if (!snapshots.isEmpty()) {
      writer.writeList(snapshots, StoredSnapshot::writeTo);
    }
  }

  /** An export of version 0.2.0 has no {@link LogState#createdAfter}. */
  private static LogState readState(ByteReader reader) {
    LogState state = LogState.readFrom(reader);
    return state.exists() ? state : normalizeDeleted(state);
  }

  /** Returns {@code deleted} with only its last number, its writer epoch and its reservation. */
  static LogState normalizeDeleted(LogState deleted) {
    LogState state = deleted.toDeleted();
    return state.withProperties(state.properties().merge(selectReservation(deleted)));
  }

  /** Returns the properties that reserve a {@code deleted} name for its forks, or none. */
  static LogProperties selectReservation(LogState deleted) {
    return ForkProperties.isLinked(deleted)
        ? ForkProperties.selectLinks(deleted.properties())
        : LogProperties.EMPTY;
  }

  static LogImage readFrom(ByteReader reader) {
    return new LogImage(
        LogName.readFrom(reader),
        readState(reader),
        reader.readList(input -> new Extent(input.readVarLong(), input.readVarLong())),
        reader.hasRemaining() ? reader.readList(StoredSnapshot::readFrom) : List.of());
  }
}
