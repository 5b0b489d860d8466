package io.gemlog.replication;

import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.replication.peer.Peer;
import io.gemlog.storage.ShardStorage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica that missed a salvage, and has committed beyond the sealed tail. The members may hold
 * later changes still, from a partial transfer. It adds those to its own, so that a second salvage
 * from it hides nothing that readers have seen.
 */
final class SealExtender implements ReplicaRole {
  private static final Logger LOGGER = LoggerFactory.getLogger(SealExtender.class);

  private final ReplicationContext context;
  private final Replica replica;
  private final ShardStorage storage;
  private final RecoveryPoint recovery;
  private boolean fetching;
  private boolean closed;

  SealExtender(ReplicationContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    this.storage = replica.getStorage();
    this.recovery = replica.getConfiguration().recovery();
  }

  @Override
  public void onTick(long nowNanos) {
    Peer source = context.peers().findPeer(replica.getConfiguration().getPrimary());
    if (fetching
        || source == null
        || recovery.isExtendedBy(replica.getHistory().getCommitPosition())) {
      return;
    }
    context.peers().openTemporaryLink(source);
    if (source.isConnected()) {
      Position target = recovery.getExtendedPosition(replica.getHistory().getCommitPosition());
      ShardStorage.Transfer transfer = storage.getTransfer();
      if (transfer == null || !transfer.snapshot().position().equals(target)) {
        LOGGER.debug("Merging the sealed shard={} into a longer replica", replica.getShard());
        storage.beginTransfer(new ShardSnapshot(target, storage.getSessions().encode()));
      }
      fetchNextPage(source);
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  private void fetchNextPage(Peer source) {
    ShardStorage.Transfer transfer = storage.getTransfer();
    fetching = transfer != null;
    if (transfer == null) {
      context.peers().closeTemporaryLink(source);
      return;
    }
    long afterSequence = RecoveryPoint.getRecordSequence(replica.getHistory().getCommitPosition());
    ChangeRange range =
        new ChangeRange(
            afterSequence,
            recovery.getSealedPosition().sequence(),
            transfer.remaining().afterKey(),
            null);
    context
        .transfers()
        .fetchChanges(source, replica.getShard(), range, page -> onPage(source, page));
  }

  private void onPage(Peer source, @Nullable ChangePage page) {
    fetching = false;
    if (!closed && page != null) {
      storage.addTransferPage(page);
      fetchNextPage(source);
    }
  }
}
