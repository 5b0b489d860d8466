package io.gemlog.controller.placement;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One round of replica moves: repairs first, then failure domains, then balance. */
final class ReplicaPlanner {
  /** Bounds the time for which a round occupies the event loop. Later rounds do the rest. */
  private static final int MAX_EVALUATIONS = 300_000;

  /** The share of the mean by which a replica count may differ before anything moves. */
  private static final double BALANCE_TOLERANCE = 0.05;

  /** A repair that gave the replica of one server to another. */
  record Replacement(int absentServerId, int learnerId) {}

  private final Layout layout;
  private final int maxLearners;
  private final Map<Integer, Replacement> replacements;
  private int evaluationCount;

  /** Creates a round that keeps {@code replacements}, the unfinished repairs by shard, current. */
  ReplicaPlanner(Layout layout, int maxLearners, Map<Integer, Replacement> replacements) {
    this.layout = layout;
    this.maxLearners = maxLearners;
    this.replacements = replacements;
  }

  /** Replaces or adds one target of each of {@code shards} that needs it, fewest copies first. */
  void repairShards(
      List<ShardConfiguration> shards, Map<Integer, List<Integer>> peersOfSoleMembers) {
    for (int memberCount = 1; memberCount <= ShardConfiguration.REPLICATION_FACTOR; memberCount++) {
      for (ShardConfiguration shard : shards) {
        if (Math.min(shard.members().size(), ShardConfiguration.REPLICATION_FACTOR) == memberCount
            && !targetReachablePeer(shard, peersOfSoleMembers.get(shard.shard()))
            && !restoreReturnedServer(shard)
            && !cancelStalledMove(shard)) {
          repairShard(shard);
        }
      }
    }
  }

  /**
   * Makes one of {@code peerIds}, which the only member reaches, a target unless one is. Once it
   * has joined, a handoff to it can restore the third copy. Returns false if there are no such
   * peers.
   */
  private boolean targetReachablePeer(ShardConfiguration shard, @Nullable List<Integer> peerIds) {
    if (peerIds == null) {
      return false;
    }
    List<Server> targets = layout.getTargets(shard.shard());
    int index = -1;
    for (int candidate = 0; candidate < targets.size(); candidate++) {
      Server target = targets.get(candidate);
      if (Partitions.isSameServer(target.id, shard.getPrimary().serverId())) {
        continue;
      }
      if (peerIds.stream().anyMatch(id -> Partitions.isSameServer(id, target.id))) {
        return true;
      }
      if (index < 0 || targets.get(index).isAvailable()) {
        index = candidate;
      }
    }
    // A witness already has the latest records, and a server joins through only one partition.
    Server peer =
        layout.getServer(
            peerIds.stream().filter(shard::hasCopyOn).findFirst().orElse(peerIds.getFirst()));
    if (index >= 0 && layout.acceptsTarget(shard.shard(), index, peer)) {
      replacements.remove(shard.shard());
      layout.setTarget(shard.shard(), index, peer);
    }
    return true;
  }

  /** Gives a replica back to a server that has returned before its replacement joined. */
  private boolean restoreReturnedServer(ShardConfiguration shard) {
    Replacement replacement = replacements.get(shard.shard());
    if (replacement == null) {
      return false;
    }
    int index = shard.targets().indexOf(replacement.learnerId());
    Server returned = layout.getServer(replacement.absentServerId());
    if (index < 0
        || shard.findMember(replacement.learnerId()) != null
        || !layout.acceptsTarget(shard.shard(), index, returned)) {
      replacements.remove(shard.shard());
    } else if (returned.isAvailable()) {
      replacements.remove(shard.shard());
      layout.setTarget(shard.shard(), index, returned);
      return true;
    }
    return false;
  }

  /**
   * Gives a replica back to its member if the learner has a low disk, and so refuses to copy it.
   * That learner then drops what it holds of the shard.
   */
  private boolean cancelStalledMove(ShardConfiguration shard) {
    List<Server> targets = layout.getTargets(shard.shard());
    for (int index = 0; index < targets.size() && !shard.lacksCopies(); index++) {
      if (targets.get(index).hasLowDisk() && shard.findMember(targets.get(index).id) == null) {
        for (Member member : shard.members()) {
          Server former = layout.getServer(member.serverId());
          if (layout.acceptsTarget(shard.shard(), index, former)) {
            layout.setTarget(shard.shard(), index, former);
            return true;
          }
        }
      }
    }
    return false;
  }

  private void repairShard(ShardConfiguration shard) {
    List<Server> targets = layout.getTargets(shard.shard());
    int index = findTargetToReplace(shard, targets);
    Server server =
        index < ShardConfiguration.REPLICATION_FACTOR ? chooseServer(shard, index) : null;
    if (server != null) {
      if (index < targets.size()) {
        replacements.putIfAbsent(shard.shard(), new Replacement(targets.get(index).id, server.id));
      }
      layout.setTarget(shard.shard(), index, server);
    }
  }

  /** Returns the index of the target to replace, or the number of targets. */
  private static int findTargetToReplace(ShardConfiguration shard, List<Server> targets) {
    boolean urgent =
        shard.members().size() == 1
            && targets.stream()
                .noneMatch(target -> target.isAvailable() && shard.findMember(target.id) == null);
    int evictedMemberIndex = targets.size();
    for (int index = 0; index < targets.size(); index++) {
      Server target = targets.get(index);
      boolean evicted = target.availability == Availability.EVICTED;
      if (shard.findMember(target.id) != null) {
        evictedMemberIndex = evicted ? index : evictedMemberIndex;
      } else if (evicted || (urgent && target.availability == Availability.SUSPECT)) {
        return index;
      }
    }
    return evictedMemberIndex;
  }

  /** Moves one replica of each of {@code shards} that shares a failure domain without need. */
  void separateDomains(List<ShardConfiguration> shards) {
    for (ShardConfiguration configuration : shards) {
      int shard = configuration.shard();
      List<Server> targets = layout.getTargets(shard);
      for (int index = targets.size() - 1;
          index >= 0 && layout.hasAvoidableConflict(targets) && !layout.isChanged(shard);
          index--) {
        List<Server> others = layout.getOtherTargets(shard, index);
        Server server = chooseServer(configuration, index);
        if (server != null
            && server.getConflictCost(others) < targets.get(index).getConflictCost(others)) {
          layout.setTarget(shard, index, server);
        }
      }
    }
  }

  /**
   * Returns the best new target at {@code index}, or null if there is none, or if the best ones
   * have too many learners for now.
   */
  private @Nullable Server chooseServer(ShardConfiguration configuration, int index) {
    if (evaluationCount > MAX_EVALUATIONS) {
      return null;
    }
    evaluationCount += layout.getAvailableServers().size();
    int shard = configuration.shard();
    List<Server> targets = layout.getTargets(shard);
    boolean restoresCopy = configuration.lacksCopies() || index == targets.size();
    List<Server> others = layout.getOtherTargets(shard, index);
    Server best = null;
    long bestScore = Long.MAX_VALUE;
    for (Server server : layout.getAvailableServers()) {
      if (acceptsTarget(configuration, index, server) && (restoresCopy || !server.hasLowDisk())) {
        long score =
            combineRanks(
                server.getConflictCost(others),
                server.countExcessPeers(others),
                server.learnerCount < maxLearners ? 0 : 1,
                server.replicaCount);
        if (score < bestScore) {
          best = server;
          bestScore = score;
        }
      }
    }
    return best != null && best.learnerCount < maxLearners ? best : null;
  }

  /** A replica joins in place of its sibling, which needs a primary on another server. */
  private boolean acceptsTarget(ShardConfiguration configuration, int index, Server server) {
    return layout.acceptsTarget(configuration.shard(), index, server)
        && !(configuration.targets().size() == 1
            && Partitions.areSiblings(configuration.getPrimary().serverId(), server.id)
            && layout.getServer(configuration.getPrimary().serverId()).hasDisk);
  }

  /** Moves replicas of {@code shards} from servers with many to the {@code receivers} with few. */
  void balanceReplicas(List<ShardConfiguration> shards, List<Server> receivers) {
    // If every shard has one replica in each zone, only the servers of a zone can be equal.
    if (!layout.hasZonePerReplica()) {
      balanceGroup(shards, receivers);
    }
    // A small zone, host or server may need a replica of every shard, which raises the mean.
    for (Function<Server, Object> domain :
        List.<Function<Server, Object>>of(
            server -> server.zone, server -> server.host, Server::getServerId)) {
      for (List<Server> group :
          receivers.stream().collect(groupingBy(domain, LinkedHashMap::new, toList())).values()) {
        if (group.size() > 1 && group.size() < receivers.size()) {
          balanceGroup(shards, group);
        }
      }
    }
  }

  private void balanceGroup(List<ShardConfiguration> shards, List<Server> group) {
    List<Server> receivers = group.stream().filter(server -> !server.hasLowDisk()).toList();
    // A server with a low disk receives nothing, so it counts only if it has replicas to give.
    double receiverMean = summarizeCounts(receivers.stream()).getAverage();
    IntSummaryStatistics counts =
        summarizeCounts(
            group.stream()
                .filter(server -> !server.hasLowDisk() || server.replicaCount > receiverMean));
    double mean = counts.getAverage();
    double tolerance = Math.max(1, mean * BALANCE_TOLERANCE);
    for (Server receiver : receivers) {
      boolean moved = true;
      while (moved && receiver.learnerCount < maxLearners && evaluationCount <= MAX_EVALUATIONS) {
        // A server far below the mean may take from any that stays within the tolerance.
        double donorThreshold =
            receiver.replicaCount < mean - tolerance ? mean - tolerance + 1 : mean + tolerance;
        donorThreshold = Math.max(donorThreshold, receiver.replicaCount + 1);
        moved =
            receiver.replicaCount < mean
                && counts.getMax() > donorThreshold
                && moveReplica(shards, receiver, donorThreshold, mean);
      }
    }
  }

  private static IntSummaryStatistics summarizeCounts(Stream<Server> servers) {
    return servers.mapToInt(server -> server.replicaCount).summaryStatistics();
  }

  private boolean moveReplica(
      List<ShardConfiguration> shards, Server receiver, double donorThreshold, double mean) {
    int bestShard = -1;
    int bestIndex = -1;
    long bestScore = Long.MAX_VALUE;
    for (ShardConfiguration configuration : shards) {
      int shard = configuration.shard();
      List<Server> targets = layout.getTargets(shard);
      for (int index = 0; index < targets.size(); index++) {
        evaluationCount++;
        Server donor = targets.get(index);
        if (donor.replicaCount <= donorThreshold
            || !acceptsTarget(configuration, index, receiver)) {
          continue;
        }
        List<Server> others = layout.getOtherTargets(shard, index);
        long score =
            combineRanks(
                receiver.countExcessPeers(others),
                donor.replicaCount > mean ? 0 : 1,
                receiver.countNewPeers(others),
                -donor.replicaCount);
        if (score < bestScore
            && receiver.getConflictCost(others) <= donor.getConflictCost(others)
            && !layout.isChanged(shard)) {
          bestShard = shard;
          bestIndex = index;
          bestScore = score;
        }
      }
    }
    if (bestShard >= 0) {
      layout.setTarget(bestShard, bestIndex, receiver);
    }
    return bestShard >= 0;
  }

  /** Returns a number that orders by each rank in turn. All but the last are below 256. */
  private static long combineRanks(int first, int second, int third, int last) {
    return ((long) ((first << 16) + (second << 8) + third) << Integer.SIZE) + last;
  }
}
