package io.gemlog.controller.state;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ControlMessage.Floor;
import io.gemlog.protocol.message.ControlMessage.FloorsRaised;
import io.gemlog.protocol.message.ControlMessage.RaiseFloors;
import io.gemlog.protocol.shard.Position;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rules for compare-and-set on a shard's configuration, and for floors. */
final class ShardRules {
  private static final Logger LOG = LoggerFactory.getLogger(ShardRules.class);

  private ShardRules() {}

  static void applyProposal(ClusterState state, Member proposer, Proposal proposal) {
    ShardConfiguration current = state.findShard(proposal.shard());
    if (current == null
        || current.version() != proposal.expectedVersion()
        || !state.isCurrent(proposer)) {
      return;
    }
    if (proposal.coldRecovery()) {
      String refusal = findColdRecoveryRefusal(state, current, proposer, proposal);
      if (refusal == null) {
        Position tail = proposal.durablePosition();
        RecoveryPoint recovery =
            current.isSealed()
                ? current.recovery()
                : new RecoveryPoint(current.epoch() + 1, tail, false);
        state.publishRecovery(current, proposer, tail, recovery, proposal.reason());
      } else {
        LOG.debug("Refused the cold recovery of shard={}: {}", current.shard(), refusal);
        state.getShardDetails(current.shard()).refusal = refusal;
      }
    } else if (current.members().contains(proposer)) {
      String violation = findViolation(state, current, proposer, proposal.members());
      if (violation == null) {
        acceptProposal(state, current, proposal);
      } else {
        LOG.debug("Rejected a proposal for shard={}: {}", current.shard(), violation);
        state.publishMembers(
            current,
            current.members(),
            Position.ZERO,
            "rejected, since " + violation + ": " + proposal.reason());
      }
    }
  }

  private static void acceptProposal(
      ClusterState state, ShardConfiguration current, Proposal proposal) {
    Position floor = proposal.members().size() == 1 ? proposal.durablePosition() : Position.ZERO;
    state.publishMembers(current, proposal.members(), floor, proposal.reason());
  }

  /** Returns why a running member may not propose {@code members}, or null. */
  private static @Nullable String findViolation(
      ClusterState state, ShardConfiguration current, Member proposer, List<Member> members) {
    if (!members.contains(proposer)) {
      return "proposer=" + proposer + " does not stay a member";
    }
    if (members.stream().map(Member::serverId).distinct().count() < members.size()) {
      return "a server is named twice";
    }
    Member primary = members.getFirst();
    if (!current.members().contains(primary) || !state.isCurrent(primary)) {
      return "primary=" + primary + " is not a running member";
    }
    boolean fromPrimary = proposer.equals(current.getPrimary());
    if (!fromPrimary && !primary.equals(proposer)) {
      return "backup=" + proposer + " does not name itself primary";
    }
    for (Member member : members) {
      if (current.members().contains(member)) {
        continue;
      }
      if (!fromPrimary) {
        return "backup=" + proposer + " adds member=" + member;
      }
      if (!state.isReady(member) || !current.targets().contains(member.serverId())) {
        return "member=" + member + " is not a ready target";
      }
    }
    return null;
  }

  /** Returns why {@code proposer} may not recover the shard as its sole member, or null. */
  private static @Nullable String findColdRecoveryRefusal(
      ClusterState state, ShardConfiguration current, Member proposer, Proposal proposal) {
    if (!proposal.members().equals(List.of(proposer))) {
      return "members=" + proposal.members() + " is not proposer=" + proposer + " alone";
    }
    if (!isRestartedMember(state, current, proposer)) {
      return proposer + " is not a restarted member with a trusted disk";
    }
    ShardDetails details = state.getShardDetails(current.shard());
    if (current.members().size() == 1) {
      LOG.debug(
          "Testing the tail of the sole member of shard={} against floor={}",
          current.shard(),
          details.floor);
      return proposal.durablePosition().compareTo(details.floor) >= 0
          ? null
          : "the tail of %s, %s, is below the floor, %s"
              .formatted(proposer, proposal.durablePosition(), details.floor);
    }
    Member witness = proposal.witness();
    if (witness != null
        && witness.serverId() != proposer.serverId()
        && isRestartedMember(state, current, witness)) {
      LOG.debug("Recovering shard={} from the higher of two tails", current.shard());
      return null;
    }
    return findSoleRecoveryRefusal(
        state, current, requireNonNull(current.findMember(proposer.serverId())));
  }

  /** Returns why the disk of one of several members does not suffice for a recovery, or null. */
  static @Nullable String findSoleRecoveryRefusal(
      ClusterState state, ShardConfiguration current, Member member) {
    if (state.getServerDetails(member.serverId()).cleanIncarnation == member.incarnation()) {
      return null;
    }
    if (current.members().stream()
        .anyMatch(other -> !other.equals(member) && state.hasDiskOf(other))) {
      return member + " did not shut down cleanly, and needs a second member to compare tails";
    }
    if (current.members().size() == 2
        && !state.getShardDetails(current.shard()).settledServerIds.contains(member.serverId())) {
      return member + " has the only disk left, and reported no position with the current members";
    }
    return null;
  }

  /**
   * Returns whether {@code running} is a later incarnation of a member, with that member's disk.
   */
  private static boolean isRestartedMember(
      ClusterState state, ShardConfiguration current, Member running) {
    Member named = current.findMember(running.serverId());
    return named != null
        && named.incarnation() < running.incarnation()
        && state.isReady(running)
        && state.hasDiskOf(named);
  }

  static FloorsRaised raiseFloors(ClusterState state, RaiseFloors request) {
    List<Integer> raised = new ArrayList<>();
    for (Floor floor : state.isCurrent(request.sender()) ? request.floors() : List.<Floor>of()) {
      ShardConfiguration current = state.findShard(floor.shard());
      if (current != null
          && current.epoch() == floor.epoch()
          && current.getPrimary().equals(request.sender())) {
        state.getShardDetails(floor.shard()).raiseFloor(floor.position());
        raised.add(floor.shard());
      }
    }
    return new FloorsRaised(request.requestId(), raised);
  }
}
