package io.gemlog.replication;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.cluster.RecoveryPoint;
import io.gemlog.protocol.shard.ChangeKey;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.replication.peer.Peer;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica that missed a salvage, and has committed beyond the sealed tail. It merges the sealed
 * contents into its own, so that a second salvage from it lowers no log's first or last entry
 * number.
 *
 * <p>Either side may hold a partial transfer. The members can therefore have changes beyond this
 * replica's commit point, and either side can lack entries that a lost trim or delete removed.
 */
final class SealExtender implements ReplicaRole {
  private static final Logger LOGGER = LoggerFactory.getLogger(SealExtender.class);

  private final ReplicationContext context;
  private final Replica replica;
  private final ShardStorage storage;
  private final RecoveryPoint recovery;

  /** The sealed states of the logs that are not yet merged: between pages, at most one. */
  private final Map<LogName, LogState> sealedStates = new LinkedHashMap<>();

  /** Null until the merge begins. A restart begins it again, since it loses the states. */
  private @Nullable ChangeRange remaining;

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
      if (remaining == null) {
        LOGGER.debug("Merging the sealed shard={} into a longer replica", replica.getShard());
        Position target = recovery.getExtendedPosition(replica.getHistory().getCommitPosition());
        storage.beginTransfer(new ShardSnapshot(target, storage.getSessions().encode()));
        remaining = new ChangeRange(0, recovery.getSealedPosition().sequence(), null, null);
      }
      fetchPage(source, remaining);
    }
  }

  @Override
  public void close() {
    closed = true;
  }

  private void fetchPage(Peer source, ChangeRange range) {
    remaining = range;
    fetching = true;
    context
        .transfers()
        .fetchChanges(source, replica.getShard(), range, page -> onPage(source, range, page));
  }

  private void onPage(Peer source, ChangeRange range, @Nullable ChangePage page) {
    fetching = false;
    if (closed || page == null) {
      return;
    }
    addLaterChanges(page.changes());
    if (page.last()) {
      storage.addTransferPage(new ChangePage(takeResets(null), true));
      context.peers().closeTemporaryLink(source);
    } else {
      ChangeKey lastKey = page.changes().getLast().getKey();
      storeChanges(takeResets(lastKey.name()));
      fetchPage(source, range.resumeAfter(lastKey));
    }
  }

  private void addLaterChanges(List<StoredChange> changes) {
    for (StoredChange stored : changes) {
      LogName name = stored.change().name();
      LogState previous = sealedStates.getOrDefault(name, LogState.NEVER_WRITTEN);
      sealedStates.put(name, stored.change().applyTo(previous));
    }
    long commitSequence = RecoveryPoint.getRecordSequence(replica.getHistory().getCommitPosition());
    storeChanges(changes.stream().filter(stored -> stored.sequence() > commitSequence).toList());
  }

  /**
   * Returns the changes that raise the logs to their sealed entry numbers, except for {@code
   * incompleteName}. They hide only entries that a committed trim or delete had removed, since a
   * transfer omits no others.
   */
  private List<StoredChange> takeResets(@Nullable LogName incompleteName) {
    List<StoredChange> resets = new ArrayList<>();
    sealedStates.forEach(
        (name, sealedState) -> {
          LogState own = storage.getLogState(name);
          if (!name.equals(incompleteName)
              && (sealedState.firstEntryNumber() > own.firstEntryNumber()
                  || sealedState.lastEntryNumber() > own.lastEntryNumber())) {
            LOGGER.debug("Raising log={} from {} to the sealed {}", name, own, sealedState);
            LogChange reset = new LogChange.Reset(name, mergeStates(own, sealedState));
            resets.add(new StoredChange(storage.getLogSequence(name) + 1, reset));
          }
        });
    sealedStates.keySet().removeIf(name -> !name.equals(incompleteName));
    return resets;
  }

  private static LogState mergeStates(LogState own, LogState sealedState) {
    LogState later = sealedState.lastEntryNumber() >= own.lastEntryNumber() ? sealedState : own;
    long firstEntryNumber = Math.max(own.firstEntryNumber(), sealedState.firstEntryNumber());
    return new LogState(
        later.exists(), firstEntryNumber, later.lastEntryNumber(), later.properties());
  }

  private void storeChanges(List<StoredChange> changes) {
    if (!changes.isEmpty()) {
      storage.addTransferPage(new ChangePage(changes, false));
    }
  }
}
