package io.gemlog.protocol.snapshot;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogRevision;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots of a log, as one property each. They therefore share the log's deletion, its
 * history and its instant in a backup. Only the primary writes these properties, and their encoding
 * is part of the disk format. See journal/snapshots.md.
 */
public record SnapshotCatalog(LogProperties properties) {
  /**
   * With any value, retention trims the log only through a confirmed snapshot. Each snapshot sets
   * it, and it cannot be removed while one exists.
   */
  public static final String SNAPSHOTTED = "snapshotted";

  public static final LogProperties SNAPSHOTTED_UPDATE =
      LogProperties.of(Map.of(SNAPSHOTTED, "true"));

  /** The value of {@link #SNAPSHOTTED} while only versions have set it. The last one removes it. */
  private static final String SET_BY_VERSIONS = "versions";

  /** The latest, and up to two that may be the only copy of trimmed entries. */
  private static final int MAX_UNNAMED_COUNT = 3;

  /** A replacement takes its slot before it frees any. */
  public static final int MAX_SLOT_COUNT = Limits.MAX_NAMED_SNAPSHOTS + MAX_UNNAMED_COUNT + 1;

  private static final String PREFIX = "gemlog-snapshot/";
  private static final String NAMED_PREFIX = PREFIX + "named/";
  private static final String UNNAMED_PREFIX = PREFIX + "at/";

  /**
   * One snapshot, whose bytes are entry {@code slotEntryNumber} of the log's {@linkplain
   * io.gemlog.protocol.LogName#getSlotName slot} {@code slotIndex}.
   */
  public record Row(SnapshotInfo info, int slotIndex, long slotEntryNumber) {
    /** Returns the update that adds this row. */
    public LogProperties toProperty() {
      String value =
          List.of(
                  info.entryNumber(),
                  info.sizeBytes(),
                  info.checksum(),
                  info.timestampMillis(),
                  info.confirmed() ? 1 : 0,
                  slotIndex,
                  slotEntryNumber)
              .stream()
              .map(Object::toString)
              .collect(Collectors.joining(","));
      return LogProperties.of(Map.of(formatKey(info.getId()), value));
    }

    /** Returns the update that removes this row. */
    public LogProperties toRemoval() {
      return LogProperties.of(Map.of(formatKey(info.getId()), ""));
    }
  }

  public boolean isSnapshotted() {
    return !properties.getValue(SNAPSHOTTED).isEmpty();
  }

  /** Returns whether the log is snapshotted for another reason than its versions. */
  public boolean isSnapshottedWithoutVersions() {
    return isSnapshotted() && !properties.getValue(SNAPSHOTTED).equals(SET_BY_VERSIONS);
  }

  /** Returns the update of {@link #SNAPSHOTTED} that goes with storing a snapshot. */
  public LogProperties createMarkUpdate(SnapshotId id) {
    return !id.isNamed() || isSnapshottedWithoutVersions()
        ? SNAPSHOTTED_UPDATE
        : LogProperties.of(Map.of(SNAPSHOTTED, SET_BY_VERSIONS));
  }

  /** Returns the update of {@link #SNAPSHOTTED} that goes with discarding a snapshot. */
  public LogProperties createUnmarkUpdate() {
    return !isSnapshottedWithoutVersions() && properties.listKeys(PREFIX, 2).size() == 1
        ? LogProperties.of(Map.of(SNAPSHOTTED, ""))
        : LogProperties.EMPTY;
  }

  public @Nullable Row findRow(SnapshotId id) {
    if (id.equals(SnapshotId.LATEST)) {
      List<Row> unnamed = listUnnamedRows();
      return unnamed.isEmpty() ? null : unnamed.get(unnamed.size() - 1);
    }
    Row row = parseRow(formatKey(id));
    return row != null
            && (id.entryNumber() == SnapshotId.ANY_ENTRY_NUMBER
                || id.entryNumber() == row.info().entryNumber())
        ? row
        : null;
  }

  /** Returns the unnamed snapshots, by ascending entry number. */
  public List<Row> listUnnamedRows() {
    return listRows(UNNAMED_PREFIX, MAX_UNNAMED_COUNT);
  }

  /** Returns all snapshots, by ascending entry number and then by name. */
  public List<Row> listRows() {
    return listRows(PREFIX, MAX_SLOT_COUNT);
  }

  public List<SnapshotInfo> listSnapshots() {
    return listRows().stream().map(Row::info).toList();
  }

  public int countNamedRows() {
    return properties.listKeys(NAMED_PREFIX, Limits.MAX_NAMED_SNAPSHOTS).size();
  }

  /**
   * Returns the properties without the rows and the {@link LogRevision}, which a discard raises.
   */
  public LogProperties omitBookkeeping() {
    Map<String, String> removals = new TreeMap<>();
    properties.listKeys(PREFIX, MAX_SLOT_COUNT).forEach(key -> removals.put(key, ""));
    return properties.merge(LogProperties.of(removals)).merge(LogRevision.toProperty(0));
  }

  /** Returns why a client must not apply {@code updates} to these properties, or null. */
  public @Nullable String findForbiddenUpdate(LogProperties updates) {
    if (!updates.listKeys(PREFIX, 1).isEmpty()) {
      return "property keys with prefix=" + PREFIX + " are reserved";
    }
    return updates.contradicts(SNAPSHOTTED_UPDATE)
            && updates.getValue(SNAPSHOTTED).isEmpty()
            && !properties.listKeys(PREFIX, 1).isEmpty()
        ? "property=" + SNAPSHOTTED + " cannot be removed while the log has a snapshot"
        : null;
  }

  private List<Row> listRows(String prefix, int maxCount) {
    List<Row> rows = new ArrayList<>();
    for (String key : properties.listKeys(prefix, maxCount)) {
      Row row = parseRow(key);
      if (row != null) {
        rows.add(row);
      }
    }
    rows.sort(Comparator.comparingLong(row -> row.info().entryNumber()));
    return rows;
  }

  private static String formatKey(SnapshotId id) {
    return id.isNamed() ? NAMED_PREFIX + id.name() : UNNAMED_PREFIX + id.entryNumber();
  }

  /** A release before 0.3.0 accepted any value under such a key. */
  private @Nullable Row parseRow(String key) {
    String[] fields = properties.getValue(key).split(",", -1);
    if (fields.length != 7) {
      return null;
    }
    try {
      var info =
          new SnapshotInfo(
              key.startsWith(NAMED_PREFIX) ? key.substring(NAMED_PREFIX.length()) : "",
              Long.parseLong(fields[0]),
              Integer.parseInt(fields[1]),
              Integer.parseInt(fields[2]),
              Long.parseLong(fields[3]),
              fields[4].equals("1"));
      return new Row(info, Integer.parseInt(fields[5]), Long.parseLong(fields[6]));
    } catch (NumberFormatException e) {
      return null;
    }
  }
}
