package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The recovery points of a shard, oldest first, against which a returning replica is tested, and
 * the lineage, against which a returning client is.
 *
 * @param importedGapCount the highest {@link #countGaps} of the entry numbers of a restored backup
 */
public record RecoveryHistory(
    List<RecoveryPoint> points,
    ShardLineage lineage,
    long importedGapCount,
    EpochBoundaries boundaries) {
  public static final RecoveryHistory EMPTY =
      new RecoveryHistory(List.of(), ShardLineage.INITIAL, 0, EpochBoundaries.EMPTY);

  /** More than twice the entries that one log receives between two salvages. */
  private static final long ENTRY_NUMBER_GAP = 1_000_000_000_000L;

  private static final int MAX_LENGTH = 256;

  /**
   * The sum over all shards. A recovery takes about 30 bytes, and one frame must hold a
   * controller's log: a snapshot, 4 MiB of entries, and a further entry that may change every
   * shard.
   */
  private static final int MAX_TOTAL_LENGTH = 1 << 17;

  /** Returns how many points, and how many earlier branches, each shard of a cluster keeps. */
  public static int getMaxLength(int shardCount) {
    return Math.min(MAX_LENGTH, MAX_TOTAL_LENGTH / shardCount);
  }

  /** Returns the history of a configuration of version 1, which has only its {@code latest}. */
  public static RecoveryHistory ofVersion1(RecoveryPoint latest) {
    return latest.equals(RecoveryPoint.NONE)
        ? EMPTY
        : new RecoveryHistory(List.of(latest), ShardLineage.INITIAL, 0, EpochBoundaries.EMPTY);
  }

  public RecoveryPoint getLatestPoint() {
    return points.isEmpty() ? RecoveryPoint.NONE : points.get(points.size() - 1);
  }

  /** Returns the points that have a seal. */
  public List<RecoveryPoint> getSalvages() {
    return points.stream().filter(point -> point.seal() != null).toList();
  }

  /** Returns the position of the latest seal, or zero. */
  public Position getSeal() {
    Position seal = Position.ZERO;
    for (RecoveryPoint point : points) {
      seal = point.seal() == null ? seal : point.seal();
    }
    return seal;
  }

  /** Returns whether there is a salvage whose loss no operator has accepted. */
  public boolean isSealed() {
    return !points.isEmpty() && getSalvages().stream().anyMatch(point -> !point.accepted());
  }

  /**
   * Returns the history against which to test the commit of a log that ends at {@code tail}. That
   * log has matched a primary of the tail's epoch, so no earlier recovery left its commit out,
   * although a merged point may say so.
   */
  public RecoveryHistory omitPointsBefore(Position tail) {
    return omitPoints(point -> point.seal() == null && point.epoch() <= tail.epoch());
  }

  public RecoveryHistory omitPoints(Predicate<RecoveryPoint> omitted) {
    return new RecoveryHistory(
        points.stream().filter(omitted.negate()).toList(), lineage, importedGapCount, boundaries);
  }

  /** Returns whether what was committed through {@code position} is a prefix of the shard. */
  public boolean admitsPosition(Position position) {
    return (position.equals(Position.ZERO) || position.compareTo(getSeal()) >= 0)
        && !excludesPosition(position);
  }

  public boolean excludesPosition(Position position) {
    return points.stream().anyMatch(point -> point.excludesPosition(position));
  }

  /** Returns whether a commit at {@code position} shows a loss that no operator has accepted. */
  public boolean revealsLoss(Position position) {
    return points.stream().anyMatch(point -> !point.accepted() && point.excludesPosition(position));
  }

  /**
   * Returns whether a log that ends at {@code tail} may show such a loss, whatever its commit is. A
   * disk stores a commit only after the acknowledgment.
   */
  public boolean mayRevealLoss(Position tail) {
    return points.stream()
        .anyMatch(point -> !point.accepted() && point.mayExcludeAcknowledged(tail));
  }

  /** Beyond {@code maxLength}, two consecutive points without a seal are merged. */
  public RecoveryHistory withPoint(RecoveryPoint added, int maxLength) {
    List<RecoveryPoint> next = new ArrayList<>(points);
    mergePoints(next, maxLength, /* needsEqualTails= */ true);
    mergePoints(next, maxLength, /* needsEqualTails= */ false);
    next.add(added);
    return new RecoveryHistory(List.copyOf(next), lineage, importedGapCount, boundaries);
  }

  /** Merging points with equal tails excludes no further position. */
  private static void mergePoints(
      List<RecoveryPoint> next, int maxLength, boolean needsEqualTails) {
    for (int index = 1; index < next.size() && next.size() >= maxLength; index++) {
      RecoveryPoint earlier = next.get(index - 1);
      RecoveryPoint later = next.get(index);
      if (earlier.seal() == null
          && later.seal() == null
          && (!needsEqualTails || earlier.tail().equals(later.tail()))) {
        // It excludes all that either did. Forgetting one would admit a replica that has diverged.
        next.set(index, earlier.mergeWith(later));
        next.remove(index - 1);
      }
    }
  }

  /** Adds {@linkplain ShardLineage#withBranch a branch} to the lineage. */
  public RecoveryHistory withBranch(long epoch, long processId, Position tail, int maxLength) {
    return new RecoveryHistory(
        points,
        lineage.withBranch(epoch, processId, tail, maxLength),
        importedGapCount,
        boundaries);
  }

  /** Records that the primary of {@code epoch} inherited the records through {@code tail}. */
  public RecoveryHistory withEpoch(long epoch, Position tail, int maxLength) {
    // Beyond the two of this epoch, they count as points, which keeps a view within its frame.
    int boundaryCount =
        Math.max(2, Math.min(EpochBoundaries.MAX_LENGTH, maxLength - points.size()));
    return new RecoveryHistory(
        points,
        lineage,
        importedGapCount,
        getValidBoundaries().withEpoch(epoch, tail, boundaryCount));
  }

  /**
   * Starts the boundaries at {@code epoch}, if there are none. Its successor is not yet recorded.
   */
  public RecoveryHistory withEndedEpoch(long epoch) {
    return getValidBoundaries().equals(EpochBoundaries.EMPTY)
        ? new RecoveryHistory(
            points, lineage, importedGapCount, new EpochBoundaries(List.of(new Position(epoch, 0))))
        : this;
  }

  /**
   * Returns no boundaries if a point was added without one. The leader that did so took them for
   * points, and may have merged them.
   */
  public EpochBoundaries getValidBoundaries() {
    return getLatestPoint().epoch() > boundaries.getLastEpoch()
        ? EpochBoundaries.EMPTY
        : boundaries;
  }

  public RecoveryHistory withoutBoundaries() {
    return new RecoveryHistory(points, lineage, importedGapCount, EpochBoundaries.EMPTY);
  }

  public RecoveryHistory withLossAccepted() {
    return new RecoveryHistory(
        points.stream()
            .map(point -> new RecoveryPoint(point.epoch(), point.tail(), point.seal(), true))
            .toList(),
        lineage,
        importedGapCount,
        boundaries);
  }

  /** Returns the number of salvages after which a log has about {@code entryNumber}. */
  public static long countGaps(long entryNumber) {
    return Math.round((double) entryNumber / ENTRY_NUMBER_GAP);
  }

  /** Returns a history in which a salvage continues above the imported {@code entryNumber}. */
  public RecoveryHistory withImportedEntryNumber(long entryNumber) {
    return new RecoveryHistory(
        points, lineage, Math.max(importedGapCount, countGaps(entryNumber)), boundaries);
  }

  /**
   * Returns a history in which unused names count as deleted, at {@code entryNumber} or above. It
   * begins with an accepted salvage before the first record, which excludes and seals nothing.
   */
  public RecoveryHistory withImportedLoss(long entryNumber) {
    List<RecoveryPoint> next = new ArrayList<>(points);
    long gapCount = Math.max(importedGapCount + getSalvages().size(), countGaps(entryNumber));
    if (getSalvages().isEmpty()) {
      next.add(0, new RecoveryPoint(0, Position.ZERO, Position.ZERO, /* accepted= */ true));
    }
    return new RecoveryHistory(
        List.copyOf(next), lineage, gapCount - Math.max(1, getSalvages().size()), boundaries);
  }

  /**
   * Returns an entry number above any that a log had before the latest salvage. A log that was
   * imported without a reservation may need more than the usual gap.
   */
  public long computeEntryNumberAfterLoss(long survivingEntryNumber) {
    long gapCount = importedGapCount + getSalvages().size();
    long gap = gapCount * ENTRY_NUMBER_GAP;
    return countGaps(survivingEntryNumber) < gapCount ? gap : survivingEntryNumber + gap;
  }

  /** Returns a point that excludes no position, since its epoch is 0. */
  private static RecoveryPoint encodeBoundary(Position position) {
    return new RecoveryPoint(0, position, null, /* accepted= */ true);
  }

  private static boolean isBoundary(RecoveryPoint point) {
    return point.equals(encodeBoundary(point.tail()));
  }

  void writeTo(ByteWriter writer) {
    if (writer.getVersion() >= 2) {
      List<RecoveryPoint> encoded = new ArrayList<>();
      for (Position position : boundaries.positions()) {
        encoded.add(encodeBoundary(position));
      }
      encoded.addAll(points);
      writer.writeList(encoded, RecoveryPoint::writeTo);
      lineage.writeTo(writer);
      writer.writeVarLong(importedGapCount);
    } else {
      getLatestPoint().writeTo(writer);
    }
  }

  static RecoveryHistory readFrom(ByteReader reader) {
    if (reader.getVersion() < 2) {
      return ofVersion1(RecoveryPoint.readFrom(reader));
    }
    List<RecoveryPoint> encoded = reader.readList(RecoveryPoint::readFrom);
    List<Position> positions = new ArrayList<>();
    while (positions.size() < encoded.size() && isBoundary(encoded.get(positions.size()))) {
      positions.add(encoded.get(positions.size()).tail());
    }
    return new RecoveryHistory(
        List.copyOf(encoded.subList(positions.size(), encoded.size())),
        ShardLineage.readFrom(reader),
        reader.readVarLong(),
        new EpochBoundaries(List.copyOf(positions)));
  }
}
