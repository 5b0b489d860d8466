package io.gemlog.replication;

import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.Commit;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.PeerMessage.ShardMessage;
import io.gemlog.protocol.message.PeerMessage.StartStream;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.replication.peer.Peer;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The receiving end of a primary's streams during one epoch, on a backup or a learner. */
final class Follower {
  private static final Logger LOGGER = LoggerFactory.getLogger(Follower.class);
  private static final long UNMATCHED = -1;

  private final ReplicationContext context;
  private final Replica replica;
  private final ShardStorage storage;

  /** The stream so far, while the local records do not reach {@link #startPosition}. */
  private final Deque<ShardRecord> bufferedRecords = new ArrayDeque<>(0);

  private long bufferedBytes;

  /** The sender of the stream, or null if there is no stream. */
  private @Nullable Peer primary;

  private long streamId;
  private Position startPosition = Position.ZERO;

  /** The local records through this sequence are known to be the primary's. */
  private long matchedSequence = UNMATCHED;

  private long acknowledgedSequence = UNMATCHED;
  private long primaryCommitSequence;

  Follower(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    this.storage = replica.getStorage();
  }

  /** Returns whether a stream waits for a transfer to reach its start. */
  boolean hasGap() {
    return primary != null && matchedSequence == UNMATCHED;
  }

  void onMessage(Peer sender, ShardMessage message) {
    switch (message) {
      case Replicate replicate when isCurrentStream(sender, replicate.streamId()) -> {
        context
            .admission()
            .hotShards
            .recordFollowedWrite(replicate.shard(), replicate.record().estimateBytes());
        receiveRecord(replicate.record());
        commitThrough(replicate.commitSequence());
      }
      case Commit commit when isCurrentStream(sender, commit.streamId()) ->
          commitThrough(commit.commitSequence());
      case StartStream start -> startStream(sender, start);
      default -> LOGGER.trace("Ignoring a message of a stale stream from {}", sender);
    }
  }

  private boolean isCurrentStream(Peer sender, long messageStreamId) {
    return messageStreamId == streamId && sender.equals(primary);
  }

  private void startStream(Peer sender, StartStream start) {
    ShardConfiguration configuration = replica.getConfiguration();
    if (start.epoch() != configuration.epoch()
        || !sender.getMember().equals(configuration.getPrimary())) {
      LOGGER.debug("Fenced a stream of epoch={} from {}", start.epoch(), sender);
    } else if (start.streamId() > streamId) {
      abandonStream();
      primary = sender;
      streamId = start.streamId();
      startPosition = start.commitPosition();
      tryMatch();
    }
  }

  void abandonStream() {
    primary = null;
    matchedSequence = UNMATCHED;
    acknowledgedSequence = UNMATCHED;
    bufferedRecords.clear();
    bufferedBytes = 0;
  }

  /** Joins the stream if the local records now reach its start. */
  void tryMatch() {
    long sequence = startPosition.sequence();
    boolean reachesStart =
        sequence <= storage.getCommitSequence()
            || replica.getHistory().holdsPosition(startPosition);
    if (hasGap() && reachesStart) {
      matchedSequence = sequence;
      while (!bufferedRecords.isEmpty()) {
        receiveRecord(bufferedRecords.removeFirst());
      }
      commitThrough(sequence);
      sendAcknowledgment();
    }
  }

  private void receiveRecord(ShardRecord record) {
    long sequence = record.sequence();
    if (matchedSequence == UNMATCHED) {
      bufferRecord(record);
    } else if (sequence == matchedSequence + 1) {
      matchedSequence = sequence;
      if (sequence > storage.getLastSequence()) {
        storage.appendRecord(record);
      } else if (sequence > storage.getCommitSequence()
          && storage.getRecord(sequence).epoch() != record.epoch()) {
        LOGGER.debug(
            "Truncating a divergent suffix of shard={} from sequence={}",
            replica.getShard(),
            sequence);
        storage.truncateAfter(sequence - 1);
        storage.appendRecord(record);
      } else {
        // No sync may follow for a record that was already here.
        sendAcknowledgment();
      }
    }
  }

  private void bufferRecord(ShardRecord record) {
    bufferedRecords.add(record);
    bufferedBytes += record.estimateBytes();
    if (bufferedBytes > context.admission().getMaxShardBytes()) {
      LOGGER.debug(
          "Abandoning the stream of shard={}: the transfer is too far behind", replica.getShard());
      abandonStream();
    }
  }

  private void commitThrough(long sequence) {
    primaryCommitSequence = Math.max(primaryCommitSequence, sequence);
    long target = Math.min(primaryCommitSequence, matchedSequence);
    while (storage.getCommitSequence() < target) {
      storage.commitNextRecord();
    }
  }

  /** Tells the primary what is matched and durable, if that has risen. */
  void sendAcknowledgment() {
    long sequence =
        Math.min(
            Math.min(matchedSequence, storage.getDurableSequence()), replica.getAcknowledgeLimit());
    if (primary != null && sequence > acknowledgedSequence) {
      acknowledgedSequence = sequence;
      primary.send(new Acknowledge(replica.getShard(), streamId, sequence));
    }
  }

  void onConnected(Peer peer) {
    if (peer.equals(primary)) {
      acknowledgedSequence = UNMATCHED;
      sendAcknowledgment();
    }
  }
}
