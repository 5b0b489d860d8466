package io.gemlog.replication.repair;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.SegmentRange;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.replication.Replica;
import io.gemlog.replication.ReplicationContext;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.recovery.StoredInterval;
import io.gemlog.replication.transfer.TransferClient;
import io.gemlog.replication.witness.SegmentCallback;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Restores the changes of a damaged range from several {@link StoredInterval}s. Owned by the loop.
 */
public final class PartialRepair implements SegmentCallback {
  private static final int MAX_CONSECUTIVE_FAILURES = 20;
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Receives the results. */
  public interface Listener {
    void onComplete();

    void onFailure(String reason);

    /** While salvaging, receives each record in the range whose commit has no proof. */
    default void onUnprovenRecord(ShardRecord record) {}
  }

  private record Fetch(Member holder, StoredInterval interval, ChangeRange remaining) {}

  private final ReplicationContext context;
  private final Replica replica;
  private final boolean salvaging;
  private final Listener listener;

  /** The first is in progress. */
  private final Deque<Fetch> fetches = new ArrayDeque<>();

  private int failureCount;
  private boolean closed;

  /**
   * While {@code salvaging}, it restores whatever has survived: it skips unreadable records and
   * blocks, and searches the rest of each segment for committed ones.
   */
  public PartialRepair(
      ReplicationContext context, Replica replica, boolean salvaging, Listener listener) {
    this.context = context;
    this.replica = replica;
    this.salvaging = salvaging;
    this.listener = listener;
  }

  /** The previous range must be complete. */
  public void restoreRange(ChangeRange range, List<StoredInterval> intervals) {
    for (StoredInterval interval : intervals) {
      Member holder = context.view().getServer(interval.serverId()).toMember();
      SegmentRange segment = interval.segment();
      long throughSequence =
          salvaging && segment != null ? segment.tail().sequence() : interval.throughSequence();
      ChangeRange part = range.limitToSequences(interval.afterSequence(), throughSequence);
      if (part.afterSequence() < part.throughSequence()) {
        fetches.add(new Fetch(holder, interval, part));
      }
    }
    startNextFetch();
  }

  public void close() {
    closed = true;
  }

  private void onPage(@Nullable ChangePage page) {
    if (page == null) {
      retryFetch();
    } else {
      ChangeRange range = fetches.getFirst().remaining();
      completeFetch(
          page.changes(),
          page.last() ? null : range.resumeAfter(page.changes().getLast().getKey()));
    }
  }

  @Override
  public void onResult(List<ShardRecord> records) {
    if (closed) {
      return;
    }
    ChangeRange range = fetches.getFirst().remaining();
    long provenSequence = fetches.getFirst().interval().throughSequence();
    List<Position> commits = replica.getStorage().getSessions().getEpochCommits();
    List<StoredChange> committed = new ArrayList<>();
    for (ShardRecord record : records) {
      boolean proven = record.sequence() <= provenSequence || isCommitted(record, commits);
      for (LogChange change : record.listLogChanges()) {
        StoredChange stored = new StoredChange(record.sequence(), change);
        if (!range.containsKey(stored.getKey())) {
          continue;
        }
        if (proven) {
          committed.add(stored);
        } else if (!change.name().isSlot()) {
          listener.onUnprovenRecord(record);
        }
      }
    }
    committed.sort(Comparator.comparing(StoredChange::getKey));
    completeFetch(committed, findRangeAfter(range, records.getLast().sequence()));
  }

  private static boolean isCommitted(ShardRecord record, List<Position> commits) {
    return commits.stream()
        .anyMatch(
            commit -> commit.epoch() == record.epoch() && commit.sequence() >= record.sequence());
  }

  private static @Nullable ChangeRange findRangeAfter(ChangeRange range, long sequence) {
    return sequence < range.throughSequence()
        ? range.limitToSequences(sequence, Long.MAX_VALUE)
        : null;
  }

  @Override
  public void onUnavailable(String reason) {
    retryFetch();
  }

  @Override
  public void onUnreadable() {
    if (salvaging) {
      ChangeRange range = fetches.getFirst().remaining();
      completeFetch(List.of(), findRangeAfter(range, range.afterSequence() + 1));
    } else {
      retryFetch();
    }
  }

  private boolean isWithinLog(StoredChange stored) {
    return stored.sequence() <= replica.getStorage().getLogSequence(stored.change().name());
  }

  private void completeFetch(List<StoredChange> changes, @Nullable ChangeRange remaining) {
    if (closed) {
      return;
    }
    if (!replica.getStorage().tryLoadLogStates(changes)) {
      retryFetch();
      return;
    }
    replica
        .getStorage()
        .selectMissingChanges(
            changes.stream().filter(this::isWithinLog).toList(),
            withResultHandler(missing -> storeChanges(missing, remaining)));
  }

  private void storeChanges(List<StoredChange> changes, @Nullable ChangeRange remaining) {
    if (closed) {
      return;
    }
    replica.getStorage().restoreChanges(changes);
    failureCount = 0;
    Fetch fetch = fetches.removeFirst();
    if (remaining != null) {
      fetches.addFirst(new Fetch(fetch.holder(), fetch.interval(), remaining));
    }
    startNextFetch();
  }

  private void retryFetch() {
    failureCount++;
    context.loop().schedule(RETRY_INTERVAL_NANOS, this::startNextFetch);
  }

  private void startNextFetch() {
    if (closed) {
      return;
    }
    if (fetches.isEmpty()) {
      listener.onComplete();
    } else if (failureCount >= MAX_CONSECUTIVE_FAILURES) {
      listener.onFailure(fetches.getFirst().holder() + " may have a copy, but does not supply it");
    } else {
      sendFetch(fetches.getFirst());
    }
  }

  private void sendFetch(Fetch fetch) {
    Peer peer = context.peers().findPeer(fetch.holder());
    SegmentRange segment = fetch.interval().segment();
    TransferClient transfers = context.transfers();
    if (segment != null && fetch.holder().equals(context.self())) {
      transfers.runWhenWritable(
          () ->
              context
                  .segments()
                  .readRecords(
                      replica.getShard(), segment, fetch.remaining().afterSequence(), this));
    } else if (fetch.holder().equals(context.self())) {
      transfers.runWhenWritable(
          () ->
              replica
                  .getStorage()
                  .readIntactChanges(
                      fetch.remaining(),
                      context.settings().transferPageBytes(),
                      withResultHandler(this::onPage)));
    } else if (peer == null) {
      retryFetch();
    } else if (segment == null && salvaging) {
      transfers.fetchIntactChanges(peer, replica.getShard(), fetch.remaining(), this::onPage);
    } else if (segment == null) {
      transfers.fetchChanges(peer, replica.getShard(), fetch.remaining(), this::onPage);
    } else {
      long after = fetch.remaining().afterSequence();
      transfers.runWhenWritable(
          () -> transfers.fetchRecords(peer, replica.getShard(), segment, after, this));
    }
  }
}
