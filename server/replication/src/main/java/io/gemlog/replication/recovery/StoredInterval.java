package io.gemlog.replication.recovery;

import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.message.PeerMessage.Inventory;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.SegmentRange;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The provably committed sequences in {@code (afterSequence, throughSequence]} of a shard, which
 * one server holds.
 *
 * @param segment has them as records, or is null for the committed changes of the replica
 */
public record StoredInterval(
    int serverId, @Nullable SegmentRange segment, long afterSequence, long throughSequence) {
  /**
   * Returns the intervals in {@code inventories}, given the commits of the {@code local} replica.
   */
  public static List<StoredInterval> listAll(
      Map<Integer, Inventory> inventories, ShardStorage local, RecoveryHistory recoveries) {
    List<Position> commits = listCommits(inventories, local, recoveries);
    recoveries.lineage().listInheritedTails().stream()
        .filter(tail -> !recoveries.excludesPosition(tail))
        .forEach(commits::add);
    List<StoredInterval> intervals = new ArrayList<>();
    inventories.forEach(
        (serverId, inventory) -> {
          for (SegmentRange segment : listSegments(inventory, recoveries)) {
            long start = segment.start().sequence();
            if (segment.slot() == SegmentRange.REPLICA_SLOT) {
              intervals.add(new StoredInterval(serverId, null, 0, start));
            }
            intervals.add(
                new StoredInterval(
                    serverId, segment, start, findCommittedSequence(segment, commits)));
          }
        });
    return intervals;
  }

  /** Returns the commits that the {@code local} replica and the {@code inventories} show. */
  static List<Position> listCommits(
      Map<Integer, Inventory> inventories, ShardStorage local, RecoveryHistory recoveries) {
    List<Position> commits = new ArrayList<>(local.getSessions().getEpochCommits());
    commits.add(local.getCommitPosition());
    for (Inventory inventory : inventories.values()) {
      for (SegmentRange segment : listSegments(inventory, recoveries)) {
        commits.add(segment.start());
        commits.add(segment.commit());
      }
    }
    return commits;
  }

  /**
   * Returns whether the replica of {@code holderId} has this interval, and not one of its segments.
   */
  public boolean isInReplicaOf(int holderId) {
    return serverId == holderId && (segment == null || segment.slot() == SegmentRange.REPLICA_SLOT);
  }

  /**
   * Returns parts of {@code intervals} that cover {@code range}, or none if there is a gap. They
   * are random, so that a damaged one does not keep an intact one from being tried.
   */
  public static List<StoredInterval> selectCover(
      List<StoredInterval> intervals, ChangeRange range, RandomGenerator random) {
    List<StoredInterval> cover = new ArrayList<>();
    for (long next = range.afterSequence(); next < range.throughSequence(); ) {
      long after = next;
      List<StoredInterval> candidates =
          intervals.stream()
              .filter(
                  interval -> interval.afterSequence <= after && after < interval.throughSequence)
              .toList();
      if (candidates.isEmpty()) {
        return List.of();
      }
      StoredInterval chosen = candidates.get(random.nextInt(candidates.size()));
      next = chosen.throughSequence;
      cover.add(new StoredInterval(chosen.serverId, chosen.segment, after, next));
    }
    return cover;
  }

  /** Returns the segments and the replica's suffix, unless a recovery has abandoned them. */
  private static List<SegmentRange> listSegments(Inventory inventory, RecoveryHistory recoveries) {
    List<SegmentRange> segments = new ArrayList<>(inventory.segments());
    Position commit = inventory.commit();
    segments.add(new SegmentRange(SegmentRange.REPLICA_SLOT, commit, commit, inventory.tail()));
    segments.removeIf(segment -> recoveries.excludesPosition(segment.commit()));
    return segments;
  }

  /** One primary writes each epoch, so of two logs that end in it, one is a prefix of the other. */
  static long findCommittedSequence(SegmentRange segment, List<Position> commits) {
    return commits.stream()
        .filter(commit -> commit.epoch() == segment.tail().epoch())
        .mapToLong(commit -> Math.min(commit.sequence(), segment.tail().sequence()))
        .reduce(segment.commit().sequence(), Math::max);
  }
}
