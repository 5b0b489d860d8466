package io.gemlog.replication.recovery;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.cluster.DiskSpace;
import io.gemlog.protocol.message.PeerMessage.Inventory;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.StoredChange;
import io.gemlog.replication.Replica;
import io.gemlog.replication.ReplicationContext;
import io.gemlog.replication.repair.PartialRepair;
import io.gemlog.replication.witness.Segment;
import io.gemlog.storage.ChunkId;
import io.gemlog.storage.ShardStorage;
import io.gemlog.storage.ShardStorage.DamagedRange;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a salvage by removing the damaged blocks of its replica, which no learner could copy. The
 * index holds no names, so the surviving changes go to a new copy, which then replaces the
 * replica's logs in one step. After any failure, the replica stays as it is. Owned by the loop.
 */
final class ReplicaRebuild implements PartialRepair.Listener, ShardStorage.Callback<ChangePage> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRebuild.class);

  private final ReplicationContext context;
  private final int shard;
  private final ShardStorage damaged;
  private final ShardStorage copy;
  private final LogRewriter rewriter;
  private final RecordClassifier classifier;
  private final PartialRepair repair;
  private final List<StoredInterval> intervals;
  private final Runnable onFinished;

  /** The chunks for which the other servers have been asked. */
  private final Set<ChunkId> abandonedChunks = new HashSet<>();

  private final Deque<StoredChange> pendingChanges = new ArrayDeque<>();

  /** Null after the last page. */
  private @Nullable ChangeRange remaining;

  private @Nullable LogName currentLog;
  private boolean closed;

  /** {@code onFinished} runs once the new copy is durable, or after a failure. */
  ReplicaRebuild(
      ReplicationContext context,
      Replica replica,
      Map<Integer, Inventory> inventories,
      Seal seal,
      RecordClassifier classifier,
      Runnable onFinished) {
    this.context = context;
    this.shard = replica.getShard();
    this.damaged = replica.getStorage();
    this.copy = context.storage().openShard(Segment.getScratchKey(shard));
    this.rewriter = new LogRewriter(damaged, copy, seal);
    this.classifier = classifier;
    this.repair = new PartialRepair(context, replica, /* salvaging= */ true, this);
    this.intervals =
        StoredInterval.listAll(inventories, damaged, replica.getConfiguration().recoveries())
            .stream()
            .filter(interval -> !interval.isInReplicaOf(context.self().serverId()))
            .toList();
    this.onFinished = onFinished;
    this.remaining = new ChangeRange(0, damaged.getCommitSequence(), null, null);
  }

  void start() {
    readPage();
  }

  void close() {
    if (!closed) {
      closed = true;
      repair.close();
      context.storage().dropShard(Segment.getScratchKey(shard));
    }
  }

  private void readPage() {
    if (closed) {
      return;
    }
    if (context.storage().getDiskSpace() == DiskSpace.EXHAUSTED) {
      onFailure("the disk has no space for a second copy");
    } else {
      damaged.readIntactChanges(
          requireNonNull(remaining), abandonedChunks, context.settings().transferPageBytes(), this);
    }
  }

  @Override
  public void onResult(ChangePage page) {
    pendingChanges.addAll(page.changes());
    remaining =
        page.last()
            ? null
            : requireNonNull(remaining).resumeAfter(pendingChanges.getLast().getKey());
    copyChanges();
  }

  /** The scan has reached a damaged block, whose changes all follow those copied so far. */
  @Override
  public void onUnavailable(String reason) {
    for (DamagedRange range : damaged.getDamagedRanges()) {
      if (abandonedChunks.add(range.chunkId())) {
        repair.restoreRange(range.range(), intervals);
        return;
      }
    }
    onFailure(reason);
  }

  @Override
  public void onUnprovenRecord(ShardRecord record) {
    if (!classifier.isReplaced(record.getPosition())) {
      rewriter.addUnconfirmedRecord(record);
    }
  }

  @Override
  public void onComplete() {
    readPage();
  }

  @Override
  public void onFailure(String reason) {
    if (!closed) {
      LOGGER.error("The salvage keeps the damaged blocks of shard={}: {}", shard, reason);
      close();
      onFinished.run();
    }
  }

  private void copyChanges() {
    while (!closed) {
      StoredChange next = pendingChanges.peekFirst();
      if (next != null && (currentLog == null || next.change().name().equals(currentLog))) {
        currentLog = next.change().name();
        rewriter.addChange(pendingChanges.removeFirst());
        continue;
      }
      if (next == null && remaining != null) {
        context.transfers().runWhenWritable(this::readPage);
        return;
      }
      LogName name = currentLog == null ? rewriter.findUnfinishedLog() : currentLog;
      currentLog = null;
      if (name == null) {
        replaceLogs();
      } else if (rewriter.finishEntries(name) && !tryResetState(name, damaged)) {
        return;
      }
    }
  }

  /** Returns false if the properties must be read first. The copy then continues by itself. */
  private boolean tryResetState(LogName name, ShardStorage source) {
    LogProperties properties = source.findProperties(name);
    if (properties != null) {
      rewriter.resetState(name, properties);
      return true;
    }
    source.loadProperties(
        name,
        new ShardStorage.Callback<>() {
          @Override
          public void onResult(LogName loaded) {
            resumeAtReset(name, source);
          }

          @Override
          public void onUnavailable(String reason) {
            if (source.equals(damaged)) {
              resumeAtReset(name, copy);
            } else {
              onFailure(reason);
            }
          }
        });
    return false;
  }

  private void resumeAtReset(LogName name, ShardStorage source) {
    if (!closed && tryResetState(name, source)) {
      copyChanges();
    }
  }

  private void replaceLogs() {
    LOGGER.warn(
        "Giving up the damaged blocks in chunkCount={} of shard={}", abandonedChunks.size(), shard);
    context.storage().swapLogs(shard, Segment.getScratchKey(shard));
    close();
    context.storage().sync(onFinished);
  }
}
