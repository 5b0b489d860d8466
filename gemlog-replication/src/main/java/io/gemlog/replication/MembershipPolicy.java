package io.gemlog.replication;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ShardConfiguration;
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
 * Chooses a primary's proposals: it removes failed members first, then moves towards the targets.
 */
final class MembershipPolicy {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipPolicy.class);

  private final ReplicationContext context;
  private final Replica replica;
  private final ReplicaSet replicaSet;
  private final long epochStartSequence;

  /** The learner whose request for a stream waits for the throttle, or null. */
  private @Nullable Peer waitingLearner;

  MembershipPolicy(
      ReplicationContext context, Replica replica, ReplicaSet replicaSet, long epochStartSequence) {
    this.context = context;
    this.replica = replica;
    this.replicaSet = replicaSet;
    this.epochStartSequence = epochStartSequence;
  }

  /** A server that keeps failing waits out its backoff, unless the shard is down to one copy. */
  void onStreamRequested(Peer learner) {
    if (replicaSet.getBackups().isEmpty() && learner.getStatus() == PeerStatus.HEALTHY) {
      replicaSet.addLearner(learner);
    } else if (learner.isAdmitted(context.loop().getNanoTime())) {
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
    Proposal undecided = replica.getUndecidedProposal();
    replicaSet.dropLearners(
        learner ->
            isLagging(learner)
                && (undecided == null || !undecided.members().contains(learner.getMember())));
    if (undecided != null
        || removeFailedBackups()
        || replica.getStorage().getCommitSequence() < epochStartSequence) {
      return;
    }
    startWaitingStream();
    if (replicaSet.hasLearners()) {
      addLearners();
    } else {
      moveToTargets();
    }
  }

  private boolean isLagging(OutboundStream learner) {
    return learner.getStatus().isAtLeast(PeerStatus.SUSPECTED)
        || isStalled(learner)
        || requireNonNull(learner.getPeer()).getQueuedBytes()
            > context.settings().maxPendingBytes();
  }

  /** Covers what heartbeats cannot see, such as a connection that delivers nothing. */
  private boolean isStalled(OutboundStream stream) {
    return stream.getStalledNanos() >= context.settings().soleStallTimeoutNanos();
  }

  /** Returns whether any backup is in doubt, which postpones every planned change. */
  private boolean removeFailedBackups() {
    ShardConfiguration configuration = replica.getConfiguration();
    for (OutboundStream backup : replicaSet.getBackups()) {
      if (backup.getStatus().isAtLeast(PeerStatus.SUSPECTED)) {
        List<Member> survivors = Survivors.selectSurvivors(context, configuration);
        if (survivors.size() < configuration.members().size()) {
          replica.proposeMembers(
              survivors, Survivors.describeFailures(context, configuration, survivors));
          return true;
        }
      }
      if (isStalled(backup)) {
        LOGGER.debug(
            "Removing {} from shard={}: it acknowledges nothing",
            backup.getMember(),
            replica.getShard());
        requireNonNull(backup.getPeer()).disconnect();
        replica.proposeMembers(
            selectMembers(member -> !member.equals(backup.getMember())),
            backup.getMember() + " acknowledges nothing");
        return true;
      }
    }
    return false;
  }

  /** A learner is waited for from its first acknowledgment, so it stays at the commit point. */
  private void addLearners() {
    List<Member> joiners =
        replicaSet.getLearners().stream()
            .filter(
                learner ->
                    learner.getAcknowledgedSequence() >= replica.getStorage().getCommitSequence())
            .map(OutboundStream::getMember)
            .toList();
    if (!joiners.isEmpty()) {
      List<Member> members =
          Stream.concat(replica.getConfiguration().members().stream(), joiners.stream()).toList();
      replica.proposeMembers(members, joiners + " caught up");
    }
  }

  private void moveToTargets() {
    ShardConfiguration configuration = replica.getConfiguration();
    List<Integer> targets = configuration.targets();
    boolean preferred = targets.getFirst() == context.self().serverId();
    if ((preferred && configuration.members().size() <= targets.size()) || !areBackupsHealthy()) {
      return;
    }
    List<Member> retained =
        selectMembers(
            member -> member.equals(context.self()) || targets.contains(member.serverId()));
    Member successor = configuration.findMember(targets.getFirst());
    long stableNanos = context.loop().getNanoTime() - replica.getInstalledNanos();
    if (retained.size() < configuration.members().size() && configuration.getLearners().isEmpty()) {
      replica.proposeMembers(retained, "every target is a member");
    } else if (!preferred
        && successor != null
        && stableNanos >= context.settings().handoffDelayNanos()
        && context.throttle().tryPlannedStep()) {

      proposePrimary(successor, "handoff to the preferred primary");
    }
  }

  void handOffToBackup() {
    ShardConfiguration configuration = replica.getConfiguration();
    if (!configuration.getBackups().isEmpty()
        && areBackupsHealthy()
        && !replicaSet.hasLearners()
        && replica.getStorage().getCommitSequence() >= epochStartSequence) {
      proposePrimary(Survivors.selectSuccessor(configuration), "handoff before a shutdown");
    }
  }

  private void proposePrimary(Member successor, String reason) {
    List<Member> members =
        Stream.concat(
                Stream.of(successor), selectMembers(member -> !member.equals(successor)).stream())
            .toList();
    replica.proposeMembers(members, reason);
  }

  private boolean areBackupsHealthy() {
    return replicaSet.getBackups().stream()
        .allMatch(backup -> backup.getStatus() == PeerStatus.HEALTHY);
  }

  private List<Member> selectMembers(Predicate<Member> condition) {
    return replica.getConfiguration().members().stream().filter(condition).toList();
  }
}
