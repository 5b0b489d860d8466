package io.gemlog.storage;

import io.gemlog.protocol.cluster.DiskSpace;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.cluster.IndexSpace;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.runtime.NodeFailureException;
import io.gemlog.storage.io.DataDirectory;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The durable state of one data server. Only its event loop may call it, and no call blocks.
 *
 * <p>Changes to all shards go through one write-ahead log, and become durable in the order in which
 * they were made: a crash keeps a prefix. A sync starts by itself after the current batch of input.
 * A failed write or sync is never retried; it stops the node with a {@link NodeFailureException}.
 */
public interface Storage {
  /** The worker that writes the write-ahead log. Every append waits for it. */
  String LOG_WORKER_NAME = "wal";

  String FLUSH_WORKER_NAME = "flush";

  /** The worker that merges, scrubs and deletes files, and creates the log's segments. */
  String MAINTENANCE_WORKER_NAME = "maintenance";

  String READ_WORKER_NAME = "read";
  String LISTING_WORKER_NAME = "listing";
  String TRANSFER_WORKER_NAME = "transfer";
  String PROPERTY_WORKER_NAME = "properties";

  /** The workers that should not take a core from the event loop. No append waits for them. */
  List<String> BACKGROUND_WORKER_NAMES =
      List.of(
          FLUSH_WORKER_NAME,
          MAINTENANCE_WORKER_NAME,
          READ_WORKER_NAME,
          LISTING_WORKER_NAME,
          TRANSFER_WORKER_NAME);

  /** Returns whether the storage reads that file at random offsets, and does its own read-ahead. */
  static boolean isReadAtRandom(String fileName) {
    return fileName.startsWith(DataDirectory.RUN_PREFIX)
        || fileName.startsWith(DataDirectory.PROPERTIES_PREFIX);
  }

  /** Receives events on the event loop, never from within a call on the storage. */
  interface Listener {
    /** The durable sequence of {@code shard} has risen. */
    void onShardDurable(int shard);

    /** Stored changes failed their checksum: see {@link ShardStorage#getDamagedRanges}. */
    void onShardDamaged(int shard);
  }

  void setListener(Listener listener);

  /** Returns what recovery found. Everything that it found has been synced. */
  DiskState getRecoveredState();

  /**
   * Returns the incarnation from which on, by the boot marker or a clean shutdown, the disk
   * provably has everything that was synced to it. It is at most that of this process.
   */
  long getFirstCompleteIncarnation();

  /**
   * Returns whether the boot marker shows that a copy has replaced this disk since the last
   * incarnation began.
   */
  boolean isOtherCopy();

  /** Writes the incarnation, which also clears the clean-shutdown and damaged marks. */
  void writeIncarnation(long incarnation);

  /**
   * Records the branch of the history of {@code shard} that this server follows, whether or not it
   * holds a replica. That starts no sync, but is durable no later than the next change.
   */
  void writeBranchId(int shard, long branchId);

  /** Returns the last id that {@link #writeBranchId} got for {@code shard}, or 0. */
  long getBranchId(int shard);

  /**
   * Stores an opaque change of the server's view, after the earlier ones or in place of them. That
   * starts no sync, but is durable no later than the next change. The caller bounds their size.
   */
  void writeViewFrame(byte[] frame, boolean replacesAll);

  /** Returns the frames of {@link #writeViewFrame}, oldest first. */
  List<byte[]> getViewFrames();

  /** Returns the storage of {@code shard}, which is empty if the server holds nothing of it. */
  ShardStorage openShard(int shard);

  /** Returns the shards that were recovered or opened, and not dropped. */
  List<Integer> getShards();

  /** Deletes everything of {@code shard}. Its {@link ShardStorage} must not be used again. */
  void dropShard(int shard);

  /**
   * Atomically swaps the logs of two shards. Each keeps its records, positions and sessions.
   * Neither may have committed a record since its last call for a transfer.
   */
  void swapLogs(int shard, int otherShard);

  /** Returns the last map with splits that {@link #applyShardMap} got, or an empty one. */
  ShardMap getShardMap();

  /**
   * Atomically applies the splits of {@code map} that this disk has not seen, without copying a
   * log. The replica of a parent keeps only the logs of its new range. Each child for which {@code
   * needsReplica} holds gets the logs of its own range, and the same records, positions, sessions
   * and transfer. If {@code map} omits earlier splits, the disk must hold none of their shards.
   *
   * @return the children that got a replica
   */
  List<Integer> applyShardMap(ShardMap map, IntPredicate needsReplica);

  /** Runs {@code callback} after a sync, begun after this call, that covers all earlier changes. */
  void sync(Runnable callback);

  /** Starts a sync if a commit point or a branch id has changed, or a page is waiting. */
  void syncCommitPoints();

  /**
   * Returns the durable end of the write-ahead log, comparable to {@link DiskState#logPosition}.
   */
  long getDurableLogPosition();

  /**
   * Returns how long the write and sync of the log in progress have taken so far, or for how long
   * flushes or reads have stalled, or 0.
   */
  long getStallNanos();

  /** Returns a moving average of the time that recent syncs took. */
  long getSyncLatencyNanos();

  /** Returns whether even newly written data is unreadable, so that no repair helps. */
  boolean hasFailingReads();

  /**
   * Returns whether flushing has fallen behind. The caller then adds no avoidable work. If it falls
   * further behind, the storage delays syncs, which slows the primaries that feed it.
   */
  boolean isOverloaded();

  StorageMemory getMemory();

  /** Returns the memory that the logs of all replicas take while they are idle. */
  MemoryAccount getIndexMemory();

  /** Returns the state of {@link #getIndexMemory}. The caller limits what it adds. */
  IndexSpace getIndexSpace();

  /** Returns the state of the disk as of at most a second ago. The caller limits what it adds. */
  DiskSpace getDiskSpace();

  /** Returns the bytes that can be added before the disk is full, or 0 while it is. */
  long getDiskHeadroomBytes();

  /**
   * Starts to remove from every file what the commits and drops so far have made obsolete.
   *
   * @return the {@link ErasureStatus#completedPass} at which that is done
   */
  long requestErasure();

  ErasureStatus getErasureStatus();

  /** Syncs, marks the shutdown as clean, then runs {@code onClosed}. No change may follow. */
  void close(Runnable onClosed);
}
