package io.gemlog.replication;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.Witness;
import io.gemlog.protocol.cluster.WitnessRanking;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.peer.PeerStatus;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the witnesses of the configuration that follows {@code configuration}, among the watched
 * peers. A spare server's readmission backoff only lowers its rank. Like {@link RemovalSelector},
 * it runs while appends wait, and avoids streams and lambdas.
 */
record WitnessSelector(ReplicationContext context, ShardConfiguration configuration) {

  /** Returns whether a healthy server could become a further witness. */
  boolean hasCandidate() {
    return findCandidate(configuration.getCopySet(), List.of()) != null;
  }

  /**
   * Returns how many members or witnesses may be removed for being slow. A witness must replace
   * each of them, unless the cluster has no spare server; then two copies and {@code min-replicas}
   * must remain.
   */
  int countRemovableCopies() {
    List<Member> available = new ArrayList<>(configuration.getCopySet());
    for (Peer peer : context.peers().getWatchedPeers()) {
      if (!configuration.hasCopyOn(peer.getMember().serverId())
          && mayStoreCopy(peer.getMember())
          && isUsable(peer)) {
        available.add(peer.getMember());
      }
    }
    int requiredCount = context.view().hasSpareServer() ? configuration.targets().size() : 2;
    return Partitions.countServers(available)
        - Math.max(requiredCount, context.settings().minReplicas());
  }

  /** Returns whether {@code copyCount} is so low that any witness is better than none. */
  private boolean isUrgent(int copyCount) {
    return copyCount < Math.max(2, context.settings().minReplicas());
  }

  /**
   * Returns a witness for each target beyond the number of {@code members}, as far as there are
   * servers. The current witnesses stay, except for those in {@code removed}.
   */
  List<Member> selectWitnesses(List<Member> members, List<Member> removed) {
    int targetCount = configuration.targets().size();
    List<Member> copySet = new ArrayList<>(members);
    for (Witness witness :
        configuration.isFenced() ? List.<Witness>of() : configuration.witnesses()) {
      Member member = witness.member();
      if (copySet.size() < targetCount
          && !removed.contains(member)
          && !includesServer(copySet, member)) {
        copySet.add(member);
      }
    }
    while (copySet.size() < targetCount) {
      Member candidate = findCandidate(copySet, removed);
      if (candidate == null) {
        break;
      }
      copySet.add(candidate);
    }
    return List.copyOf(copySet.subList(members.size(), copySet.size()));
  }

  private @Nullable Member findCandidate(List<Member> copySet, List<Member> removed) {

    boolean stalled = !removed.isEmpty() || configuration.isFenced();
    Member best = null;
    long bestScore = Long.MAX_VALUE;
    for (Peer peer : context.peers().getWatchedPeers()) {
      Member member = peer.getMember();
      // A full witness refuses appends, but below min-replicas it at least lets deletes commit.
      boolean full = context.detector().getFullDisks().isFull(member);
      if (includesServer(copySet, member)
          || removed.contains(member)
          || isRepresentedBySibling(member.serverId())
          || !mayStoreCopy(member)
          || (full && copySet.size() >= context.settings().minReplicas())
          || WitnessRanking.hasReachedIncarnationLimit(context.view(), configuration, member)) {
        continue;
      }
      boolean responsive =
          (peer.getStatus() == PeerStatus.HEALTHY || peer.getStatus() == PeerStatus.SLOW)
              && peer.isConnected();
      boolean usable = isUsable(peer);
      // A shard that is waiting anyway tries every server that may run before it continues alone.
      boolean lastResort =
          isUrgent(copySet.size()) && (responsive || (stalled && peer.isPossiblyReachable()));
      // A slow copy is better than none, except where no spare server could ever replace it.
      lastResort |=
          responsive && peer.getStatus() == PeerStatus.SLOW && context.view().hasSpareServer();
      // The same holds for a quarantined one, and for a late one in place of a removed copy.
      boolean late = peer.getStatus() == PeerStatus.LATE && peer.isConnected();
      lastResort |=
          (peer.isUsableDespiteQuarantine(context.loop().getNanoTime()) || (stalled && late))
              && context.view().hasSpareServer();
      int healthRank = usable ? (isPreferred(peer) ? 0 : 1) : (responsive ? 2 : 3);
      long score =
          ((long) healthRank << WitnessRanking.COST_BITS)
              + WitnessRanking.computeCost(context.view(), configuration.shard(), member, copySet);
      if ((usable || lastResort) && score < bestScore) {
        best = member;
        bestScore = score;
      }
    }
    return best;
  }

  /**
   * A server is a witness only through a partition that the configuration names, if it names any.
   */
  private boolean isRepresentedBySibling(int id) {
    return configuration.hasSiblingOf(id)
        && !configuration.targets().contains(id)
        && !configuration.hasCopyOn(id);
  }

  private boolean isUsable(Peer peer) {
    return peer.isConnected()
        && peer.mayRestoreCopy(context.loop().getNanoTime())
        && !context.detector().getFullDisks().isFull(peer.getMember());
  }

  private boolean isPreferred(Peer peer) {
    return peer.isAdmitted(context.loop().getNanoTime()) && !isDraining(peer.getMember());
  }

  private boolean mayStoreCopy(Member member) {
    return context.view().getServer(member.serverId()).mayStoreCopy();
  }

  private boolean isDraining(Member member) {
    return context.view().getServer(member.serverId()).draining();
  }

  private static boolean includesServer(List<Member> processes, Member process) {
    for (Member other : processes) {
      if (Partitions.isSameServer(other.serverId(), process.serverId())) {
        return true;
      }
    }
    return false;
  }
}
