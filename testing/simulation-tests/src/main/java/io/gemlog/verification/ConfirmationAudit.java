package io.gemlog.verification;

import static io.gemlog.verification.history.Invariant.SELF_RECOVERY;
import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.AdminMessage.ForceRecovery;
import io.gemlog.simulation.Simulation;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.cluster.SimulatedCluster;
import io.gemlog.verification.fault.LossBudget;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that a shard asks for {@code admin reopen} only if one of its disks has survived a reboot,
 * and another one or its floor is lost; or if a forced recovery has declared one of its servers
 * lost; or if the controllers have rebooted, and one of its disks is lost. It runs whenever the
 * view has advanced.
 */
final class ConfirmationAudit {
  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final LossBudget budget;
  private final CommittedShards committedShards;
  private final Map<Member, Long> registrationNanos = new HashMap<>();
  private final Set<Member> rebootedMembers = new HashSet<>();

  private final Set<Integer> namedLostServerIds = new HashSet<>();
  private final Map<Integer, Long> unconfirmedEpochsByShard = new HashMap<>();

  ConfirmationAudit(Simulation simulation, SimulatedCluster cluster, LossBudget budget) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.budget = budget;
    this.committedShards = new CommittedShards(simulation.getNetwork(), cluster.getMonitor());
    cluster.getMonitor().addListener(this::checkShards);
    simulation
        .getNetwork()
        .addObserver(
            (_, _, message) -> {
              if (message instanceof ForceRecovery request) {
                namedLostServerIds.addAll(request.lostServerIds());
              }
            });
  }

  private void checkShards() {
    cluster
        .getMonitor()
        .getView()
        .getServers()
        .forEach(
            server -> registrationNanos.putIfAbsent(server.toMember(), simulation.getNowNanos()));
    for (ShardConfiguration shard : cluster.getMonitor().getShards()) {
      List<Member> copies = shard.getCopySets().stream().flatMap(List::stream).toList();
      copies.stream()
          .filter(this::hasRestartedOnItsDisk)
          .filter(this::hasRebooted)
          .forEach(rebootedMembers::add);
      if (shard.hasFenceState(Fence.State.UNCONFIRMED)) {
        unconfirmedEpochsByShard.put(shard.shard(), shard.epoch());
        SELF_RECOVERY.check(
            shard.mayBeSuperseded()
                ? mayLackConfiguration(shard)
                : hasLostFloor(shard)
                    || (copies.stream().anyMatch(rebootedMembers::contains)
                        && (copies.stream().anyMatch(budget::isLost)
                            || !requireNonNull(shard.fence()).floorExact())),
            "%s needs no confirmation",
            shard);
      }
    }
  }

  private boolean mayLackConfiguration(ShardConfiguration shard) {
    return shard.getServerIds().stream()
            .map(Partitions::getServerId)
            .anyMatch(namedLostServerIds::contains)
        || mayHaveLostViews(shard);
  }

  /**
   * Returns whether {@code shard} would rightly ask for a confirmation, but has never committed a
   * record. Its servers cannot tell that from a move that the controllers lack, and need a salvage.
   */
  boolean isEmptyAndUnconfirmed(ShardConfiguration shard) {
    return shard.mayBeSuperseded()
        && mayLackConfiguration(shard)
        && !committedShards.containsShard(shard.shard());
  }

  private boolean hasLostFloor(ShardConfiguration shard) {
    return shard.getCopyCount() == 1
        && requireNonNull(shard.fence()).floorOutdated()
        && haveControllersRebooted()
        && budget.isLost(shard.getPrimary());
  }

  private boolean mayHaveLostViews(ShardConfiguration shard) {
    return haveControllersRebooted()
        && shard.getServerIds().stream().anyMatch(id -> budget.isLost(new Member(id, 1)));
  }

  private boolean haveControllersRebooted() {
    List<ClusterNode> controllers = cluster.getControllers();
    long rebootedCount =
        controllers.stream().filter(node -> node.getMachine().getLastPowerLossNanos() >= 0).count()
            + (budget.hasControllerLostData() ? 1 : 0);
    return rebootedCount >= Math.min(2, controllers.size());
  }

  /** Returns whether this fence has asked for a confirmation, which a salvage may replace. */
  boolean hasAskedForConfirmation(ShardConfiguration shard) {
    return unconfirmedEpochsByShard.getOrDefault(shard.shard(), 0L) == shard.epoch();
  }

  /** The reboot that accompanies the loss of a disk justifies no confirmation of another one. */
  private boolean hasRestartedOnItsDisk(Member member) {
    ServerInfo server = cluster.getMonitor().getView().getServer(member.serverId());
    return server.hasDiskOf(member) && !server.toMember().equals(member);
  }

  private boolean hasRebooted(Member member) {
    return cluster.getServer(member.serverId()).getMachine().getLastPowerLossNanos()
        >= registrationNanos.getOrDefault(member, 0L);
  }
}
