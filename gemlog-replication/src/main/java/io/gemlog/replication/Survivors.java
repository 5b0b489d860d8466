package io.gemlog.replication;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.replication.peer.PeerStatus;
import io.gemlog.replication.peer.Peers;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * Decides which members a running member should continue with. Saves wait while this runs, usually
 * for the first time in the process, so it avoids the cost of linking streams and lambdas.
 */
final class Survivors {
  private Survivors() {}

  /**
   * Returns this server, followed by the other members that it would keep.
   *
   * <p>A suspected member is dropped only in favor of a healthy one, and only if this server does
   * not seem to be the problem. Everything else waits for the longer timeouts, so that the larger
   * side of a partition wins the compare-and-set.
   */
  static List<Member> selectSurvivors(
      ReplicationContext context, ShardConfiguration configuration) {
    Peers peers = context.peers();
    List<Member> others = new ArrayList<>(configuration.members());
    others.remove(context.self());
    boolean anyHealthy = false;
    for (Member member : others) {
      anyHealthy |= peers.getStatus(member) == PeerStatus.HEALTHY;
    }
    boolean confident =
        anyHealthy && !context.detector().isQuarantined() && !peers.isMajoritySuspected();
    PeerStatus threshold = confident ? PeerStatus.SUSPECTED : PeerStatus.FAILED;
    List<Member> survivors = new ArrayList<>(List.of(context.self()));
    for (Member member : others) {
      if (!peers.getStatus(member).isAtLeast(threshold)) {
        survivors.add(member);
      }
    }
    return survivors;
  }

  /** Returns the backup that should follow the primary. The shards of a primary spread evenly. */
  static Member selectSuccessor(ShardConfiguration configuration) {
    List<Member> backups = configuration.getBackups();
    // Fibonacci hashing, since placement makes the shards of one primary an arithmetic sequence.
    long fraction = Integer.toUnsignedLong(configuration.shard() * 0x9e3779b9);
    return backups.get((int) ((fraction * backups.size()) >>> Integer.SIZE));
  }

  /** Describes why the members of {@code configuration} outside {@code survivors} are dropped. */
  static String describeFailures(
      ReplicationContext context, ShardConfiguration configuration, List<Member> survivors) {
    StringJoiner description = new StringJoiner("; ");
    for (Member member : configuration.members()) {
      if (!survivors.contains(member)) {
        description.add(context.peers().describeFailure(member));
      }
    }
    return description.toString();
  }
}
