package io.gemlog.replication;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.replication.peer.PeerStatus;
import io.gemlog.replication.peer.Peers;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides which members a running member should continue with. */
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
    List<Member> others =
        configuration.members().stream().filter(member -> !member.equals(context.self())).toList();
    boolean confident =
        others.stream().anyMatch(member -> peers.getStatus(member) == PeerStatus.HEALTHY)
            && !context.detector().isQuarantined()
            && !peers.isMajoritySuspected();
    PeerStatus threshold = confident ? PeerStatus.SUSPECTED : PeerStatus.FAILED;
    return Stream.concat(
            Stream.of(context.self()),
            others.stream().filter(member -> !peers.getStatus(member).isAtLeast(threshold)))
        .toList();
  }

  /** Describes why the members of {@code configuration} outside {@code survivors} are dropped. */
  static String describeFailures(
      ReplicationContext context, ShardConfiguration configuration, List<Member> survivors) {
    return configuration.members().stream()
        .filter(member -> !survivors.contains(member))
        .map(context.peers()::describeFailure)
        .collect(Collectors.joining("; "));
  }
}
