package io.gemlog.protocol.cluster;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** What a view shows about a candidate for a witness, for servers and controllers alike. */
public final class WitnessRanking {
  /** Every result of {@link #computeCost} has at most this many bits. */
  public static final int COST_BITS = Integer.SIZE + Byte.SIZE;

  /** Each restart of a witness adds a segment to each shard. So many take about 27 MiB of heap. */
  private static final int MAX_SEGMENTS_PER_SERVER = 1 << 14;

  /** Exceeds the cost of any shared failure domains. */
  private static final int DRAINING_COST = 1 << (Byte.SIZE - 1);

  private static final int MIN_INCARNATION_LIMIT = 4;

  private WitnessRanking() {}

  /**
   * Orders drained servers last, then by the failure domains shared with {@code copySet}, then by a
   * hash of the shard.
   */
  public static long computeCost(
      ClusterView view, int shard, Member candidate, List<Member> copySet) {
    ServerInfo server = view.getServer(candidate.serverId());
    ServerLocation location = server.location();
    long cost = server.draining() ? DRAINING_COST : 0;
    for (Member member : copySet) {
      cost += location.getConflictCost(view.getServer(member.serverId()).location());
    }
    int hash = new SplittableRandom((long) shard << Integer.SIZE | candidate.serverId()).nextInt();
    return (cost << Integer.SIZE) + Integer.toUnsignedLong(hash);
  }

  /** Returns whether the server of {@code candidate} must catch up before it adds another copy. */
  public static boolean hasReachedIncarnationLimit(
      ClusterView view, ShardConfiguration configuration, Member candidate) {
    long limit =
        Math.max(
            MIN_INCARNATION_LIMIT,
            (long) MAX_SEGMENTS_PER_SERVER * view.getServerCount() / view.getShardCount());
    if (configuration.formerCopySets().size() + 1 < limit) {
      return false;
    }
    Set<Member> incarnations = new HashSet<>();
    for (List<Member> copySet : configuration.getCopySets()) {
      for (Member holder : copySet) {
        if (holder.serverId() == candidate.serverId() && !holder.equals(candidate)) {
          incarnations.add(holder);
        }
      }
    }
    return incarnations.size() >= limit;
  }
}
