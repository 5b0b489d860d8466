package io.gemlog.replication.repair;

import io.gemlog.protocol.cluster.DiskSpace;
import io.gemlog.protocol.cluster.IndexSpace;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.replication.Replica;
import io.gemlog.replication.ReplicationContext;
import io.gemlog.replication.Retired;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.recovery.StoredInterval;
import io.gemlog.replication.transfer.Throttle;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.ShardStorage.DamagedRange;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the damaged records of this server's segments by a replica that has committed them.
 * Members keep no committed records, so it copies the shard from one, as a {@code Learner} would. A
 * recovery then starts at that replica, and needs only the later records. Owned by the loop.
 *
 * <p>It also repairs that replica. The source omits what its trims and deletes have made obsolete,
 * so a chunk is retired only after a later snapshot of the same source has been copied.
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
      attempt.restoreNextRange();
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
    return !replica.getStorage().getDamagedRanges().isEmpty()
        || context.segments().hasDamageAfter(replica.getConfiguration(), replica.getStorage());
  }

  /** The changes of the damaged chunks and one transfer, or the rest of an interrupted transfer. */
  private final class Attempt implements PartialRepair.Listener {
    private final ShardStorage storage = replica.getStorage();
    private final PartialRepair partialRepair =
        new PartialRepair(context, replica, /* salvaging= */ false, this);
    private final List<DamagedRange> ranges =
        storage.getTransfer() == null ? storage.getDamagedRanges() : List.of();
    private final Iterator<DamagedRange> unrestoredRanges = ranges.iterator();
    private final Peer source;
    private boolean finished;

    Attempt(Peer source) {
      this.source = source;
    }

    void restoreNextRange() {
      if (isCancelled()) {
        finish();
      } else if (unrestoredRanges.hasNext()) {
        ChangeRange range = unrestoredRanges.next().range();
        StoredInterval interval =
            new StoredInterval(source.getMember().serverId(), null, 0, range.throughSequence());
        partialRepair.restoreRange(range, List.of(interval));
      } else {
        fetchNext();
      }
    }

    @Override
    public void onComplete() {
      restoreNextRange();
    }

    @Override
    public void onFailure(String reason) {
      finish();
    }

    private void fetchNext() {
      ShardStorage.Transfer transfer = storage.getTransfer();
      int shard = replica.getShard();
      if (transfer == null) {
        context.transfers().fetchSnapshot(source, shard, Throttle.Priority.START, this::onSnapshot);
      } else {
        context.transfers().fetchChanges(source, shard, transfer.remaining(), this::onPage);
      }
    }

    private void onSnapshot(@Nullable ShardSnapshot snapshot) {
      if (isCancelled() || snapshot == null) {
        finish();
      } else if (snapshot.position().sequence() <= storage.getCommitSequence()) {
        retireChunks();
      } else {
        storage.beginTransfer(snapshot);
        fetchNext();
      }
    }

    private void onPage(@Nullable ChangePage page) {
      if (isCancelled() || page == null || !storage.tryLoadLogStates(page.changes())) {
        finish();
        return;
      }
      storage.addTransferPage(page);
      if (page.last()) {
        LOGGER.info(
            "Copied shard={} through {} to replace damaged records",
            replica.getShard(),
            storage.getCommitPosition());
        retireChunks();
      } else {
        fetchNext();
      }
    }

    private void retireChunks() {
      if (!ranges.isEmpty()) {
        LOGGER.info("Repairing chunkCount={} of shard={}", ranges.size(), replica.getShard());
      }
      ranges.forEach(range -> storage.repairRange(range, List.of()));
      finish();
    }

    private boolean isCancelled() {
      return finished || !mayCopy();
    }

    private void finish() {
      if (!finished) {
        finished = true;
        partialRepair.close();
        attempt = null;
        nextAttemptNanos = context.loop().getNanoTime() + RETRY_INTERVAL_NANOS;
      }
    }
  }
}
