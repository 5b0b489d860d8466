package io.gemlog.controller.state;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ServerLocation;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ControlMessage.ReplicaTail;
import io.gemlog.protocol.shard.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The tails that restarted servers have shown to a forced recovery at feature level 1. Such a
 * server may have no stored view, so only its replicas can show that a configuration is outdated.
 */
public final class ReportedTails {
  /** No disk counts as holding what a member of this incarnation stored. */
  private static final long UNTRUSTED_INCARNATION = 0;

  private final Map<Integer, Address> addressesByServerId = new HashMap<>();
  private final Map<Integer, Map<Integer, Position>> tailsByShard = new HashMap<>();

  public void addServer(int serverId, Address address, List<ReplicaTail> tails) {
    addressesByServerId.put(serverId, address);
    for (ReplicaTail tail : tails) {
      tailsByShard
          .computeIfAbsent(tail.shard(), _ -> new TreeMap<>())
          .put(serverId, tail.position());
    }
  }

  /**
   * Keeps each member that is behind another server from recovering the shard. If all are, it names
   * the servers with the highest tail too, which then keep their replicas for a salvage.
   */
  ShardConfiguration distrustOutdatedMembers(ShardConfiguration adopted, ClusterState state) {
    Map<Integer, Position> tails = tailsByShard.getOrDefault(adopted.shard(), Map.of());
    Position highest = tails.values().stream().max(Comparator.naturalOrder()).orElse(Position.ZERO);
    List<Integer> highestIds =
        tails.keySet().stream().filter(id -> highest.equals(tails.get(id))).toList();
    if (highest.equals(Position.ZERO)) {
      return adopted;
    }
    // A member drops its replica only at full strength, so that many must respond.
    long accountedCount =
        tails.values().stream().filter(tail -> !tail.equals(Position.ZERO)).count();
    boolean destinationMissing =
        accountedCount < adopted.targets().size()
            && highestIds.stream().allMatch(adopted::hasCopyOn)
            && adopted.members().stream()
                .filter(state::hasDiskOf)
                .map(Member::serverId)
                .filter(addressesByServerId::containsKey)
                .anyMatch(id -> tails.getOrDefault(id, Position.ZERO).equals(Position.ZERO));
    List<Member> members = new ArrayList<>();
    for (Member member : adopted.members()) {
      boolean outdated =
          addressesByServerId.containsKey(member.serverId())
              && !highestIds.contains(member.serverId());
      members.add(
          outdated || destinationMissing
              ? new Member(member.serverId(), UNTRUSTED_INCARNATION)
              : member);
    }
    if (highestIds.stream().noneMatch(adopted::hasCopyOn)) {
      for (int serverId : highestIds) {
        members.add(new Member(serverId, UNTRUSTED_INCARNATION));
        if (state.getView().findServer(serverId) == null) {
          // It joined after the log ends, and would be refused as a disk of another bootstrap.
          Address address = requireNonNull(addressesByServerId.get(serverId));
          state.publishServer(
              new ServerInfo(
                  serverId, new ServerLocation(address, "", address.host()), 1, 0, false, 1));
        }
      }
    }
    return new ShardConfiguration(
        adopted.shard(),
        adopted.version(),
        adopted.epoch(),
        members,
        adopted.targets(),
        adopted.recoveries());
  }
}
