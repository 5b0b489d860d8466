package io.gemlog.replication;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.message.ControlMessage.Floor;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.replication.control.FloorRecorder;
import io.gemlog.replication.peer.Peer;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a primary waits for: its own disk, every backup, every learner that has begun to
 * acknowledge and, if it is the sole member, the floor in the configuration log.
 */
final class ReplicaSet implements FloorRecorder.Client {
  private final ReplicationContext context;
  private final Replica replica;
  private final Runnable onProgress;
  private final List<OutboundStream> backups = new ArrayList<>();
  private final List<OutboundStream> learners = new ArrayList<>();
  private long floorSequence;
  private long floorRound;
  private boolean closed;

  /** {@code onProgress} runs when the floor rises or a learner is dropped. */
  ReplicaSet(ReplicationContext context, Replica replica, Runnable onProgress) {
    this.context = context;
    this.replica = replica;
    this.onProgress = onProgress;
    onReconfigured();
  }

  List<OutboundStream> getBackups() {
    return backups;
  }

  List<OutboundStream> getLearners() {
    return learners;
  }

  boolean hasLearners() {
    return !learners.isEmpty();
  }

  /**
   * Follows a new version. Learners start over, because one that stopped being a target in between
   * may have dropped the records that it acknowledged.
   */
  void onReconfigured() {
    List<OutboundStream> previous = Stream.concat(backups.stream(), learners.stream()).toList();
    List<Peer> learnerPeers =
        learners.stream().map(learner -> requireNonNull(learner.getPeer())).toList();
    backups.clear();
    learners.clear();
    for (Member member : replica.getConfiguration().getBackups()) {
      backups.add(
          previous.stream()
              .filter(stream -> stream.getMember().equals(member))
              .findFirst()
              .orElseGet(
                  () -> new OutboundStream(replica, member, context.peers().findPeer(member))));
    }
    learnerPeers.forEach(this::addLearner);
    onDurable();
  }

  /**
   * Starts a stream to {@code peer} if it is a target but not a member, or restarts one that it has
   * not joined.
   */
  void addLearner(Peer peer) {
    OutboundStream stream = findStream(peer);
    if (stream == null
        && replica.getConfiguration().getLearners().contains(peer.getMember().serverId())) {
      learners.add(new OutboundStream(replica, peer.getMember(), peer));
    } else if (stream != null && !stream.hasAcknowledged()) {
      stream.restart();
    }
  }

  /** Stops waiting for the learners that match, which no undecided proposal may name. */
  void dropLearners(Predicate<OutboundStream> condition) {
    if (learners.removeIf(condition)) {
      onProgress.run();
    }
  }

  void sendRecord(ShardRecord record) {
    for (OutboundStream backup : backups) {
      backup.sendRecord(record);
    }
    for (OutboundStream learner : learners) {
      learner.sendRecord(record);
    }
  }

  /** Returns the sequence through which everything that is waited for holds the records durably. */
  long getReplicatedSequence() {
    long sequence =
        Math.min(replica.getStorage().getDurableSequence(), replica.getAcknowledgeLimit());
    for (OutboundStream backup : backups) {
      sequence = Math.min(sequence, backup.getAcknowledgedSequence());
    }
    for (OutboundStream learner : learners) {
      if (learner.hasAcknowledged()) {
        sequence = Math.min(sequence, learner.getAcknowledgedSequence());
      }
    }
    return backups.isEmpty() ? Math.min(sequence, floorSequence) : sequence;
  }

  /**
   * Returns the round through which everything that is waited for has confirmed reads, and asks
   * whatever is behind {@code neededRound} to confirm {@code currentRound}.
   */
  long confirmRound(long neededRound, long currentRound, long nowNanos) {
    long round = Long.MAX_VALUE;
    if (backups.isEmpty()) {
      round = floorRound;
      if (floorRound < neededRound) {
        context.floors().requestRaise(this);
      }
    }
    for (OutboundStream backup : backups) {
      round = Math.min(round, confirmRound(backup.getPeer(), neededRound, currentRound, nowNanos));
    }
    for (OutboundStream learner : learners) {
      if (learner.hasAcknowledged()) {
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
    long leaseNanos = context.settings().readLeaseNanos();
    long ageNanos = peer.getConfirmationAgeNanos(nowNanos);
    if (peer.getConfirmedRound() < neededRound && ageNanos >= leaseNanos / 2) {
      peer.requestConfirmation(currentRound, nowNanos);
    }
    // A successor waits out the whole lease. The last tenth allows for its clock's rate.
    return ageNanos < leaseNanos - leaseNanos / 10 ? currentRound : peer.getConfirmedRound();
  }

  void onAcknowledge(Peer sender, Acknowledge acknowledge) {
    OutboundStream stream = findStream(sender);
    if (stream != null) {
      stream.onAcknowledge(acknowledge);
    }
  }

  void onConnected(Peer peer) {
    OutboundStream stream = findStream(peer);
    if (stream != null) {
      stream.restart();
    }
  }

  private @Nullable OutboundStream findStream(Peer peer) {
    OutboundStream backup = findStream(backups, peer);
    return backup != null ? backup : findStream(learners, peer);
  }

  private static @Nullable OutboundStream findStream(List<OutboundStream> streams, Peer peer) {
    for (OutboundStream stream : streams) {
      if (peer.equals(stream.getPeer())) {
        return stream;
      }
    }
    return null;
  }

  void onDurable() {
    if (backups.isEmpty() && floorSequence < replica.getStorage().getDurableSequence()) {
      context.floors().requestRaise(this);
    }
  }

  void onTick() {
    ShardStorage storage = replica.getStorage();
    long expectedSequence =
        replica.getConfiguration().isSealed()
            ? storage.getCommitSequence()
            : storage.getDurableSequence();
    long intervalNanos = context.settings().getHeartbeatIntervalNanos();
    backups.forEach(stream -> stream.onTick(intervalNanos, expectedSequence));
    learners.forEach(stream -> stream.onTick(intervalNanos, expectedSequence));
  }

  @Override
  public Floor getFloor() {
    return new Floor(
        replica.getShard(),
        replica.getConfiguration().epoch(),
        replica.getHistory().getDurablePosition());
  }

  @Override
  public void onFloorRaised(Floor floor, long round) {
    if (!closed) {
      floorSequence = floor.position().sequence();
      floorRound = round;
      onProgress.run();
    }
  }

  void close() {
    closed = true;
    context.floors().cancelRaise(this);
  }
}
