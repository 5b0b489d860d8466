package io.gemlog.controller.placement;

import static java.util.Objects.requireNonNull;

import io.gemlog.controller.state.Command.Assignment;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ControlMessage.ShardLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides the targets of shards. It never changes members: primaries move their shards towards the
 * targets. What it remembers is advisory, and ends with the term.
 *
 * <p>The leader's event loop calls it. Planning takes time in proportion to the shard count, so it
 * is returned as a task for a worker, of which at most one may be incomplete.
 */
public final class Planner {
  /** A larger cluster skips rounds in proportion, which bounds the planner's share of a core. */
  private static final int SHARDS_PER_ROUND = 10_000;

  /** The same while nothing but the loads has changed since the last plan. */
  private static final int IDLE_SHARDS_PER_ROUND = 500;

  /** What a plan depends on, apart from the loads. */
  private record Inputs(
      long viewIndex,
      Map<Integer, Availability> availabilities,
      Set<Member> runningMembers,
      Map<Integer, List<Integer>> peersOfSoleMembers) {}

  private final int initialShardCount;
  private final int maxLearners;
  private final Map<Integer, List<ShardLoad>> loadsByServer = new HashMap<>();
  private @Nullable Inputs plannedInputs;
  private int roundsSincePlan;

  // Only tasks use these.
  private final RandomGenerator random;
  private final PrimaryBalancer primaries;
  private final Map<Integer, ReplicaPlanner.Replacement> replacements = new HashMap<>();

  /** Creates a planner that starts no copy to a server that has {@code maxLearners} learners. */
  public Planner(int initialShardCount, int maxLearners, RandomGenerator random) {
    this.initialShardCount = initialShardCount;
    this.maxLearners = maxLearners;
    this.random = new SplittableRandom(random.nextLong());
    this.primaries = new PrimaryBalancer();
  }

  /** Replaces the loads that a server last reported. */
  public void recordLoads(int serverId, List<ShardLoad> loads) {
    loadsByServer.put(serverId, loads);
  }

  /**
   * Returns a task that computes the targets of every shard, or null while too few servers are
   * available.
   */
  public @Nullable Supplier<List<Assignment>> prepareInitialPlacement(
      ClusterView view, int minServerCount, Function<ServerInfo, Availability> availability) {
    Layout layout = new Layout(view, initialShardCount, availability);
    long completeCount =
        layout.groupAvailablePartitions().stream()
            .filter(partitions -> partitions.size() >= partitions.getFirst().getPartitionCount())
            .count();
    if (completeCount < Math.max(1, minServerCount)) {
      return null;
    }
    return () -> {
      InitialPlacement.placeShards(layout, initialShardCount);
      return layout.getChanges();
    };
  }

  /**
   * Returns a task that computes one round of changes from a copy of the arguments. A shard without
   * a running primary stays as it is, since nothing could be copied from it.
   *
   * @param isRunning whether a member is a live process
   * @param peersOfSoleMembers by shard that has one member and lacks a copy, the ids that the
   *     member reaches
   */
  public Supplier<List<Assignment>> prepareChanges(
      ClusterView view,
      Function<ServerInfo, Availability> availability,
      Predicate<Member> isRunning,
      Map<Integer, List<Integer>> peersOfSoleMembers) {
    Inputs inputs =
        new Inputs(view.getIndex(), new HashMap<>(), new HashSet<>(), peersOfSoleMembers);
    for (ServerInfo server : view.getServers()) {
      inputs.availabilities().put(server.id(), availability.apply(server));
      if (isRunning.test(server.toMember())) {
        inputs.runningMembers().add(server.toMember());
      }
    }
    ShardMap map = view.getShardMap();
    ClusterView snapshot = startRound(inputs, map.getShardCount()) ? view.copy() : null;
    List<List<ShardLoad>> loads = List.copyOf(loadsByServer.values());
    return () -> {
      primaries.smoothLoads(map, loads);
      return snapshot == null ? List.of() : planChanges(snapshot, inputs);
    };
  }

  /** Returns whether this round is to plan. */
  private boolean startRound(Inputs inputs, int shardCount) {
    int shardsPerRound = inputs.equals(plannedInputs) ? IDLE_SHARDS_PER_ROUND : SHARDS_PER_ROUND;
    if (++roundsSincePlan < shardCount / shardsPerRound) {
      return false;
    }
    roundsSincePlan = 0;
    plannedInputs = inputs;
    return true;
  }

  private List<Assignment> planChanges(ClusterView view, Inputs inputs) {
    int shardCount = view.getShardCount();
    Layout layout =
        new Layout(
            view, shardCount, server -> requireNonNull(inputs.availabilities().get(server.id())));
    List<ShardConfiguration> serving = new ArrayList<>();
    List<ShardConfiguration> settled = new ArrayList<>();
    // A random start keeps shards that cannot improve from using up every round's work limit.
    int start = random.nextInt(shardCount);
    for (int offset = 0; offset < shardCount; offset++) {
      ShardConfiguration shard = view.getShard((start + offset) % shardCount);
      if (inputs.runningMembers().contains(shard.getPrimary()) || isDeclaredLost(shard, view)) {
        serving.add(shard);
        layout.countLearners(shard);
        if (isSettled(shard, layout)) {
          settled.add(shard);
        }
      }
    }
    List<Server> receivers = new ArrayList<>(layout.getAvailableServers());
    Collections.shuffle(receivers, random);

    ReplicaPlanner replicas = new ReplicaPlanner(layout, maxLearners, replacements);
    replicas.repairShards(serving, inputs.peersOfSoleMembers());
    replicas.separateDomains(settled);
    replicas.balanceReplicas(settled, receivers);
    primaries.balancePrimaries(layout, serving);
    return layout.getChanges();
  }

  /** Such a shard needs a new target, or no server would ever report it and salvage it. */
  private static boolean isDeclaredLost(ShardConfiguration shard, ClusterView view) {
    return shard.getHolders().stream()
        .map(view::getServer)
        .noneMatch(server -> server.hasDiskOf(server.toMember()));
  }

  /** Returns whether the members are the targets, and all of them are available. */
  private static boolean isSettled(ShardConfiguration shard, Layout layout) {
    for (Server target : layout.getTargets(shard.shard())) {
      if (!target.isAvailable() || shard.findMember(target.id) == null) {
        return false;
      }
    }
    return shard.members().size() == shard.targets().size();
  }
}
