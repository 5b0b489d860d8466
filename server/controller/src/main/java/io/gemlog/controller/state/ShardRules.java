package io.gemlog.controller.state;

import static java.util.Objects.requireNonNullElse;

import io.gemlog.protocol.cluster.ClusterStatus.DrainState;
import io.gemlog.protocol.cluster.EpochBoundary;
import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.Witness;
import io.gemlog.protocol.message.ControlMessage.Floor;
import io.gemlog.protocol.message.ControlMessage.FloorsRaised;
import io.gemlog.protocol.message.ControlMessage.RaiseFloors;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rules for compare-and-set on a shard's configuration, and for floors and boundaries. */
final class ShardRules {
  private static final Logger LOG = LoggerFactory.getLogger(ShardRules.class);

  private static final int MAX_BOUNDARY_COUNT = 16;

  private ShardRules() {}

  static void applyProposal(ClusterState state, Member proposer, Proposal proposal) {
    ShardConfiguration current = state.findShard(proposal.shard());
    if (current == null
        || current.version() != proposal.expectedVersion()
        || !state.isCurrent(proposer)
        || RebootRules.isFrozen(state, current)
        || !mayPropose(state, current, proposer, proposal.kind())) {
      return;
    }
    ShardDetails details = state.getShardDetails(current.shard());
    switch (proposal.kind()) {
      case FENCE ->
          publishFence(state, current, Fence.State.RECOVERING, "fenced: " + proposal.reason());
      case INCOMPLETE, UNCONFIRMED -> {
        LOG.warn(
            "The recovery of shard={} needs an operator: {}", current.shard(), proposal.reason());
        details.incompleteReason = proposal.reason();
        publishFence(state, current, proposal.kind().getReportedState(), proposal.reason());
      }
      default -> decideMembers(state, current, proposer, proposal);
    }
  }

  /** Fences the shard, or moves its fence to {@code fenceState}. */
  static void publishFence(
      ClusterState state, ShardConfiguration current, Fence.State fenceState, String reason) {
    ShardDetails details = state.getShardDetails(current.shard());
    state.publishChange(
        current.withFence(details.createFence(fenceState, current.mayBeSuperseded())), reason);
  }

  /**
   * A server for which commits do not wait may merely be cut off. It may fence only a shard that
   * has no running member, or that depends on the controllers anyway.
   */
  private static boolean mayPropose(
      ClusterState state, ShardConfiguration current, Member proposer, Proposal.Kind kind) {
    return switch (kind) {
      case MEMBERS -> !current.isFenced() && current.members().contains(proposer);

      case FENCE ->
          !current.isFenced()
              && (current.hasCopyOn(proposer.serverId())
                  || current.getCopyCount() == 1
                  || current.members().stream().noneMatch(state::isCurrent));
      case INCOMPLETE, UNCONFIRMED ->
          current.fence() != null
              && current.fence().state().permitsReportOf(kind.getReportedState());
      case REOPEN -> current.isFenced();
    };
  }

  private static void decideMembers(
      ClusterState state, ShardConfiguration current, Member proposer, Proposal proposal) {
    String violation = findViolation(state, current, proposer, proposal);
    if (violation != null) {
      LOG.debug("Rejected a proposal for shard={}: {}", current.shard(), violation);
      state.publishChange(
          current.withTargets(current.targets()),
          proposal.isDryRun()
              ? "unchanged: " + proposal.reason()
              : "rejected, since " + violation + ": " + proposal.reason());
      return;
    }
    ShardDetails details = state.getShardDetails(current.shard());
    details.floorExact |= current.getCopySets().stream().allMatch(copySet -> copySet.size() > 1);
    // A sole member that stays one may have raised its floor since it proposed.
    if (proposal.getCopySet().size() == 1 && (current.isFenced() || current.getCopyCount() > 1)) {
      details.floor = proposal.durablePosition();
      details.floorOutdated = false;
    }
    details.forgetLostViews();
    ShardConfiguration next = createNextConfiguration(state, current, proposal);
    if (next.formerCopySets().isEmpty()) {
      details.boundaries = List.of();
    }
    state.publishChange(next, proposal.reason());
  }

  private static ShardConfiguration createNextConfiguration(
      ClusterState state, ShardConfiguration current, Proposal proposal) {
    long version = current.version() + 1;
    boolean keepsEpoch =
        !current.isFenced() && proposal.members().getFirst().equals(current.getPrimary());

    long epoch = current.epoch() + (keepsEpoch ? 0 : 1);
    List<List<Member>> formerCopySets = selectFormerCopySets(current, proposal);
    RecoveryHistory recoveries =
        current.isFenced() ? recordRecovery(state, current, proposal) : current.recoveries();
    return new ShardConfiguration(
        current.shard(),
        version,
        epoch,
        proposal.members(),
        current.targets(),
        recoveries,
        proposal.witnesses().stream()
            .map(
                member ->
                    requireNonNullElse(
                        findRetainedWitness(current, member), new Witness(member, version)))
            .toList(),
        formerCopySets,
        null);
  }

  private static RecoveryHistory recordRecovery(
      ClusterState state, ShardConfiguration current, Proposal proposal) {
    long processId =
        state.getView().getServer(proposal.members().getFirst().serverId()).processId();
    int maxLength = RecoveryHistory.getMaxLength(state.getView().getShardCount());
    RecoveryHistory next =
        current
            .recoveries()
            .withBranch(current.epoch() + 1, processId, proposal.durablePosition(), maxLength);
    if (proposal.recovery() != null && proposal.recovery().seal() != null) {
      // A lost fork may have had the entry numbers of any other shard.
      next = next.withUsedGaps(RecoveryHistory.countUsedGaps(state.getView()));
    }
    return proposal.recovery() == null ? next : next.withPoint(proposal.recovery(), maxLength);
  }

  private static @Nullable Witness findRetainedWitness(ShardConfiguration current, Member member) {
    Witness witness = current.findWitness(member.serverId());
    return !current.isFenced() && witness != null && witness.member().equals(member)
        ? witness
        : null;
  }

  /** A member holds every record, so it replaces its server's earlier incarnations in each set. */
  private static List<List<Member>> selectFormerCopySets(
      ShardConfiguration current, Proposal proposal) {
    Map<Integer, Member> members =
        proposal.members().stream().collect(Collectors.toMap(Member::serverId, member -> member));
    boolean wasAtFullStrength = current.getLearners().isEmpty();
    boolean atFullStrength = members.keySet().containsAll(current.targets());
    if (wasAtFullStrength && atFullStrength) {
      return List.of();
    }
    List<List<Member>> copySets = current.getCopySets();
    if (wasAtFullStrength || atFullStrength) {
      // Members may have lost their disks before a join was decided, so the holders stay, as one
      // set.
      List<Member> holders =
          Stream.concat(copySets.stream().flatMap(List::stream), proposal.members().stream())
              .toList();
      copySets = atFullStrength ? List.of(holders) : List.of(holders, current.getCopySet());
    }
    return copySets.stream()
        .map(
            copySet ->
                copySet.stream()
                    .map(member -> members.getOrDefault(member.serverId(), member))
                    .distinct()
                    .sorted(Comparator.comparingInt(Member::serverId))
                    .toList())
        .distinct()
        .toList();
  }

  /** Returns why {@code proposer} may not propose these members and witnesses, or null. */
  private static @Nullable String findViolation(
      ClusterState state, ShardConfiguration current, Member proposer, Proposal proposal) {
    if (!proposal.members().contains(proposer)) {
      return "proposer=" + proposer + " does not stay a member";
    }
    List<Member> copySet = proposal.getCopySet();
    if (Partitions.countServers(copySet) < copySet.size()) {
      return "a server is named twice";
    }
    for (Member witness : proposal.witnesses()) {
      if (findRetainedWitness(current, witness) == null && !state.isReady(witness)) {
        return "witness=" + witness + " is not ready";
      }
      if (!current.involvesServer(witness.serverId())
          && state.getServerDetails(witness.serverId()).drainState == DrainState.DECOMMISSIONED) {
        return "witness=" + witness + " is decommissioned";
      }
    }
    if (current.isFenced()) {
      return proposal.members().size() == 1 ? null : "a recovery names more than one member";
    }
    return findMemberViolation(state, current, proposer, proposal.members());
  }

  private static @Nullable String findMemberViolation(
      ClusterState state, ShardConfiguration current, Member proposer, List<Member> members) {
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

  static FloorsRaised raiseFloors(ClusterState state, RaiseFloors request) {
    List<Integer> raised = new ArrayList<>();
    for (Floor floor : state.isCurrent(request.sender()) ? request.floors() : List.<Floor>of()) {
      ShardConfiguration current = state.findShard(floor.shard());
      if (current != null
          && current.epoch() == floor.epoch()
          && current.getPrimary().equals(request.sender())
          && !RebootRules.isFrozen(state, current)) {
        ShardDetails details = state.getShardDetails(floor.shard());
        details.raiseFloor(floor.position());
        details.floorExact |= floor.position().epoch() == floor.epoch();
        details.floorOutdated &= floor.position().epoch() != floor.epoch();
        raised.add(floor.shard());
      }
    }
    if (state.isCurrent(request.sender())) {
      request.boundaries().forEach(boundary -> recordBoundary(state, boundary));
    }
    return new FloorsRaised(request.requestId(), raised);
  }

  private static void recordBoundary(ClusterState state, EpochBoundary boundary) {
    ShardConfiguration current = state.findShard(boundary.shard());
    if (current != null && !current.formerCopySets().isEmpty()) {
      // A salvage of all shards publishes them in one view.
      int maxCount =
          Math.min(
              MAX_BOUNDARY_COUNT, RecoveryHistory.getMaxLength(state.getView().getShardCount()));
      state.getShardDetails(boundary.shard()).addBoundary(boundary, maxCount);
    }
  }
}
