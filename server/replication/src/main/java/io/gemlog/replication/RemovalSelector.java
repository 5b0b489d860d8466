package io.gemlog.replication;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.peer.PeerStatus;
import io.gemlog.replication.peer.Peers;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * Decides which members a running member should continue with. Saves wait while this runs, usually
 * for the first time in the process, so it avoids the cost of linking streams and lambdas.
 */
final class RemovalSelector {
  private RemovalSelector() {}

  /**
   * Returns the other members and witnesses that this server would remove.
   *
   * <p>A suspected one is removed only in favor of a healthy server, and only if this server does
   * not seem to be the problem. Everything else waits for the longer timeouts, so that the larger
   * side of a partition wins the compare-and-set. A slow one, or one that is quarantined for a slow
   * disk, must also be removable.
   */
  static List<Member> selectFailed(ReplicationContext context, ShardConfiguration configuration) {
    Peers peers = context.peers();
    List<Member> others = new ArrayList<>(configuration.getCopySet());
    others.remove(context.self());
    boolean anyHealthy = false;
    for (Member member : others) {
      anyHealthy |= peers.getStatus(member) == PeerStatus.HEALTHY;
    }
    boolean confident =
        (anyHealthy || new WitnessSelector(context, configuration).hasCandidate())
            && !context.detector().isQuarantined()
            && !peers.isLikelyAtFault();
    PeerStatus threshold = confident ? PeerStatus.SUSPECTED : PeerStatus.FAILED;
    if (!confident && isAwaitingLastTimeout(context, others)) {
      return List.of();
    }
    List<Member> failed = new ArrayList<>();
    for (Member member : others) {
      if (peers.getStatus(member).isAtLeast(threshold) && !hasOnlySlowDisk(context, member)) {
        failed.add(member);
      }
    }
    int removableCount =
        confident ? new WitnessSelector(context, configuration).countRemovableCopies() : 0;
    for (Member member : others) {
      if (hasOnlySlowDisk(context, member) && failed.size() < removableCount) {
        failed.add(member);
      }
    }
    // A shard waits long for a failed sole member, so only one member is absent for being slow.
    boolean lacksSlowMember = hasSlowLearner(peers, configuration);
    for (Member member : others) {
      boolean witness = !configuration.members().contains(member);
      if (peers.getStatus(member) == PeerStatus.SLOW
          && failed.size() < removableCount
          && (witness || (!lacksSlowMember && mayRemoveSlowMember(peers, configuration, member)))) {
        failed.add(member);
        lacksSlowMember |= !witness;
      }
    }
    return failed;
  }

  /**
   * The peers of an isolated server time out a few ticks apart. Removing the first alone would
   * release no write, and cost the connected side a member.
   */
  private static boolean isAwaitingLastTimeout(ReplicationContext context, List<Member> others) {
    Peers peers = context.peers();
    if (peers.countPeers(PeerStatus.SUSPECTED) < peers.getWatchedPeers().size()) {
      return false;
    }
    for (Member member : others) {
      Peer peer = peers.findPeer(member);
      if (peer != null
          && peer.getStatus() != PeerStatus.FAILED
          && peer.getUnresponsiveNanos(context.loop().getNanoTime())
              >= context.settings().soleFailureTimeoutNanos()) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasOnlySlowDisk(ReplicationContext context, Member member) {
    Peer peer = context.peers().findPeer(member);
    return peer != null
        && peer.isUsableDespiteQuarantine(context.loop().getNanoTime())
        && context.view().hasSpareServer();
  }

  /** Only lasting slowness justifies leaving a sole member. */
  private static boolean mayRemoveSlowMember(
      Peers peers, ShardConfiguration configuration, Member member) {
    Peer peer = peers.findPeer(member);
    return configuration.members().size() > 2 || (peer != null && peer.hasSlowPath());
  }

  private static boolean hasSlowLearner(Peers peers, ShardConfiguration configuration) {
    for (int serverId : configuration.targets()) {
      Peer peer =
          configuration.findMember(serverId) == null ? peers.findLatestPeer(serverId) : null;
      if (peer != null && peer.getStatus() == PeerStatus.SLOW) {
        return true;
      }
    }
    return false;
  }

  /** Describes the evidence against each of {@code failed}. */
  static String describeFailures(ReplicationContext context, List<Member> failed) {
    StringJoiner description = new StringJoiner("; ");
    for (Member member : failed) {
      description.add(context.peers().describeFailure(member));
    }
    return description.toString();
  }
}
