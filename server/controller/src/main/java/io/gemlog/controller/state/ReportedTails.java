package io.gemlog.controller.state;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ControlMessage.ReplicaTail;
import io.gemlog.protocol.shard.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The tails that restarted servers have shown to a forced recovery at feature level 1. Such a
 * server may have no stored view, so only its replicas can show that a configuration is outdated.
 */
public final class ReportedTails {
  /** No disk counts as holding what a member of this incarnation stored. */
  private static final long UNTRUSTED_INCARNATION = 0;

  private final Set<Integer> serverIds = new HashSet<>();
  private final Map<Integer, Map<Integer, Position>> tailsByShard = new HashMap<>();

  public void addServer(int serverId, List<ReplicaTail> tails) {
    serverIds.add(serverId);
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
  ShardConfiguration distrustOutdatedMembers(ShardConfiguration adopted, ClusterView view) {
    Map<Integer, Position> tails = tailsByShard.getOrDefault(adopted.shard(), Map.of());
    Position highest = tails.values().stream().max(Comparator.naturalOrder()).orElse(Position.ZERO);
    List<Integer> highestIds =
        tails.keySet().stream().filter(id -> highest.equals(tails.get(id))).toList();
    if (highest.equals(Position.ZERO)) {
      return adopted;
    }
    List<Member> members = new ArrayList<>();
    for (Member member : adopted.members()) {
      boolean outdated =
          serverIds.contains(member.serverId()) && !highestIds.contains(member.serverId());
      members.add(outdated ? new Member(member.serverId(), UNTRUSTED_INCARNATION) : member);
    }
    if (highestIds.stream().noneMatch(adopted::hasCopyOn)) {
      highestIds.stream()
          .filter(id -> view.findServer(id) != null)
          .forEach(id -> members.add(new Member(id, UNTRUSTED_INCARNATION)));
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
