package io.gemlog.replication;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.Witness;
import io.gemlog.protocol.message.PeerMessage.OfferHandoff;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.peer.PeerStatus;
import io.gemlog.replication.transfer.Throttle;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses a primary's proposals: it removes failed members and witnesses first, then moves towards
 * the targets.
 */
final class MembershipPolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipPolicy.class);

  private final ReplicationContext context;
  private final Replica replica;
  private final ReplicaSet replicaSet;
  private final long epochStartSequence;
  private final Runnable barrierCallback = this::onBarrierDecided;

  /** True only during {@link #onBarrierDecided}. */
  private boolean barrierDecided;

  /** Null except during {@link #onHandoffAccepted}. */
  private @Nullable Member acceptingBackup;

  /** Since when the previous primary has been healthy, or {@link Long#MAX_VALUE}. */
  private long previousPrimaryHealthyNanos = Long.MAX_VALUE;

  /** The learner whose request for a stream waits for the throttle, or null. */
  private @Nullable Peer waitingLearner;

  /** Since when only a backup has reached some learner, or {@link Long#MAX_VALUE}. */
  private long cutPathSinceNanos = Long.MAX_VALUE;

  MembershipPolicy(
      ReplicationContext context, Replica replica, ReplicaSet replicaSet, long epochStartSequence) {
    this.context = context;
    this.replica = replica;
    this.replicaSet = replicaSet;
    this.epochStartSequence = epochStartSequence;
  }

  /**
   * A learner waits for its backoff and the throttle, unless the shard has only one member or lacks
   * a witness.
   */
  void onStreamRequested(Peer learner) {
    if (Partitions.areSiblings(learner.getMember().serverId(), context.self().serverId())) {
      return; // It joins in place of this partition, after a handoff.
    }
    ShardConfiguration configuration = replica.getConfiguration();
    long nowNanos = context.loop().getNanoTime();
    if ((configuration.members().size() == 1 && replicaSet.mayJoin(learner))
        || (lacksWitness(configuration) && learner.mayRestoreCopy(nowNanos))) {
      replicaSet.addLearner(learner);
    } else if (learner.isAdmitted(nowNanos)) {
      waitingLearner = learner;
      startWaitingStream();
    }
  }

  /** Saves wait for a learner from here on, so a server that cannot keep up gets no more shards. */
  private void startWaitingStream() {
    Peer learner = waitingLearner;
    Throttle throttle = context.throttle();
    if (learner != null
        && (replica.getConfiguration().lacksCopies()
            ? throttle.tryRepairStep()
            : throttle.tryPlannedStep())) {
      waitingLearner = null;
      if (learner.isAdmitted(context.loop().getNanoTime())) {
        replicaSet.addLearner(learner);
      }
    }
  }

  void evaluateMembership() {
    updatePreviousPrimaryHealth();
    Proposal undecided = replica.getUndecidedProposal();
    replicaSet.dropLearners(
        learner ->
            isLagging(learner)
                && (undecided == null || !undecided.members().contains(learner.getMember())));
    replicaSet.updateAwaitedLearners(undecided);
    if (undecided != null
        || removeFailedCopies()
        || addWitnesses()
        || removeFullWitness()
        || (!hasEpochCommit() && replica.hasMinReplicas())) {
      return;
    }
    startWaitingStream();
    if (replicaSet.hasJoiningLearners()) {
      addLearners();
    } else if (hasEpochCommit() && !avoidFailingDisk() && !avoidSlowPath() && !avoidCutPath()) {
      moveToTargets();
    }
  }

  /** Below {@code min-replicas}, that commit waits for a learner, which therefore joins first. */
  private boolean hasEpochCommit() {
    return replica.getStorage().getCommitSequence() >= epochStartSequence;
  }

  private boolean isLagging(OutboundStream learner) {
    return learner.getStatus().isAtLeast(PeerStatus.SUSPECTED)
        || isStalled(learner)
        || requireNonNull(learner.getPeer()).getQueuedBytes()
            > context.settings().maxPendingBytes();
  }

  /** Covers what heartbeats cannot see, such as a connection that delivers nothing. */
  private boolean isStalled(OutboundStream stream) {
    return context.peers().hasStallTimedOut(stream.getStalledNanos());
  }

  /** Returns whether a backup or witness must be removed, which postpones every other change. */
  private boolean removeFailedCopies() {
    for (OutboundStream copy : replicaSet.getCopies()) {
      if (copy.getStatus().isAtLeast(PeerStatus.SLOW)) {
        List<Member> failed = RemovalSelector.selectFailed(context, replica.getConfiguration());
        if (!failed.isEmpty()) {
          replica.proposeRemoval(failed, RemovalSelector.describeFailures(context, failed));
          return true;
        }
      }
      if (isStalled(copy)) {
        LOGGER.debug(
            "Removing {} from shard={}: it acknowledges nothing",
            copy.getMember(),
            replica.getShard());
        requireNonNull(copy.getPeer()).markLinksStalled();
        replica.proposeRemoval(
            List.of(copy.getMember()), copy.getMember() + " acknowledges nothing");
        return true;
      }
    }
    return false;
  }

  private static boolean lacksWitness(ShardConfiguration configuration) {
    return configuration.getCopyCount() < configuration.targets().size();
  }

  /**
   * Returns whether it has proposed a witness that was unavailable when a member was removed. That
   * waits for neither the throttle nor a learner, since each commit until then lacks a copy.
   */
  private boolean addWitnesses() {
    ShardConfiguration configuration = replica.getConfiguration();
    if (lacksWitness(configuration) && new WitnessSelector(context, configuration).hasCandidate()) {
      replica.proposeMembers(configuration.members(), "a witness has become available");
    }
    return replica.getUndecidedProposal() != null;
  }

  /** Returns whether it has proposed to remove a full witness, in which no delete frees space. */
  private boolean removeFullWitness() {
    ShardConfiguration configuration = replica.getConfiguration();
    for (Witness witness : configuration.witnesses()) {
      if (context.detector().getFullDisks().isFull(witness.member())
          && (configuration.getCopyCount() > context.settings().minReplicas()
              || new WitnessSelector(context, configuration).hasCandidate())) {
        replica.proposeRemoval(List.of(witness.member()), witness.member() + " has a full disk");
      }
    }
    return replica.getUndecidedProposal() != null;
  }

  /** Commits wait for such a learner, so it stays at the commit point. */
  private void addLearners() {
    // An earlier primary may have committed any of the inherited records.
    long joinSequence = Math.max(replicaSet.getJoinSequence(), epochStartSequence);
    List<Member> joiners =
        replicaSet.getLearners().stream()
            .filter(
                learner -> learner.isAwaited() && learner.getAcknowledgedSequence() >= joinSequence)
            .map(OutboundStream::getMember)
            .toList();
    if (joiners.isEmpty()) {
      return;
    }
    // Until the proposal is decided, commits wait for the joiners even if they fail. So a barrier
    // first shows that the controllers decide. Peers relay only proposals, and a second member is
    // too urgent to wait.
    if (context.controllers().hasLeader()
        && replica.getConfiguration().members().size() > 1
        && !barrierDecided) {
      context.floors().requestBarrier(barrierCallback);
    } else if (context.peers().isLeaderAvailable()) {
      // A joiner replaces its sibling at once, since their two copies would be on one disk.
      List<Member> retained =
          selectMembers(
              member ->
                  joiners.stream()
                      .noneMatch(
                          joiner -> Partitions.areSiblings(joiner.serverId(), member.serverId())));
      List<Member> members = Stream.concat(retained.stream(), joiners.stream()).toList();
      replica.proposeMembers(members, joiners + " caught up");
    }
  }

  private void onBarrierDecided() {
    if (replica.isRunningMember()) {
      barrierDecided = true;
      replica.evaluateMembership();
      barrierDecided = false;
    }
  }

  /**
   * Returns whether it has proposed a handoff, because only the path from here to a copy is slow.
   * Backups do not talk to each other, so another primary avoids that path and keeps every copy.
   */
  private boolean avoidSlowPath() {
    for (OutboundStream copy : replicaSet.getCopies()) {
      Peer peer = copy.getPeer();
      Member successor = peer != null && peer.hasSlowPath() ? findBackupReaching(peer) : null;
      if (successor != null) {
        proposePrimary(successor, "handoff to avoid the slow path to " + peer);
        return true;
      }
    }
    return false;
  }

  /** Returns whether it has proposed a handoff, because only a backup reaches a learner. */
  private boolean avoidCutPath() {
    long nowNanos = context.loop().getNanoTime();
    for (int serverId : replica.getConfiguration().targets()) {
      Peer peer = context.peers().findLatestPeer(serverId);
      Member successor =
          peer != null && context.peers().isUnreachable(peer) ? findBackupReaching(peer) : null;
      if (successor != null) {
        // A backup may merely have noticed the learner's return first.
        cutPathSinceNanos = Math.min(cutPathSinceNanos, nowNanos);
        if (nowNanos - cutPathSinceNanos >= context.settings().handoffDelayNanos()) {
          proposePrimary(successor, "handoff to avoid the cut path to " + peer);
        }
        return replica.getUndecidedProposal() != null;
      }
    }
    cutPathSinceNanos = Long.MAX_VALUE;
    return false;
  }

  /** Returns a backup with fast paths to {@code remote}, and to the peers that this server has. */
  private @Nullable Member findBackupReaching(Peer remote) {
    ShardConfiguration configuration = replica.getConfiguration();
    for (Member backup : configuration.getBackups()) {
      Peer peer = context.peers().findPeer(backup);
      if (peer != null
          && peer.isWithinLatencyLimit()
          && configuration.targets().contains(backup.serverId())
          && !peer.reportsLateServer(List.of(remote.getMember().serverId()))
          && !lacksPaths(peer)) {
        return backup;
      }
    }
    return null;
  }

  /** Returns whether {@code backup} finds this server, or a healthy one of the shard, late. */
  private boolean lacksPaths(Peer backup) {
    return backup.reportsLateServer(
        replica.getConfiguration().getServerIds().stream().filter(this::isSelfOrHealthy).toList());
  }

  private boolean isSelfOrHealthy(int serverId) {
    Peer peer = context.peers().findLatestPeer(serverId);
    return serverId == context.self().serverId()
        || (peer != null && peer.getStatus() == PeerStatus.HEALTHY);
  }

  private void moveToTargets() {
    ShardConfiguration configuration = replica.getConfiguration();
    List<Integer> targets = configuration.targets();
    boolean preferred = targets.getFirst() == context.self().serverId();
    boolean hasFormerHolders = !configuration.formerCopySets().isEmpty();
    if ((preferred && configuration.members().size() <= targets.size() && !hasFormerHolders)
        || !areCopiesHealthy()) {
      return;
    }
    List<Member> retained =
        selectMembers(
            member -> member.equals(context.self()) || targets.contains(member.serverId()));
    Member successor = configuration.findMember(targets.getFirst());
    if (successor == null
        && !configuration.getBackups().isEmpty()
        && configuration.hasSiblingOf(context.self().serverId())) {
      successor = configuration.selectSuccessor();
    }
    // A change of targets can restore full strength, but only a proposal releases the holders.
    if ((retained.size() < configuration.members().size() || hasFormerHolders)
        && configuration.getLearners().isEmpty()) {
      replica.proposeMembers(retained, "every target is a member");
    } else if (!preferred
        && successor != null
        && hasHandoffDelayPassed(successor)
        && (mayBecomePrimary(successor) || !targets.contains(context.self().serverId()))) {
      advanceHandoff(successor);
    }
  }

  /** For the previous primary, the delay includes its catch-up. */
  private boolean hasHandoffDelayPassed(Member successor) {
    long startNanos =
        successor.equals(replica.getPreviousPrimary())
            ? Math.min(previousPrimaryHealthyNanos, replica.getInstalledNanos())
            : replica.getInstalledNanos();
    return context.loop().getNanoTime() - startNanos >= context.settings().handoffDelayNanos();
  }

  private void updatePreviousPrimaryHealth() {
    Member previous = replica.getPreviousPrimary();
    previousPrimaryHealthyNanos =
        previous != null && context.peers().getStatus(previous) == PeerStatus.HEALTHY
            ? Math.min(previousPrimaryHealthyNanos, context.loop().getNanoTime())
            : Long.MAX_VALUE;
  }

  /**
   * Offers the shard, or proposes the handoff that {@code successor} has accepted. The throttle
   * does not delay the previous primary, whose load may be what congests this server.
   */
  private void advanceHandoff(Member successor) {
    boolean returns = successor.equals(replica.getPreviousPrimary());
    if (successor.equals(acceptingBackup)) {
      if (returns || context.throttle().tryPlannedStep()) {
        proposePrimary(successor, "handoff to the preferred primary");
      }
    } else if (returns || context.throttle().permitsChange()) {
      boolean urgent =
          context.handoffs().hasFlushBacklog()
              || !replica.getConfiguration().targets().contains(context.self().serverId());
      requireNonNull(context.peers().findPeer(successor))
          .send(new OfferHandoff(replica.getShard(), urgent));
    }
  }

  void onHandoffAccepted(Member backup) {
    acceptingBackup = backup;
    replica.evaluateMembership();
    acceptingBackup = null;
  }

  private boolean mayBecomePrimary(Member backup) {
    Peer peer = requireNonNull(context.peers().findPeer(backup));
    long nowNanos = context.loop().getNanoTime();
    if (lacksPaths(peer)) {
      peer.delayHandoffs(nowNanos);
    }
    return peer.mayBecomePrimary(nowNanos);
  }

  /** Returns whether it has proposed a handoff. An only backup would not take over by itself. */
  private boolean avoidFailingDisk() {
    if (context.detector().hasFailingReads()) {
      handOffToBackup("handoff from a disk that fails reads");
    }
    return replica.getUndecidedProposal() != null;
  }

  void handOffToBackup() {
    handOffToBackup("handoff before a shutdown");
  }

  private void handOffToBackup(String reason) {
    ShardConfiguration configuration = replica.getConfiguration();
    if (!configuration.getBackups().isEmpty()
        && areCopiesHealthy()
        && !replicaSet.hasJoiningLearners()
        && hasEpochCommit()) {
      proposePrimary(configuration.selectSuccessor(), reason);
    }
  }

  private void proposePrimary(Member successor, String reason) {
    List<Member> members =
        Stream.concat(
                Stream.of(successor), selectMembers(member -> !member.equals(successor)).stream())
            .toList();
    replica.proposeMembers(members, reason);
  }

  private boolean areCopiesHealthy() {
    return replicaSet.getCopies().stream().allMatch(copy -> copy.getStatus() == PeerStatus.HEALTHY);
  }

  private List<Member> selectMembers(Predicate<Member> condition) {
    return replica.getConfiguration().members().stream().filter(condition).toList();
  }
}
