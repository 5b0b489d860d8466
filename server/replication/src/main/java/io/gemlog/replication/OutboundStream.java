package io.gemlog.replication;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.AppointmentStored;
import io.gemlog.protocol.message.PeerMessage.Commit;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.PeerMessage.StartStream;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.peer.PeerStatus;
import io.gemlog.storage.ShardStorage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A primary's stream of records to one backup, learner or witness. */
final class OutboundStream {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutboundStream.class);
  private static final long NOTHING_ACKNOWLEDGED = -1;
  private static final long RESTART_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Replica replica;
  private final ShardStorage storage;
  private final Member member;

  /**
   * Null if the member is certainly not running. It is waited for all the same, until its removal.
   */
  private final @Nullable Peer peer;

  /** As in {@link StartStream}. */
  private final long witnessVersion;

  private long streamId;
  private long acknowledgedSequence = NOTHING_ACKNOWLEDGED;

  /** The last acknowledgment under the current {@link #streamId}. */
  private long streamSequence;

  private long sentCommitSequence;
  private boolean advanced;

  /** Whether this is a learner that receives every record, but for which nothing waits. */
  private boolean passive;

  private long tickCommitSequence = Long.MAX_VALUE;
  private boolean nearlyCurrent;

  private long stalledNanos;
  private long restartAfterStalledNanos = RESTART_INTERVAL_NANOS;

  OutboundStream(Replica replica, Member member, @Nullable Peer peer, long witnessVersion) {
    this.replica = replica;
    this.storage = replica.getStorage();
    this.member = member;
    this.peer = peer;
    this.witnessVersion = witnessVersion;
    restart();
  }

  Member getMember() {
    return member;
  }

  long getWitnessVersion() {
    return witnessVersion;
  }

  @Nullable Peer getPeer() {
    return peer;
  }

  PeerStatus getStatus() {
    return peer == null ? PeerStatus.FAILED : peer.getStatus();
  }

  boolean hasAcknowledged() {
    return acknowledgedSequence != NOTHING_ACKNOWLEDGED;
  }

  /** Returns whether commits and reads wait for this learner. */
  boolean isAwaited() {
    return !passive && hasAcknowledged();
  }

  /** No undecided proposal may name this learner. */
  void stopWaiting() {
    passive = true;
    nearlyCurrent = false;
    tickCommitSequence = Long.MAX_VALUE;
  }

  /**
   * A learner that is always the last to acknowledge never reaches a moving commit point, so it
   * suffices to be less than a tick behind.
   */
  void resumeWaitingIfCurrent() {
    passive &= !nearlyCurrent && acknowledgedSequence < storage.getCommitSequence();
  }

  long getAcknowledgedSequence() {
    return acknowledgedSequence;
  }

  /** Returns how long the follower has acknowledged nothing while the primary's disk was ahead. */
  long getStalledNanos() {
    return stalledNanos;
  }

  /** Sends the commit position and every uncommitted record under a new stream id. */
  void restart() {
    if (peer == null) {
      return;
    }
    ShardConfiguration configuration = replica.getConfiguration();
    streamId = peer.createStreamId();
    streamSequence = NOTHING_ACKNOWLEDGED;
    sentCommitSequence = storage.getCommitSequence();
    if (acknowledgedSequence < sentCommitSequence) {
      // Only a learner can be behind the commit point. It now needs a transfer.
      acknowledgedSequence = NOTHING_ACKNOWLEDGED;
    }
    peer.send(
        new StartStream(
            configuration.shard(),
            configuration.epoch(),
            streamId,
            storage.getPosition(sentCommitSequence),
            witnessVersion));
    for (long sequence = sentCommitSequence + 1;
        sequence <= storage.getLastSequence();
        sequence++) {
      sendRecord(storage.getRecord(sequence));
    }
  }

  /** Sends the commit point, unless a record has carried it. */
  void sendCommitPoint() {
    if (peer != null && sentCommitSequence < storage.getCommitSequence()) {
      sentCommitSequence = storage.getCommitSequence();
      peer.send(new Commit(replica.getShard(), streamId, sentCommitSequence));
    }
  }

  /** Tells a witness that the primary's disk has its appointment. */
  void sendAppointmentStored() {
    if (peer != null && witnessVersion > 0) {
      peer.send(new AppointmentStored(replica.getShard(), witnessVersion));
    }
  }

  void sendRecord(ShardRecord record) {
    if (peer != null) {
      sentCommitSequence = storage.getCommitSequence();
      peer.sendRequest(new Replicate(replica.getShard(), streamId, sentCommitSequence, record));
    }
  }

  /** A duplicate acknowledgment reports that the follower lacks a record. */
  void onAcknowledge(Acknowledge acknowledge) {
    long sequence = acknowledge.durableSequence();
    if (acknowledge.streamId() != streamId) {
      return;
    }
    if (sequence == streamSequence) {
      restart();
      return;
    }
    streamSequence = sequence;
    if (sequence > acknowledgedSequence) {
      acknowledgedSequence = sequence;
      advanced = true;
      if (acknowledgedSequence > storage.getLastSequence()) {
        throw new IllegalStateException(
            "%s acknowledged sequence=%d of shard=%d, above lastSequence=%d"
                .formatted(
                    member, acknowledgedSequence, replica.getShard(), storage.getLastSequence()));
      }
    }
  }

  boolean hasTickWork() {
    return getStatus().isAtLeast(PeerStatus.SLOW)
        || sentCommitSequence < storage.getCommitSequence()
        || acknowledgedSequence < storage.getLastSequence()
        || stalledNanos > 0;
  }

  /**
   * Sends a commit point that no record has carried, and restarts a stream that seems to have lost
   * a message.
   */
  void onTick(long intervalNanos, long expectedSequence) {
    if (peer == null) {
      return;
    }
    nearlyCurrent = acknowledgedSequence >= tickCommitSequence;
    tickCommitSequence = storage.getCommitSequence();
    sendCommitPoint();
    if (advanced || acknowledgedSequence >= expectedSequence) {
      advanced = false;
      stalledNanos = 0;
      restartAfterStalledNanos = RESTART_INTERVAL_NANOS;
      return;
    }
    stalledNanos += intervalNanos;
    if (stalledNanos >= restartAfterStalledNanos && peer.getQueuedBytes() == 0) {
      LOGGER.debug("Restarting the stalled stream of shard={} to {}", replica.getShard(), member);
      restartAfterStalledNanos = stalledNanos + RESTART_INTERVAL_NANOS;
      restart();
    }
  }
}
