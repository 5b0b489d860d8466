package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The recovery points of a shard, oldest first, against which a returning replica is tested, and
 * the lineage, against which a returning client is. A configuration has the latest part, in which
 * the oldest points are merged. The controllers keep the whole.
 *
 * @param importedGapCount the highest {@link #countGaps} of the entry numbers of a restored backup
 */
public record RecoveryHistory(
    List<RecoveryPoint> points, ShardLineage lineage, long importedGapCount) {
  public static final RecoveryHistory EMPTY =
      new RecoveryHistory(List.of(), ShardLineage.INITIAL, 0);

  /** More than twice the entries that one log receives between two salvages. */
  private static final long ENTRY_NUMBER_GAP = 1_000_000_000_000L;

  private static final int MAX_LENGTH = 256;

  /** The sum over all shards. A recovery takes about 30 bytes, and one frame must hold a view. */
  private static final int MAX_TOTAL_LENGTH = 1 << 17;

  /**
   * Returns how many points, and how many earlier branches, each configuration of a cluster keeps.
   */
  public static int getMaxLength(int shardCount) {
    return Math.min(MAX_LENGTH, MAX_TOTAL_LENGTH / shardCount);
  }

  /** Returns the history of a configuration of version 1, which has only its {@code latest}. */
  public static RecoveryHistory ofVersion1(RecoveryPoint latest) {
    return latest.equals(RecoveryPoint.NONE)
        ? EMPTY
        : new RecoveryHistory(List.of(latest), ShardLineage.INITIAL, 0);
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
        points.stream().filter(omitted.negate()).toList(), lineage, importedGapCount);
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
    List<RecoveryPoint> next = mergePoints(maxLength - 1);
    next.add(added);
    return new RecoveryHistory(List.copyOf(next), lineage, importedGapCount);
  }

  private List<RecoveryPoint> mergePoints(int maxLength) {
    List<RecoveryPoint> next = new ArrayList<>(points);
    mergePoints(next, maxLength, /* needsEqualTails= */ true);
    mergePoints(next, maxLength, /* needsEqualTails= */ false);
    return next;
  }

  /** Merging points with equal tails excludes no further position. */
  private static void mergePoints(
      List<RecoveryPoint> next, int maxLength, boolean needsEqualTails) {
    int index = 1;
    while (index < next.size() && next.size() > maxLength) {
      RecoveryPoint earlier = next.get(index - 1);
      RecoveryPoint later = next.get(index);
      if (earlier.seal() == null
          && later.seal() == null
          && (!needsEqualTails || earlier.tail().equals(later.tail()))) {
        // It excludes all that either did. Forgetting one would admit a replica that has diverged.
        next.set(index, earlier.mergeWith(later));
        next.remove(index - 1);
      } else {
        index++;
      }
    }
  }

  /** Adds {@linkplain ShardLineage#withBranch a branch} to the lineage. */
  public RecoveryHistory withBranch(long epoch, long processId, Position tail, int maxLength) {
    return new RecoveryHistory(
        points, lineage.withBranch(epoch, processId, tail, maxLength), importedGapCount);
  }

  /** Returns whether a configuration with this history may lack earlier points or branches. */
  public boolean isAbridged(int shardCount) {
    return Math.max(points.size(), lineage.ancestors().size()) >= getMaxLength(shardCount);
  }

  /**
   * Returns whether the whole history may judge a log with {@code commit} and {@code tail}
   * otherwise than this abridged one. A merged point excludes too much, and a forgotten branch too
   * little.
   */
  public boolean mayClassifyDifferently(Position commit, Position tail) {
    return omitPointsBefore(tail).excludesPosition(commit)
        || mayRevealLoss(tail)
        || (commit.epoch() > 0 && lineage.hasForgottenEpoch(commit.epoch()));
  }

  /**
   * Returns {@code latest}, which is a later abridged history, with the earlier part of this whole
   * one. That part is lost if {@code latest} does not list the current branch of this one.
   */
  public RecoveryHistory extendWith(RecoveryHistory latest) {
    ShardLineage wholeLineage = lineage.findExtension(latest.lineage);
    if (wholeLineage == null) {
      return latest;
    }
    long acceptedEpoch =
        latest.points.stream()
            .takeWhile(RecoveryPoint::accepted)
            .mapToLong(RecoveryPoint::epoch)
            .reduce(0, Math::max);
    Stream<RecoveryPoint> earlier =
        points.stream()
            .filter(point -> point.seal() == null)
            .map(point -> point.epoch() <= acceptedEpoch ? point.toAccepted() : point);
    Stream<RecoveryPoint> later =
        latest.points.stream()
            .filter(point -> point.seal() != null || point.epoch() > getLatestPoint().epoch());
    return new RecoveryHistory(
        Stream.concat(earlier, later)
            .sorted(Comparator.comparingLong(RecoveryPoint::epoch))
            .toList(),
        wholeLineage,
        latest.importedGapCount);
  }

  /** Returns a history with at most {@code maxLength} points, and as many earlier branches. */
  public RecoveryHistory limitLength(int maxLength) {
    return new RecoveryHistory(
        List.copyOf(mergePoints(maxLength)), lineage.limitLength(maxLength), importedGapCount);
  }

  public RecoveryHistory withLossAccepted() {
    return new RecoveryHistory(
        points.stream().map(RecoveryPoint::toAccepted).toList(), lineage, importedGapCount);
  }

  /** Returns the number of salvages after which a log has about {@code entryNumber}. */
  public static long countGaps(long entryNumber) {
    return Math.round((double) entryNumber / ENTRY_NUMBER_GAP);
  }

  /** Returns the highest {@link #countGaps} that a log of any shard, and so a fork, can have. */
  public static long countUsedGaps(ClusterView view) {
    long maxCount = 0;
    for (int shard = 0; shard < view.getShardCount(); shard++) {
      RecoveryHistory history = view.getShard(shard).recoveries();
      long acceptedCount = history.getSalvages().stream().filter(RecoveryPoint::accepted).count();
      maxCount = Math.max(maxCount, history.importedGapCount + acceptedCount);
    }
    return maxCount;
  }

  /** Returns a history whose next salvage continues above the numbers with {@code gapCount}. */
  public RecoveryHistory withUsedGaps(long gapCount) {
    return new RecoveryHistory(
        points, lineage, Math.max(importedGapCount, gapCount - getSalvages().size()));
  }

  /** Returns a history in which a salvage continues above the imported {@code entryNumber}. */
  public RecoveryHistory withImportedEntryNumber(long entryNumber) {
    return new RecoveryHistory(points, lineage, Math.max(importedGapCount, countGaps(entryNumber)));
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
        List.copyOf(next), lineage, gapCount - Math.max(1, getSalvages().size()));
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

  public void writeTo(ByteWriter writer) {
    if (writer.getVersion() >= 2) {
      writer.writeList(points, RecoveryPoint::writeTo);
      lineage.writeTo(writer);
      writer.writeVarLong(importedGapCount);
    } else {
      getLatestPoint().writeTo(writer);
    }
  }

  /** Version 2 encoded its epoch boundaries as points of epoch 0. They do not prove a commit. */
  private static boolean isVersion2Boundary(RecoveryPoint point) {
    return point.epoch() == 0 && point.seal() == null && point.accepted();
  }

  public static RecoveryHistory readFrom(ByteReader reader) {
    if (reader.getVersion() < 2) {
      return ofVersion1(RecoveryPoint.readFrom(reader));
    }
    List<RecoveryPoint> points = reader.readList(RecoveryPoint::readFrom);
    if (reader.getVersion() == 2) {
      points = points.stream().dropWhile(RecoveryHistory::isVersion2Boundary).toList();
    }
    return new RecoveryHistory(
        List.copyOf(points), ShardLineage.readFrom(reader), reader.readVarLong());
  }
}
