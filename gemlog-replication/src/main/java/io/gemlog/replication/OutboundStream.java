package io.gemlog.replication;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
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

/** A primary's stream of records to one backup or learner. */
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

  private long streamId;
  private long acknowledgedSequence = NOTHING_ACKNOWLEDGED;
  private long sentCommitSequence;
  private boolean advanced;
  private long stalledNanos;
  private long restartAfterStalledNanos = RESTART_INTERVAL_NANOS;

  OutboundStream(Replica replica, Member member, @Nullable Peer peer) {
    this.replica = replica;
    this.storage = replica.getStorage();
    this.member = member;
    this.peer = peer;
    restart();
  }

  Member getMember() {
    return member;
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
    sentCommitSequence = storage.getCommitSequence();
    peer.send(
        new StartStream(
            configuration.shard(),
            configuration.epoch(),
            streamId,
            storage.getPosition(sentCommitSequence)));
    if (!configuration.isSealed()) {
      for (long sequence = sentCommitSequence + 1;
          sequence <= storage.getLastSequence();
          sequence++) {
        sendRecord(storage.getRecord(sequence));
      }
    }
  }

  void sendRecord(ShardRecord record) {
    if (peer != null) {
      sentCommitSequence = storage.getCommitSequence();
      peer.send(new Replicate(replica.getShard(), streamId, sentCommitSequence, record));
    }
  }

  void onAcknowledge(Acknowledge acknowledge) {
    if (acknowledge.streamId() == streamId
        && acknowledge.durableSequence() > acknowledgedSequence) {
      acknowledgedSequence = acknowledge.durableSequence();
      advanced = true;
    }
  }

  /**
   * Sends a commit point that no record has carried, and restarts a stream that seems to have lost
   * a message.
   */
  void onTick(long intervalNanos, long expectedSequence) {
    if (peer == null) {
      return;
    }
    if (sentCommitSequence < storage.getCommitSequence()) {
      sentCommitSequence = storage.getCommitSequence();
      peer.send(new Commit(replica.getShard(), streamId, sentCommitSequence));
    }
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
