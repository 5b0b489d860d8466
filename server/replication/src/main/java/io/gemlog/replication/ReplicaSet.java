package io.gemlog.replication;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.Witness;
import io.gemlog.protocol.message.ControlMessage.Floor;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.replication.control.FloorRecorder;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.peer.PeerStatus;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a primary waits for: its own disk, every backup and witness, every learner that
 * is about to join and, if it has the only copy, the floor in the configuration log.
 */
final class ReplicaSet implements FloorRecorder.Client {
  private final ReplicationContext context;
  private final Replica replica;
  private final Runnable onProgress;

  /** The streams to the backups and witnesses. */
  private final List<OutboundStream> copies = new ArrayList<>();

  private final List<OutboundStream> learners = new ArrayList<>();
  private long floorSequence;
  private long requestedFloorSequence;
  private long floorRound;
  private boolean closed;

  /** {@code onProgress} runs when the floor rises or a learner is dropped. */
  ReplicaSet(ReplicationContext context, Replica replica, Runnable onProgress) {
    this.context = context;
    this.replica = replica;
    this.onProgress = onProgress;
    onReconfigured();
  }

  List<OutboundStream> getCopies() {
    return copies;
  }

  List<OutboundStream> getLearners() {
    return learners;
  }

  /** Returns whether a learner has a stream and may become a member. */
  boolean hasJoiningLearners() {
    for (OutboundStream learner : learners) {
      if (mayJoin(requireNonNull(learner.getPeer()))) {
        return true;
      }
    }
    return false;
  }

  /** A slow server may join if commits wait for it anyway. */
  boolean mayJoin(Peer peer) {
    return peer.getStatus() == PeerStatus.HEALTHY
        || (peer.getStatus() == PeerStatus.SLOW
            && replica.getConfiguration().hasCopyOn(peer.getMember().serverId()));
  }

  /**
   * Follows a new version. If one was skipped, learners start over, because one that stopped being
   * a target in between may have dropped the records that it acknowledged.
   */
  void onReconfigured() {
    List<OutboundStream> previousLearners = new ArrayList<>(learners);
    List<OutboundStream> previous = new ArrayList<>(copies);
    previous.addAll(learners);
    copies.clear();
    learners.clear();
    for (Member member : replica.getConfiguration().getBackups()) {
      copies.add(continueStream(previous, member, 0));
    }
    for (Witness witness : replica.getConfiguration().witnesses()) {
      copies.add(continueStream(previous, witness.member(), witness.sinceVersion()));
    }
    ShardConfiguration predecessor = replica.getPredecessor();
    for (OutboundStream learner : previousLearners) {
      if (predecessor == null) {
        addLearner(requireNonNull(learner.getPeer()));
      } else if (isLearner(learner.getMember())) {
        learners.add(learner);
      }
    }
    if (predecessor != null) {
      keepRemovedMembers(predecessor, previous);
    }
    if (!copies.isEmpty()) {
      context.floors().cancelRaise(this);
    }
    raiseFloorIfDue();
  }

  /**
   * A member that was merely slow keeps receiving records, so that it can rejoin without a copy.
   */
  private void keepRemovedMembers(ShardConfiguration predecessor, List<OutboundStream> previous) {
    for (Member member : predecessor.members()) {
      if (isLearner(member)
          && !predecessor.isFenced()
          && !context.peers().getStatus(member).isAtLeast(PeerStatus.SUSPECTED)) {
        OutboundStream stream = continueStream(previous, member, 0);
        stream.stopWaiting();
        learners.add(stream);
      }
    }
  }

  private boolean isLearner(Member member) {
    ShardConfiguration configuration = replica.getConfiguration();
    return configuration.findMember(member.serverId()) == null
        && configuration.targets().contains(member.serverId());
  }

  /** Returns the matching one of the {@code previous} streams, or starts one. */
  private OutboundStream continueStream(
      List<OutboundStream> previous, Member member, long witnessVersion) {
    for (OutboundStream stream : previous) {
      if (stream.getMember().equals(member) && stream.getWitnessVersion() == witnessVersion) {
        return stream;
      }
    }
    return new OutboundStream(replica, member, context.peers().findPeer(member), witnessVersion);
  }

  /**
   * Starts a stream to {@code peer} if it is a target but not a member, or restarts one that it has
   * not joined.
   */
  void addLearner(Peer peer) {
    OutboundStream stream = findStream(learners, peer);
    if (stream == null && isLearner(peer.getMember())) {
      learners.add(new OutboundStream(replica, peer.getMember(), peer, 0));
    } else if (stream != null && !stream.hasAcknowledged()) {
      stream.restart();
    }
  }

  /** Stops waiting for the learners that match, which no undecided proposal may name. */
  void dropLearners(Predicate<OutboundStream> condition) {
    if (learners.removeIf(condition)) {
      raiseFloorIfDue();
      onProgress.run();
    }
  }

  void sendCommitPoint() {
    copies.forEach(OutboundStream::sendCommitPoint);
  }

  /**
   * Stops waiting for the slow learners that {@code undecided} does not name, and resumes for the
   * others.
   */
  void updateAwaitedLearners(@Nullable Proposal undecided) {
    boolean released = false;
    for (OutboundStream learner : learners) {
      if (mayJoin(requireNonNull(learner.getPeer()))) {
        learner.resumeWaitingIfCurrent();
      } else if (undecided == null || !undecided.members().contains(learner.getMember())) {
        released |= learner.isAwaited();
        learner.stopWaiting();
      }
    }
    if (released) {
      raiseFloorIfDue();
      onProgress.run();
    }
  }

  void sendRecord(ShardRecord record) {
    for (OutboundStream copy : copies) {
      copy.sendRecord(record);
    }
    for (OutboundStream learner : learners) {
      learner.sendRecord(record);
    }
  }

  /** Returns the sequence through which everything that is waited for holds the records durably. */
  long getReplicatedSequence() {
    long sequence = Math.min(getStoredSequence(), replica.getAcknowledgeLimit());
    return copies.isEmpty() ? Math.min(sequence, floorSequence) : sequence;
  }

  /**
   * Returns what a learner needs to become a member. A recovery distrusts a tail below the floor.
   */
  long getJoinSequence() {
    return Math.max(replica.getStorage().getCommitSequence(), requestedFloorSequence);
  }

  /** Returns the servers for which the commit of {@code sequence} is waiting. */
  List<Integer> listAwaitedServerIds(long sequence) {
    List<Integer> serverIds = new ArrayList<>();
    if (replica.getStorage().getDurableSequence() < sequence) {
      serverIds.add(replica.getConfiguration().getPrimary().serverId());
    }
    Stream.concat(copies.stream(), learners.stream().filter(OutboundStream::isAwaited))
        .filter(stream -> stream.getAcknowledgedSequence() < sequence)
        .forEach(stream -> serverIds.add(stream.getMember().serverId()));
    return serverIds;
  }

  private long getStoredSequence() {
    long sequence = replica.getStorage().getDurableSequence();
    for (OutboundStream copy : copies) {
      sequence = Math.min(sequence, copy.getAcknowledgedSequence());
    }
    for (OutboundStream learner : learners) {
      if (learner.isAwaited()) {
        sequence = Math.min(sequence, learner.getAcknowledgedSequence());
      }
    }
    return sequence;
  }

  /**
   * Returns the round through which everything that is waited for has confirmed reads, and asks
   * whatever is behind {@code neededRound} to confirm {@code currentRound}.
   */
  long confirmRound(long neededRound, long currentRound, long nowNanos) {
    long round = Long.MAX_VALUE;
    if (copies.isEmpty()) {
      round = floorRound;
      if (floorRound < neededRound) {
        context.floors().requestRaise(this);
      }
    }
    for (OutboundStream copy : copies) {
      round = Math.min(round, confirmRound(copy.getPeer(), neededRound, currentRound, nowNanos));
    }
    for (OutboundStream learner : learners) {
      if (learner.isAwaited()) {
        round =
            Math.min(round, confirmRound(learner.getPeer(), neededRound, currentRound, nowNanos));
      }
    }
    return round;
  }

  private long confirmRound(
      @Nullable Peer peer, long neededRound, long currentRound, long nowNanos) {
    if (peer == null) {
      return 0;
    }
    if (peer.getConfirmedRound() < neededRound) {
      peer.requestConfirmation(currentRound, nowNanos);
    }
    return peer.getConfirmedRound();
  }

  /** A server that is a witness and a learner has two streams, which their ids tell apart. */
  void onAcknowledge(Peer sender, Acknowledge acknowledge) {
    forEachStream(sender, stream -> stream.onAcknowledge(acknowledge));
    raiseFloorIfDue();
  }

  void onConnected(Peer peer) {
    forEachStream(peer, OutboundStream::restart);
  }

  private void forEachStream(Peer peer, Consumer<OutboundStream> action) {
    OutboundStream copy = findStream(copies, peer);
    if (copy != null) {
      action.accept(copy);
    }
    OutboundStream learner = findStream(learners, peer);
    if (learner != null) {
      action.accept(learner);
    }
  }

  private static @Nullable OutboundStream findStream(List<OutboundStream> streams, Peer peer) {
    for (OutboundStream stream : streams) {
      if (peer.equals(stream.getPeer())) {
        return stream;
      }
    }
    return null;
  }

  void raiseFloorIfDue() {
    if (copies.isEmpty() && replica.hasMinReplicas() && floorSequence < getStoredSequence()) {
      context.floors().requestRaise(this);
    }
  }

  /** Returns whether a stream lacks the commit point, or may have to be removed. */
  boolean hasTickWork() {
    for (OutboundStream copy : copies) {
      if (copy.hasTickWork()) {
        return true;
      }
    }
    return !learners.isEmpty();
  }

  void onTick() {
    long expectedSequence = replica.getStorage().getDurableSequence();
    // A stall that this server's disk shares is no evidence against a follower.
    boolean diskStalled =
        context.detector().getDiskStallNanos() >= context.settings().stallTimeoutNanos();
    long intervalNanos = diskStalled ? 0 : ReplicationSettings.TICK_NANOS;
    copies.forEach(stream -> stream.onTick(intervalNanos, expectedSequence));
    learners.forEach(stream -> stream.onTick(intervalNanos, expectedSequence));
  }

  /** Below {@code min-replicas} it only confirms reads, and shows that nothing commits alone. */
  @Override
  public Floor selectFloor() {
    ShardStorage storage = replica.getStorage();
    Position position =
        replica.hasMinReplicas()
            ? storage.getPosition(Math.max(getStoredSequence(), storage.getCommitSequence()))
            : Position.ZERO;
    requestedFloorSequence = Math.max(requestedFloorSequence, position.sequence());
    return new Floor(replica.getShard(), replica.getConfiguration().epoch(), position);
  }

  @Override
  public void onFloorRaised(Floor floor, long round) {
    if (!closed) {
      floorSequence = Math.max(floorSequence, floor.position().sequence());
      floorRound = round;
      onProgress.run();
    }
  }

  void close() {
    closed = true;
    context.floors().cancelRaise(this);
  }
}
