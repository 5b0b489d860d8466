package io.gemlog.controller;

import io.gemlog.controller.state.ClusterState;
import io.gemlog.controller.state.RebootRules;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.Witness;
import io.gemlog.protocol.cluster.WitnessRanking;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.shard.Position;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Creates the proposals with which the surviving primary of each shard would exchange a server for
 * a witness. Each is an ordinary compare-and-set. None lowers a copy count, so none restricts the
 * acknowledgments of its proposer, which therefore need not know of it.
 *
 * @param usablePeers returns the peers with which a server could continue a shard
 */
record SuspensionPlanner(ClusterState state, Function<Member, List<Member>> usablePeers) {
  /** Returns no proposal for a shard that would lose a copy, or its second member. */
  List<Propose> planSuspension(Member suspect) {
    ClusterView view = state.getView();
    String reason = suspect + " is suspended for its silence";
    Map<Member, Propose> requests = new LinkedHashMap<>();
    for (int shard = 0; shard < view.getShardCount(); shard++) {
      ShardConfiguration current = view.getShard(shard);
      Proposal proposal =
          current.hasCopyOn(suspect.serverId()) ? planShard(current, suspect, reason) : null;
      if (proposal != null) {
        Member primary = proposal.members().getFirst();
        requests.putIfAbsent(primary, new Propose(primary, new ArrayList<>()));
        requests.get(primary).proposals().add(proposal);
      }
    }
    return List.copyOf(requests.values());
  }

  private @Nullable Proposal planShard(ShardConfiguration current, Member suspect, String reason) {
    List<Member> members = new ArrayList<>(current.members());
    List<Member> witnesses = new ArrayList<>();
    for (Witness witness : current.witnesses()) {
      witnesses.add(witness.member());
    }
    if (current.isFenced()
        || RebootRules.isFrozen(state, current)
        || !(members.remove(suspect) || witnesses.remove(suspect))
        || members.size() < 2) {
      return null;
    }
    Member primary =
        suspect.equals(current.getPrimary()) ? current.selectSuccessor() : current.getPrimary();
    members.remove(primary);
    members.addFirst(primary);
    List<Member> copySet = new ArrayList<>(members);
    copySet.addAll(witnesses);
    List<Member> usable = usablePeers.apply(primary);
    if (!usable.containsAll(copySet.subList(1, copySet.size()))) {
      return null;
    }
    // During a move, a shard has more copies than it needs.
    if (copySet.size() < current.targets().size()) {
      Member witness = selectWitness(current, copySet, usable);
      if (witness == null) {
        return null;
      }
      witnesses.add(witness);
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

  private @Nullable Member selectWitness(
      ShardConfiguration current, List<Member> copySet, List<Member> candidates) {
    ClusterView view = state.getView();
    Member best = null;
    long bestCost = Long.MAX_VALUE;
    for (Member candidate : candidates) {
      if (!current.hasCopyOn(candidate.serverId())
          && state.isReady(candidate)
          && !view.getServer(candidate.serverId()).draining()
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
