package io.gemlog.check.workload;

import io.gemlog.protocol.snapshot.SnapshotInfo;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The expected snapshots of a log that only retention trims.
 *
 * @param snapshots without timestamps, in the order of a listing
 */
record SnapshotModel(boolean exists, List<SnapshotInfo> snapshots) {
  static final SnapshotModel ABSENT = new SnapshotModel(false, List.of());
  static final SnapshotModel EMPTY = new SnapshotModel(true, List.of());

  static SnapshotInfo omitTimestamp(SnapshotInfo info) {
    return new SnapshotInfo(
        info.name(), info.entryNumber(), info.sizeBytes(), info.checksum(), 0, info.confirmed());
  }

  /** Returns the model after a put of new bytes, or null if that must conflict. */
  @Nullable SnapshotModel putSnapshot(SnapshotInfo added) {
    boolean named = !added.name().isEmpty();
    Predicate<SnapshotInfo> isCompeting =
        stored -> stored.name().equals(added.name()) && (stored.confirmed() || !added.confirmed());
    if (snapshots.stream()
        .filter(isCompeting)
        .anyMatch(stored -> named || stored.entryNumber() >= added.entryNumber())) {
      return null;
    }
    Predicate<SnapshotInfo> isReplaced =
        stored ->
            stored.name().equals(added.name())
                && stored.entryNumber() <= added.entryNumber()
                && (added.confirmed() || !stored.confirmed());
    return new SnapshotModel(
        true,
        Stream.concat(snapshots.stream().filter(isReplaced.negate()), Stream.of(added))
            .sorted(
                Comparator.comparingLong(SnapshotInfo::entryNumber)
                    .thenComparing(SnapshotInfo::name))
            .toList());
  }

  SnapshotModel discardSnapshot(SnapshotInfo removed) {
    return new SnapshotModel(
        true, snapshots.stream().filter(stored -> !stored.equals(removed)).toList());
  }

  /** Returns the highest entry number that retention may trim, or 0. */
  long getConfirmedEntryNumber() {
    return snapshots.stream()
        .filter(SnapshotInfo::confirmed)
        .mapToLong(SnapshotInfo::entryNumber)
        .max()
        .orElse(0);
  }
}
