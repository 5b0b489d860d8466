package io.gemlog.replication;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.PeerMessage.RequestStream;
import io.gemlog.protocol.message.PeerMessage.ShardMessage;
import io.gemlog.protocol.message.PeerMessage.StartStream;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.peer.PeerStatus;
import io.gemlog.replication.transfer.Throttle;
import io.gemlog.replication.transfer.TransferSource;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A target that is not a member. It copies what it lacks in rounds, each up to a source's commit
 * point at the start of the round. After a short round it asks the primary for a stream, and closes
 * the remaining gap in one more. It serves nothing.
 */
final class Learner implements ReplicaRole {
  private static final Logger LOGGER = LoggerFactory.getLogger(Learner.class);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Witnesses hold the copies after a recovery, so the clients' backlog can precede the joins. */
  private static final long DELAY_AFTER_RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** After a round of at most this many pages, the next is short enough to buffer the stream. */
  private static final int SHORT_ROUND_PAGES = 8;

  private static final int MAX_ROUNDS = 8;

  private final ReplicationContext context;
  private final Replica replica;
  private final ShardStorage storage;
  private final Follower follower;
  private boolean started;
  private boolean copying;
  private boolean indexFull;
  private int consecutiveFailures;
  private boolean closed;
  private long nextAttemptNanos;

  /** What the stream had matched when the last attempt was due. */
  private long streamedSequence = -1;

  /** The range of the latest round, or null. */
  private @Nullable ChangeRange copiedRange;

  /** False once the writes have outrun a round. All that remains to copy was written since. */
  private boolean paced = true;

  Learner(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    this.storage = replica.getStorage();
    this.follower = replica.getFollower();
    ShardConfiguration configuration = replica.getConfiguration();
    if (configuration.epoch() == configuration.recoveries().lineage().getFirstEpoch()
        && configuration.members().size() == 1
        && !configuration.witnesses().isEmpty()) {
      nextAttemptNanos = context.loop().getNanoTime() + DELAY_AFTER_RECOVERY_NANOS;
    }
  }

  @Override
  public void evaluateMembership() {
    long nowNanos = context.loop().getNanoTime();
    if (nowNanos >= nextAttemptNanos && follower.getMatchedSequence() > streamedSequence) {
      // A stream that advances supplies every record.
      streamedSequence = follower.getMatchedSequence();
      nextAttemptNanos = nowNanos + RETRY_INTERVAL_NANOS;
    }
    if (nowNanos >= nextAttemptNanos
        && !copying
        && !context.detector().isQuarantined()
        && !context.gracefulShutdown().hasStarted()
        && tryStart()) {
      copying = true;
      new Attempt().startRound();
    }
  }

  @Override
  public boolean hasTickWork() {
    return !copying;
  }

  /** The first attempt of a planned move waits for the throttle. */
  private boolean tryStart() {
    started =
        started || replica.getConfiguration().lacksCopies() || context.throttle().tryPlannedStep();
    return started;
  }

  @Override
  public void onMessage(Peer sender, ShardMessage message) {
    follower.onMessage(sender, message);
    if (message instanceof StartStream && follower.hasGap()) {
      nextAttemptNanos = 0;
      evaluateMembership();
    }
  }

  @Override
  public void onConnected(Peer peer) {
    follower.onConnected(peer);
  }

  @Override
  public void onDurable() {
    follower.sendAcknowledgment();
  }

  @Override
  public void close() {
    closed = true;
    if (follower.hasGap()) {
      follower.abandonStream();
    }
  }

  /** Returns whether the last page was refused because of {@code log-index-size}. */
  boolean isIndexFull() {
    return indexFull;
  }

  private boolean checkIndexCapacity(ChangePage page) {
    boolean wasFull = indexFull;
    indexFull = !storage.hasIndexCapacityFor(page);
    if (indexFull && !wasFull) {
      LOGGER.warn(
          "Cannot copy the new logs of shard={}: log-index-size={} is exceeded",
          replica.getShard(),
          context.storage().getIndexMemory().getLimitBytes());
    }
    return !indexFull;
  }

  private @Nullable Peer findPrimary() {
    return context.peers().findPeer(replica.getConfiguration().getPrimary());
  }

  /** Returns a running member to copy from: a random healthy backup, or else the primary. */
  private @Nullable Peer selectSource(boolean includePrimary) {
    ShardConfiguration configuration = replica.getConfiguration();
    List<Peer> sources = new ArrayList<>();
    for (Member member : configuration.members().reversed()) {
      Peer peer = context.peers().findPeer(member);
      boolean eligible =
          includePrimary || sources.isEmpty() || !member.equals(configuration.getPrimary());
      if (eligible && peer != null && peer.isConnected() && peer.getStatus() != PeerStatus.FAILED) {
        sources.add(peer);
      }
    }
    return sources.isEmpty()
        ? null
        : sources.get(context.loop().getRandom().nextInt(sources.size()));
  }

  /** Consecutive rounds. */
  private final class Attempt {
    private int roundCount;
    private int pageCount;

    void startRound() {
      // Only the primary's commit point is certain to have reached the start of its stream.
      Peer source = follower.hasGap() ? findPrimary() : selectSource(consecutiveFailures > 0);
      roundCount++;
      pageCount = 0;
      if (closed || source == null) {
        finish(false);
      } else if (storage.getTransfer() != null) {
        LOGGER.debug("Resuming the transfer of shard={} from {}", replica.getShard(), source);
        fetchNextPage(source);
      } else {
        context
            .transfers()
            .fetchSnapshot(
                source,
                replica.getShard(),
                selectPriority(),
                snapshot -> onSnapshot(source, snapshot));
      }
    }

    /** A second round follows the first of every shard, so that no commit waits for a bulk copy. */
    private Throttle.Priority selectPriority() {
      if (roundCount > 2 || follower.hasGap()) {
        return Throttle.Priority.CONTINUATION;
      }
      return replica.getConfiguration().members().size() == 1
          ? Throttle.Priority.URGENT_START
          : Throttle.Priority.START;
    }

    private void onSnapshot(Peer source, @Nullable ShardSnapshot snapshot) {
      if (closed || snapshot == null) {
        finish(false);
        return;
      }
      if (snapshot.position().sequence() > storage.getCommitSequence()) {
        paced &=
            copiedRange == null
                || TransferSource.computeLag(copiedRange, snapshot.position().sequence())
                    < TransferSource.MAX_PACED_LAG;
        storage.beginTransfer(snapshot);
      }
      fetchNextPage(source);
    }

    private void fetchNextPage(Peer source) {
      ShardStorage.Transfer transfer = storage.getTransfer();
      if (transfer == null) {
        endRound();
      } else if (!context.detector().getFullDisks().hasRoomToCopy(replica.getConfiguration())) {
        finish(false);
      } else {
        copiedRange = transfer.remaining();
        context
            .transfers()
            .fetchChanges(
                source,
                replica.getShard(),
                transfer.remaining(),
                paced,
                page -> onPage(source, page));
      }
    }

    private void onPage(Peer source, @Nullable ChangePage page) {
      if (closed
          || page == null
          || !storage.tryLoadLogStates(page.changes())
          || !checkIndexCapacity(page)) {
        finish(false);
        return;
      }
      // A stream may have carried the commit point past the snapshot meanwhile.
      if (storage.getTransfer() != null) {
        storage.addTransferPage(page);
      }
      pageCount++;
      fetchNextPage(source);
    }

    private void endRound() {
      boolean hadGap = follower.hasGap();
      follower.tryMatch();
      if (roundCount < MAX_ROUNDS
          && (follower.hasGap() || (!hadGap && pageCount > SHORT_ROUND_PAGES))) {
        startRound();
        return;
      }
      Peer primary = findPrimary();
      if (!hadGap && primary != null) {
        primary.send(new RequestStream(replica.getShard()));
      }
      finish(true);
    }

    private void finish(boolean succeeded) {
      copying = false;
      replica.activate();
      consecutiveFailures = succeeded ? 0 : consecutiveFailures + 1;
      nextAttemptNanos = context.loop().getNanoTime() + RETRY_INTERVAL_NANOS;
    }
  }
}
