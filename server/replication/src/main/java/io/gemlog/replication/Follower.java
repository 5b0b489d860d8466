package io.gemlog.replication;

import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.PeerMessage.Acknowledge;
import io.gemlog.protocol.message.PeerMessage.Commit;
import io.gemlog.protocol.message.PeerMessage.Replicate;
import io.gemlog.protocol.message.PeerMessage.ShardMessage;
import io.gemlog.protocol.message.PeerMessage.StartStream;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.replication.peer.Peer;
import io.gemlog.storage.RecordLog;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.StorageMemory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The receiving end of a primary's streams during one epoch, on a backup, learner or witness. */
final class Follower {
  private static final Logger LOGGER = LoggerFactory.getLogger(Follower.class);
  private static final long UNMATCHED = -1;
  private static final long CAPACITY_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Present while a backup serves subscriptions. */
  @Nullable CommitListener listener;

  private final ReplicationContext context;
  private final Replica replica;
  private final RecordLog storage;

  /** The stream so far, while the local records do not reach {@link #startPosition}. */
  private final Deque<ShardRecord> bufferedRecords = new ArrayDeque<>(0);

  /** Whether a record of the stream is missing, and its restart is scheduled or requested. */
  private boolean interrupted;

  /** The sender of the stream, or null if there is no stream. */
  private @Nullable Peer primary;

  private long streamId;
  private Position startPosition = Position.ZERO;

  /** The local records through this sequence are known to be the primary's. */
  private long matchedSequence = UNMATCHED;

  private long acknowledgedSequence = UNMATCHED;
  private long primaryCommitSequence;

  Follower(ReplicationContext context, Replica replica, RecordLog storage) {
    this.context = context;
    this.replica = replica;
    this.storage = storage;
  }

  /** Returns whether a stream waits for a transfer to reach its start. */
  boolean hasGap() {
    return primary != null && matchedSequence == UNMATCHED;
  }

  /** Returns the end of the records that a stream has matched, or a negative value without one. */
  long getMatchedSequence() {
    return matchedSequence;
  }

  void onMessage(Peer sender, ShardMessage message) {
    if (message instanceof StartStream start) {
      startStream(sender, start);
    } else if (!tryContinueStream(sender, message)) {
      LOGGER.trace("Ignoring a message of a stale stream from {}", sender);
    }
  }

  /** Handles {@code message} and returns true if it continues the current stream. */
  boolean tryContinueStream(Peer sender, ShardMessage message) {
    switch (message) {
      case Replicate replicate when isCurrentStream(sender, replicate.streamId()) -> {
        receiveRecord(replicate.record());
        commitThrough(replicate.commitSequence());
      }
      case Commit commit when isCurrentStream(sender, commit.streamId()) ->
          commitThrough(commit.commitSequence());
      default -> {
        return false;
      }
    }
    return true;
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
    context.streamBuffers().releaseBuffer(this);
    interrupted = false;
  }

  /** Joins the stream if the local records now reach its start. */
  void tryMatch() {
    long sequence = startPosition.sequence();
    if (hasGap() && storage.reachesPosition(startPosition)) {
      matchedSequence = sequence;
      context.streamBuffers().releaseBuffer(this);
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
      if (context.streamBuffers().tryCharge(this, record.estimateBytes())) {
        bufferedRecords.add(record);
      }
    } else if (sequence > matchedSequence + 1
        || exceedsMemory(record)
        || !storage.tryPrepareCommit(record)) {
      if (!interrupted) {
        LOGGER.debug(
            "Discarding the stream of shard={} from sequence={}", replica.getShard(), sequence);
        interrupted = true;
        scheduleRestart(streamId, record.epoch(), record.estimateBytes());
      }
    } else if (sequence == matchedSequence + 1) {
      matchedSequence = sequence;
      if (!storage.storeRecord(record)) {
        // No sync may follow for a record that was already here.
        sendAcknowledgment();
      }
    }
  }

  /** A record without a receipt is small, and a new primary needs one to commit the others. */
  private boolean exceedsMemory(ShardRecord record) {
    return !hasCapacity(record.epoch(), record.estimateBytes())
        && record.receipt() != null
        && record.sequence() > storage.getLastSequence();
  }

  /**
   * A new primary commits none of its inherited records until all are here. Only that commit may
   * release the memory that they need, so they wait for nothing but a flush.
   */
  private boolean hasCapacity(long recordEpoch, long recordBytes) {
    StorageMemory memory = storage.getMemory();
    return recordEpoch < replica.getConfiguration().epoch()
        ? memory.admitsTransfer(recordBytes)
        : memory.writes().hasCapacity(recordBytes);
  }

  /**
   * Repeats the last acknowledgment once a record of {@code recordBytes} fits, which makes the
   * primary restart the stream. Pausing the link instead would block the commits that free memory.
   */
  private void scheduleRestart(long interruptedStreamId, long recordEpoch, long recordBytes) {
    Runnable poll =
        () -> {
          if (primary == null || streamId != interruptedStreamId) {
            return;
          }
          // A new segment has no acknowledgment to repeat until its first sync.
          if (acknowledgedSequence != UNMATCHED && hasCapacity(recordEpoch, recordBytes)) {
            primary.send(new Acknowledge(replica.getShard(), streamId, acknowledgedSequence));
          } else {
            scheduleRestart(interruptedStreamId, recordEpoch, recordBytes);
          }
        };
    context.loop().schedule(CAPACITY_POLL_NANOS, poll);
  }

  private void commitThrough(long sequence) {
    primaryCommitSequence = Math.max(primaryCommitSequence, sequence);
    long target = Math.min(primaryCommitSequence, matchedSequence);
    if (listener != null) {
      ShardStorage shard = replica.getStorage();
      for (long next = shard.getCommitSequence() + 1; next <= target; next++) {
        if (shard.getRecord(next).change() instanceof LogChange change) {
          listener.onCommit(change);
        }
      }
    }
    storage.commitThrough(target);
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
