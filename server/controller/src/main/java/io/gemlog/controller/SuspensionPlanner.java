package io.gemlog.controller;

import io.gemlog.controller.state.ClusterState;
import io.gemlog.controller.state.RebootRules;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.Witness;
import io.gemlog.protocol.cluster.WitnessRanking;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.shard.Position;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Creates the proposals with which a member of each shard would appoint a witness. Each is an
 * ordinary compare-and-set. None lowers a copy count, so none restricts the acknowledgments of its
 * proposer, which therefore need not know of it.
 *
 * @param usablePeers returns the peers with which a server could continue a shard
 */
record SuspensionPlanner(
    ClusterState state,
    ShardIndex index,
    SuccessorSelector successors,
    Function<Member, List<Member>> usablePeers) {
  /**
   * A larger decision would occupy the leader past its election timeout. The next one continues.
   */
  private static final int MAX_PROPOSALS = 1024;

  private static final String HANDOFF_REASON = "handoff to a member that reaches a spare server";

  /** Returns no proposal for a shard that would lose a copy, or its second member. */
  List<Propose> planSuspension(Member suspect) {
    String reason = suspect + " is suspended for its silence";
    List<Member> partitions = listPartitions(suspect);
    return planShards(
        index.findShardsWithCopyOn(partitions),
        current -> {
          for (Member partition : partitions) {
            if (current.hasCopyOn(partition.serverId())) {
              return planExchange(current, partition, reason);
            }
          }
          return null;
        });
  }

  /** Returns {@code suspect} and its siblings, which are suspended with it. */
  List<Member> listPartitions(Member suspect) {
    List<Member> partitions = new ArrayList<>();
    for (ServerInfo partition : state.getView().getPartitions(suspect.serverId())) {
      partitions.add(partition.id() == suspect.serverId() ? suspect : partition.toMember());
    }
    return partitions;
  }

  /**
   * Hands each shard that lacks a copy to a backup that reaches a spare server, once its primary
   * has left it so from one call to the next.
   *
   * @param incompleteVersions what the previous call has stored in it
   */
  List<Propose> planMissingCopies(Map<Integer, Long> incompleteVersions) {
    Map<Integer, Long> previousVersions = new HashMap<>(incompleteVersions);
    incompleteVersions.clear();
    return planShards(
        index.findIncompleteShards(),
        current -> {
          incompleteVersions.put(current.shard(), current.version());
          return previousVersions.getOrDefault(current.shard(), 0L) == current.version()
              ? planHandoff(current)
              : null;
        });
  }

  /**
   * Returns a change by which another member than {@code proposer} continues {@code current} with
   * all copies, or null. It keeps as many members as possible.
   */
  @Nullable Proposal planAlternative(ShardConfiguration current, Member proposer) {
    Proposal best = null;
    for (Member primary : current.members()) {
      List<Member> usable = usablePeers.apply(primary);
      List<Member> members = new ArrayList<>(current.members());
      List<Member> witnesses = listWitnesses(current);
      members.removeIf(member -> !member.equals(primary) && !usable.contains(member));
      witnesses.retainAll(usable);
      Proposal plan =
          primary.equals(proposer)
              ? null
              : planWithPrimary(current, primary, members, witnesses, HANDOFF_REASON);
      if (plan != null && (best == null || plan.members().size() > best.members().size())) {
        best = plan;
      }
    }
    return best;
  }

  /**
   * Returns the shards that have one member and lack a copy, with the ids of the peers that the
   * member reaches. No handoff can help them until one of those peers has joined.
   */
  Map<Integer, List<Integer>> findPeersOfSoleMembers() {
    Map<Integer, List<Integer>> peersByShard = new HashMap<>();
    BitSet shards = index.findIncompleteShards();
    for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
      ShardConfiguration current = state.getView().getShard(shard);
      List<Integer> peerIds =
          current.members().size() > 1 || current.isFenced()
              ? List.of()
              : usablePeers.apply(current.getPrimary()).stream()
                  .map(Member::serverId)
                  .filter(id -> state.getView().getServer(id).mayStoreCopy())
                  .toList();
      if (!peerIds.isEmpty()) {
        peersByShard.put(shard, peerIds);
      }
    }
    return peersByShard;
  }

  /** Returns whether a holder of {@code current} other than {@code proposer} reaches two peers. */
  boolean hasConnectedHolder(ShardConfiguration current, Member proposer) {
    return current.getHolders().stream()
        .filter(serverId -> serverId != proposer.serverId())
        .map(serverId -> state.getView().getServer(serverId).toMember())
        .anyMatch(this::couldKeepThreeCopies);
  }

  /** A server with a full disk reaches its peers, but none of them would continue with it. */
  private boolean couldKeepThreeCopies(Member server) {
    List<Member> peers = usablePeers.apply(server);
    return Partitions.countServers(peers) >= 2
        && peers.stream().anyMatch(peer -> usablePeers.apply(peer).contains(server));
  }

  private List<Propose> planShards(
      BitSet shards, Function<ShardConfiguration, @Nullable Proposal> planner) {
    ClusterView view = state.getView();
    Map<Member, Propose> requests = new LinkedHashMap<>();
    int proposalCount = 0;
    for (int shard = shards.nextSetBit(0);
        shard >= 0 && proposalCount < MAX_PROPOSALS;
        shard = shards.nextSetBit(shard + 1)) {
      ShardConfiguration current = view.getShard(shard);
      Proposal proposal = current.isFenced() ? null : planner.apply(current);
      if (proposal != null && !RebootRules.isFrozen(state, current)) {
        Member primary = proposal.members().getFirst();
        requests.putIfAbsent(primary, new Propose(primary, new ArrayList<>()));
        requests.get(primary).proposals().add(proposal);
        proposalCount++;
      }
    }
    return List.copyOf(requests.values());
  }

  private @Nullable Proposal planExchange(
      ShardConfiguration current, Member suspect, String reason) {
    List<Member> members = new ArrayList<>(current.members());
    List<Member> witnesses = listWitnesses(current);
    if (!(members.remove(suspect) || witnesses.remove(suspect)) || members.size() < 2) {
      return null;
    }
    Member primary =
        suspect.equals(current.getPrimary())
            ? successors.selectSuccessor(current)
            : current.getPrimary();
    return planWithPrimary(current, primary, members, witnesses, reason);
  }

  private @Nullable Proposal planHandoff(ShardConfiguration current) {
    Member primary = current.getPrimary();
    return planWithPrimary(current, primary, current.members(), listWitnesses(current), "") == null
        ? planAlternative(current, primary)
        : null;
  }

  private static List<Member> listWitnesses(ShardConfiguration current) {
    List<Member> witnesses = new ArrayList<>();
    for (Witness witness : current.witnesses()) {
      witnesses.add(witness.member());
    }
    return witnesses;
  }

  /**
   * Returns null unless {@code primary} reaches the remaining copies, and a witness if one lacks.
   */
  private @Nullable Proposal planWithPrimary(
      ShardConfiguration current,
      Member primary,
      List<Member> remainingMembers,
      List<Member> witnesses,
      String reason) {
    List<Member> members = new ArrayList<>(remainingMembers);
    members.remove(primary);
    members.addFirst(primary);
    List<Member> copySet = new ArrayList<>(members);
    copySet.addAll(witnesses);
    List<Member> usable = usablePeers.apply(primary);
    if (!usable.containsAll(copySet.subList(1, copySet.size()))) {
      return null;
    }
    // During a move, a shard has more copies than it needs.
    while (copySet.size() < current.targets().size()) {
      Member witness = selectWitness(current, copySet, usable);
      if (witness == null) {
        return null;
      }
      witnesses.add(witness);
      copySet.add(witness);
    }
    return new Proposal(
        current.shard(),
        current.version(),
        members,
        Position.ZERO,
        Proposal.Kind.MEMBERS,
        reason,
        witnesses,
        /* recovery= */ null);
  }

  private static boolean includesServer(List<Member> copySet, Member candidate) {
    for (Member copy : copySet) {
      if (Partitions.isSameServer(copy.serverId(), candidate.serverId())) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Member selectWitness(
      ShardConfiguration current, List<Member> copySet, List<Member> candidates) {
    ClusterView view = state.getView();
    Member best = null;
    long bestCost = Long.MAX_VALUE;
    for (Member candidate : candidates) {
      if (!current.hasCopyOn(candidate.serverId())
          && !includesServer(copySet, candidate)
          && !current.hasSiblingOf(candidate.serverId())
          && state.isReady(candidate)
          && view.getServer(candidate.serverId()).mayStoreCopy()
          && !WitnessRanking.hasReachedIncarnationLimit(view, current, candidate)) {
        long cost = WitnessRanking.computeCost(view, current.shard(), candidate, copySet);
        if (cost < bestCost) {
          best = candidate;
          bestCost = cost;
        }
      }
    }
    return best;
  }
}
