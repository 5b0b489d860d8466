package io.gemlog.controller.level1;

import io.gemlog.controller.level1.FrozenRequests.Floor;
import io.gemlog.controller.level1.FrozenRequests.Proposal;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.shard.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Proposals, floors and targets. */
record FrozenShardRules(FrozenState state) {
  void applyProposal(Member proposer, Proposal proposal) {
    ShardConfiguration current = state.findShard(proposal.shard());
    if (!state.isCurrent(proposer)
        || current == null
        || current.version() != proposal.expectedVersion()) {
      return;
    }
    List<Member> members = proposal.members();
    Position floor = members.size() == 1 ? proposal.durablePosition() : Position.ZERO;
    if (proposal.coldRecovery()) {
      String refusal = findRecoveryRefusal(current, proposer, proposal);
      if (refusal != null) {
        state.getMembersRecord(current.shard()).refusal = refusal;
        return;
      }
      RecoveryPoint recovery =
          current.isSealed() ? null : RecoveryPoint.ofVersion1(current.epoch() + 1, floor, false);
      state.publishMembers(current, members, floor, recovery, proposal.reason());
    } else if (current.members().contains(proposer)) {
      String violation = findViolation(current, proposer, members);
      if (violation == null) {
        state.publishMembers(current, members, floor, null, proposal.reason());
      } else {
        String reason = "rejected, since %s: %s".formatted(violation, proposal.reason());
        state.publishMembers(current, current.members(), Position.ZERO, null, reason);
      }
    }
  }

  private @Nullable String findViolation(
      ShardConfiguration current, Member proposer, List<Member> members) {
    boolean fromBackup = !proposer.equals(current.getPrimary());
    List<Member> added =
        members.stream().filter(member -> !current.members().contains(member)).toList();
    if (!members.contains(proposer)) {
      return "proposer=%s does not stay a member".formatted(proposer);
    } else if (members.stream().map(Member::serverId).distinct().count() < members.size()) {
      return "a server is named twice";
    } else if (added.contains(members.getFirst()) || !state.isCurrent(members.getFirst())) {
      return "primary=%s is not a running member".formatted(members.getFirst());
    } else if (fromBackup && !members.getFirst().equals(proposer)) {
      return "backup=%s does not name itself primary".formatted(proposer);
    } else if (fromBackup && !added.isEmpty()) {
      return "backup=%s adds member=%s".formatted(proposer, added.getFirst());
    }
    return added.stream()
        .filter(member -> !state.isReady(member) || !current.targets().contains(member.serverId()))
        .map("member=%s is not a ready target"::formatted)
        .findFirst()
        .orElse(null);
  }

  private @Nullable String findRecoveryRefusal(
      ShardConfiguration current, Member proposer, Proposal proposal) {
    Member predecessor = findPredecessor(current, proposer);
    Member other = proposal.comparedMember();
    if (!proposal.members().equals(List.of(proposer))) {
      return "members=%s is not proposer=%s alone".formatted(proposal.members(), proposer);
    } else if (predecessor == null) {
      return proposer + " is not a restarted member with a trusted disk";
    } else if (current.members().size() == 1) {
      Position tail = proposal.durablePosition();
      Position floor = state.getMembersRecord(current.shard()).floor;
      return tail.compareTo(floor) >= 0
          ? null
          : "the tail of %s, %s, is below the floor, %s".formatted(proposer, tail, floor);
    }
    boolean comparedTails =
        other != null
            && other.serverId() != proposer.serverId()
            && findPredecessor(current, other) != null;
    return comparedTails ? null : findSingleDiskRefusal(current, predecessor);
  }

  /** Returns the member whose trusted disk the later incarnation {@code running} has, or null. */
  private @Nullable Member findPredecessor(ShardConfiguration current, Member running) {
    Member named = current.findMember(running.serverId());
    boolean restarted =
        named != null && state.isTrusted(named) && named.incarnation() < running.incarnation();
    return restarted && state.isReady(running) ? named : null;
  }

  @Nullable String findSingleDiskRefusal(ShardConfiguration current, Member member) {
    List<Member> others =
        current.members().stream().filter(other -> !other.equals(member)).toList();
    if (state.getServerRecord(member.serverId()).cleanIncarnation == member.incarnation()) {
      return null;
    } else if (others.stream().anyMatch(state::isTrusted)) {
      return member + " did not shut down cleanly, and needs a second member to compare tails";
    }
    return others.size() != 1
            || state.getMembersRecord(current.shard()).settledIds.contains(member.serverId())
        ? null
        : member + " has the only disk left, and reported no position with the current members";
  }

  void raiseFloor(Member sender, Floor floor) {
    ShardConfiguration current = state.findShard(floor.shard());
    if (state.isCurrent(sender)
        && current != null
        && current.epoch() == floor.epoch()
        && current.getPrimary().equals(sender)) {
      state.getMembersRecord(floor.shard()).raiseFloor(floor.position());
    }
  }

  /** Takes pairs of a shard and its targets. The first call creates the shards. */
  void setTargets(List<Map.Entry<Integer, List<Integer>>> assignments) {
    List<ShardConfiguration> created = new ArrayList<>();
    for (Map.Entry<Integer, List<Integer>> assignment : assignments) {
      int shard = assignment.getKey();
      List<Integer> targets = assignment.getValue();
      ShardConfiguration old = state.findShard(shard);
      if (old == null) {
        List<Member> members =
            targets.stream().map(state.view::getServer).map(ServerInfo::toMember).toList();
        created.add(new ShardConfiguration(shard, 1, 1, members, targets, RecoveryHistory.EMPTY));
      } else {
        ShardConfiguration next =
            new ShardConfiguration(
                shard, old.version() + 1, old.epoch(), old.members(), targets, old.recoveries());
        state.publishDelta(state.view.getControllers(), List.of(), List.of(next));
      }
    }
    if (state.view.getShardCount() == 0
        && created.stream().flatMap(shard -> shard.members().stream()).allMatch(state::isReady)) {
      state.publishInitialShards(created);
    }
  }
}
