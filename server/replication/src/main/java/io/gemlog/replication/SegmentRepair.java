package io.gemlog.replication;

import io.gemlog.protocol.cluster.DiskSpace;
import io.gemlog.protocol.cluster.IndexSpace;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.transfer.Throttle;
import io.gemlog.storage.ShardStorage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the damaged records of this server's segments by a replica that has committed them.
 * Members keep no committed records, so it copies the shard from one, as a {@link Learner} would. A
 * recovery then starts at that replica, and needs only the later records. Owned by the loop.
 */
final class SegmentRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentRepair.class);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final ReplicationContext context;
  private final Replica replica;

  private @Nullable Attempt attempt;
  private long nextAttemptNanos;

  SegmentRepair(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    this.nextAttemptNanos = context.loop().getNanoTime();
  }

  void onTick(long nowNanos) {
    if (attempt != null || nowNanos < nextAttemptNanos || !mayCopy() || !hasUncopiedDamage()) {
      return;
    }
    List<Member> members = replica.getConfiguration().members();
    Peer source =
        context.peers().findPeer(members.get(context.loop().getRandom().nextInt(members.size())));
    if (source != null) {
      attempt = new Attempt(source);
      attempt.fetchNext();
    }
  }

  /** Discards the reply to any fetch in progress. It must precede each change of the role. */
  void cancelAttempt() {
    if (attempt != null) {
      attempt.finish();
    }
  }

  /** In any other role, and on a restarted member, other code decides what the replica holds. */
  private boolean mayCopy() {
    ShardConfiguration configuration = replica.getConfiguration();
    int serverId = context.self().serverId();
    return replica.getRole() instanceof Retired
        && configuration.involvesServer(serverId)
        && configuration.findMember(serverId) == null
        && replica.isUsable()
        && context.storage().getDiskSpace() == DiskSpace.AMPLE
        && context.storage().getIndexSpace() == IndexSpace.AMPLE;
  }

  private boolean hasUncopiedDamage() {
    return context.segments().hasDamageAfter(replica.getConfiguration(), replica.getStorage());
  }

  /** One transfer, or the rest of an interrupted one. */
  private final class Attempt {
    private final ShardStorage storage = replica.getStorage();
    private final Peer source;
    private boolean finished;

    Attempt(Peer source) {
      this.source = source;
    }

    void fetchNext() {
      ShardStorage.Transfer transfer = storage.getTransfer();
      int shard = replica.getShard();
      if (transfer == null) {
        context.transfers().fetchSnapshot(source, shard, Throttle.Priority.START, this::onSnapshot);
      } else {
        context.transfers().fetchChanges(source, shard, transfer.remaining(), this::onPage);
      }
    }

    private void onSnapshot(@Nullable ShardSnapshot snapshot) {
      if (isCancelled()
          || snapshot == null
          || snapshot.position().sequence() <= storage.getCommitSequence()) {
        finish();
      } else {
        storage.beginTransfer(snapshot);
        fetchNext();
      }
    }

    private void onPage(@Nullable ChangePage page) {
      if (isCancelled() || page == null) {
        finish();
        return;
      }
      storage.addTransferPage(page);
      if (page.last()) {
        LOGGER.info(
            "Copied shard={} through {} to replace the damaged records of a segment",
            replica.getShard(),
            storage.getCommitPosition());
        finish();
      } else {
        fetchNext();
      }
    }

    private boolean isCancelled() {
      return finished || !mayCopy();
    }

    private void finish() {
      if (!finished) {
        finished = true;
        attempt = null;
        nextAttemptNanos = context.loop().getNanoTime() + RETRY_INTERVAL_NANOS;
      }
    }
  }
}
