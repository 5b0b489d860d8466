package io.gemlog.controller.placement;

import static java.util.Objects.requireNonNull;

import io.gemlog.controller.state.Command.Assignment;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A working copy of every shard's targets, which one round of planning edits. */
final class Layout {

  private final Map<Integer, Server> servers = new HashMap<>();
  private final List<Server> available = new ArrayList<>();
  private final List<List<Server>> targets;
  private final SortedSet<Integer> changedShards = new TreeSet<>();
  private final long zoneCount;
  private final long hostCount;

  /** Copies the targets of {@code view}, or starts with none if its shards are not placed. */
  Layout(ClusterView view, int shardCount, Function<ServerInfo, Availability> availability) {
    for (ServerInfo info : view.getServers()) {
      Server server = new Server(info, availability.apply(info));
      servers.put(server.id, server);
      if (server.isAvailable()) {
        available.add(server);
      }
    }
    zoneCount = available.stream().map(server -> server.zone).distinct().count();
    hostCount = available.stream().map(server -> server.host).distinct().count();
    targets = new ArrayList<>(Collections.nCopies(shardCount, List.of()));
    for (int shard = 0; shard < view.getShardCount(); shard++) {
      ShardConfiguration configuration = view.getShard(shard);
      List<Server> shardTargets = new ArrayList<>(ShardConfiguration.REPLICATION_FACTOR);
      for (int serverId : configuration.targets()) {
        shardTargets.add(getServer(serverId));
      }
      replaceTargets(shard, shardTargets);
    }
  }

  /**
   * Counts the learners of {@code shard}, which must be able to supply them, against their limit.
   */
  void countLearners(ShardConfiguration shard) {
    shard.getLearners().forEach(serverId -> getServer(serverId).learnerCount++);
  }

  Server getServer(int serverId) {
    return requireNonNull(servers.get(serverId));
  }

  /** Returns the servers that may receive replicas, in id order. */
  List<Server> getAvailableServers() {
    return available;
  }

  /** Returns the available partitions of each server that has any. */
  List<List<Server>> groupAvailablePartitions() {
    return List.copyOf(
        available.stream()
            .collect(Collectors.groupingBy(Server::getServerId, TreeMap::new, Collectors.toList()))
            .values());
  }

  boolean hasZonePerReplica() {
    return zoneCount == ShardConfiguration.REPLICATION_FACTOR;
  }

  List<Server> getTargets(int shard) {
    return targets.get(shard);
  }

  /** Returns the targets of {@code shard} except the one at {@code index}, if there is one. */
  List<Server> getOtherTargets(int shard, int index) {
    List<Server> others = new ArrayList<>(targets.get(shard));
    if (index < others.size()) {
      others.remove(index);
    }
    return others;
  }

  /**
   * Returns whether {@code server} would be new at {@code index}, and no other target's sibling.
   */
  boolean acceptsTarget(int shard, int index, Server server) {
    List<Server> current = targets.get(shard);
    for (int other = 0; other < current.size(); other++) {
      int otherId = current.get(other).id;
      if (other == index ? otherId == server.id : Partitions.isSameServer(otherId, server.id)) {
        return false;
      }
    }
    return true;
  }

  boolean isChanged(int shard) {
    return changedShards.contains(shard);
  }

  /** Makes {@code server} the target at {@code index}, which may be one past the last. */
  void setTarget(int shard, int index, Server server) {
    List<Server> next = getOtherTargets(shard, index);
    next.add(index, server);
    server.learnerCount++;
    replaceTargets(shard, next);
    changedShards.add(shard);
  }

  /** Makes the target at {@code index} the preferred primary. */
  void promoteTarget(int shard, int index) {
    Collections.swap(targets.get(shard), 0, index);
    changedShards.add(shard);
  }

  /** Returns whether {@code group} shares a failure domain while it leaves another unused. */
  boolean hasAvoidableConflict(List<Server> group) {
    int zones = 0;
    int hosts = 0;
    for (int index = 0; index < group.size(); index++) {
      boolean newZone = true;
      boolean newHost = true;
      for (Server earlier : group.subList(0, index)) {
        newZone &= !earlier.zone.equals(group.get(index).zone);
        newHost &= !earlier.host.equals(group.get(index).host);
      }
      zones += newZone ? 1 : 0;
      hosts += newHost ? 1 : 0;
    }
    return zones < Math.min(group.size(), zoneCount) || hosts < Math.min(group.size(), hostCount);
  }

  List<Assignment> getChanges() {
    return changedShards.stream()
        .map(
            shard ->
                new Assignment(
                    shard, targets.get(shard).stream().map(server -> server.id).toList()))
        .toList();
  }

  private void replaceTargets(int shard, List<Server> next) {
    List<Server> previous = targets.set(shard, next);
    previous.forEach(server -> server.countShard(previous, -1));
    next.forEach(server -> server.countShard(next, 1));
  }
}
