package io.gemlog.replication;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.message.PeerMessage.Inventory;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.SegmentRange;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.witness.SegmentCallback;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Restores whatever the servers of a fenced shard hold of a damaged range. Unlike {@link
 * DamageRepair}, it also uses segments, and replicas that end within the range, so the result may
 * be incomplete. Owned by the loop.
 */
final class PartialRepair {
  private static final int MAX_CONSECUTIVE_FAILURES = 20;
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Receives the results. */
  interface Listener {
    void onUncommittedRecord(ShardRecord record);

    void onComplete();

    void onFailure(String reason);
  }

  private record Fetch(Member holder, Runnable action) {}

  private final ReplicationContext context;
  private final Replica replica;
  private final Map<Integer, Inventory> inventories;
  private final SegmentFetcher.PageReader segmentReader;
  private final Listener listener;

  /** The first is in progress. */
  private final Deque<Fetch> fetches = new ArrayDeque<>();

  private int failureCount;
  private boolean closed;

  PartialRepair(
      ReplicationContext context,
      Replica replica,
      Map<Integer, Inventory> inventories,
      SegmentFetcher.PageReader segmentReader,
      Listener listener) {
    this.context = context;
    this.replica = replica;
    this.inventories = inventories;
    this.segmentReader = segmentReader;
    this.listener = listener;
  }

  /** The previous range must be complete. */
  void restoreRange(ChangeRange range) {
    inventories.forEach(
        (serverId, inventory) ->
            addFetches(context.view().getServer(serverId).toMember(), inventory, range));
    startNextFetch();
  }

  void close() {
    closed = true;
  }

  private void addFetches(Member holder, Inventory inventory, ChangeRange range) {
    RecoveryHistory recoveries = replica.getConfiguration().recoveries();
    List<SegmentRange> segments = new ArrayList<>(inventory.segments());
    Position commit = inventory.commit();
    if (!holder.equals(context.self()) && !recoveries.excludesPosition(commit)) {
      segments.add(new SegmentRange(SegmentRange.REPLICA_SLOT, commit, commit, inventory.tail()));
      if (commit.sequence() > range.afterSequence()) {
        fetches.add(createChangeFetch(holder, range.limitToSequence(commit.sequence())));
      }
    }
    for (SegmentRange segment : segments) {
      ChangeRange stored = range.limitToSequence(segment.tail().sequence());
      long afterSequence = Math.max(range.afterSequence(), segment.start().sequence());
      if (afterSequence < stored.throughSequence()
          && !recoveries.excludesPosition(segment.commit())) {
        fetches.add(
            createRecordFetch(new SegmentFetcher.Source(holder, segment), stored, afterSequence));
      }
    }
  }

  private Fetch createChangeFetch(Member holder, ChangeRange range) {
    return new Fetch(
        holder,
        () -> {
          Peer peer = context.peers().findPeer(holder);
          if (peer == null) {
            retryFetch();
          } else {
            context
                .transfers()
                .fetchChanges(peer, replica.getShard(), range, page -> onPage(holder, range, page));
          }
        });
  }

  private void onPage(Member holder, ChangeRange range, @Nullable ChangePage page) {
    if (page == null) {
      retryFetch();
    } else {
      completeFetch(
          page.changes(),
          page.last()
              ? null
              : createChangeFetch(holder, range.resumeAfter(page.changes().getLast().getKey())));
    }
  }

  private Fetch createRecordFetch(
      SegmentFetcher.Source source, ChangeRange range, long afterSequence) {
    SegmentCallback callback =
        new SegmentCallback() {
          @Override
          public void onResult(List<ShardRecord> records) {
            onRecords(source, range, records);
          }

          @Override
          public void onUnavailable(String reason) {
            retryFetch();
          }

          @Override
          public void onUnreadable() {
            retryFetch();
          }
        };
    return new Fetch(
        source.holder(), () -> segmentReader.readPage(source, afterSequence, callback));
  }

  private void onRecords(
      SegmentFetcher.Source source, ChangeRange range, List<ShardRecord> records) {
    if (closed) {
      return;
    }
    List<StoredChange> committed = new ArrayList<>();
    for (ShardRecord record : records) {
      StoredChange stored =
          record.change() instanceof LogChange change
              ? new StoredChange(record.sequence(), change)
              : null;
      if (stored == null || !range.containsKey(stored.getKey())) {
        continue;
      }
      if (record.sequence() <= source.range().commit().sequence()) {
        committed.add(stored);
      } else if (isWithinLog(stored)) {
        listener.onUncommittedRecord(record);
      }
    }
    long lastSequence = records.getLast().sequence();
    completeFetch(
        committed,
        lastSequence < range.throughSequence()
            ? createRecordFetch(source, range, lastSequence)
            : null);
  }

  private boolean isWithinLog(StoredChange stored) {
    return stored.sequence() <= replica.getStorage().getLogSequence(stored.change().name());
  }

  private void completeFetch(List<StoredChange> changes, @Nullable Fetch continuation) {
    if (closed) {
      return;
    }
    replica.getStorage().restoreChanges(changes.stream().filter(this::isWithinLog).toList());
    failureCount = 0;
    fetches.removeFirst();
    if (continuation != null) {
      fetches.addFirst(continuation);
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
      fetches.getFirst().action().run();
    }
  }
}
