package io.gemlog.server;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Metric;
import io.gemlog.protocol.message.ClientMessage.Write;
import io.gemlog.protocol.shard.LogChange;
import io.gemlog.replication.Primary;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.replication.ServerMetrics;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.MemoryAccount;
import io.gemlog.runtime.MemoryShare;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.Settings;
import io.gemlog.storage.Storage;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides a server's memory for client writes among its shards and clients. A window bounds the
 * uncommitted writes, which keeps the queues to the disk and the backups short. Further writes
 * wait, and credit bounds those. At the memory limit, which clients without credit can reach,
 * writes are refused.
 *
 * <p>Small writes have a window of their own, which their connections share equally. Within that
 * share a write is <em>light</em>, and waits for neither bulk writes nor a flush. Owned by the
 * loop. See journal/admission-under-overload.md.
 */
final class WriteAdmission {
  /** Roughly the heap that a write needs besides its name, properties and entries. */
  private static final int OVERHEAD_BYTES = 256;

  /** The largest small write, and the least share of a connection. */
  private static final int SMALL_BYTES = 4 << 10;

  /** The largest share. A connection with more unacknowledged is importing small entries. */
  private static final int MAX_SHARE_BYTES = 256 << 10;

  /**
   * While flushes are behind, small writes pass at one window a second, and this per connection.
   */
  private static final int MAX_BYPASS_BYTES_PER_SECOND = 1 << 20;

  private static final long MAX_BYPASS_BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int SHARD_DIVISOR = 4;
  private static final int WAITING_DIVISOR = 2;

  /** A primary leaves capacity for the records of other primaries, which cost more to reject. */
  private static final int REPLICAS_PER_PRIMARY = 3;

  /** A shard admits this much, even if the sessions of other shards have exhausted their share. */
  private static final int GUARANTEED_SESSION_BYTES = 16 << 10;

  /** A snapshot with all sessions of a shard must fit in one frame. */
  private static final int MAX_SESSION_BYTES = Limits.MAX_FRAME_BYTES / 4 * 3;

  /** The properties of the logs that have uncommitted changes. */
  final MemoryAccount pendingProperties;

  final ExpiryTimers expiryTimers;
  final SlotDeletePacer slotDeletePacer;
  private final EventLoop loop;
  private final Storage storage;
  private final IndexReserves indexReserves;
  private final ServerMetrics metrics;
  private final IntSupplier shardCount;
  private final int windowBytes;

  /** The waiting and the uncommitted writes. */
  private final MemoryAccount pending;

  private long waitingBytes;

  // The uncommitted writes beyond the shares of their shards, and those of them in stalled shards.
  private long excessBytes;
  private long stalledBytes;

  private int queueCount;

  /** The connections that have pending small writes. */
  private int smallWriterCount;

  /** {@code shardCount} returns the number of shards of which the server is the primary. */
  WriteAdmission(
      NodeContext node,
      Storage storage,
      ClusterView view,
      ServerMetrics metrics,
      IntSupplier shardCount) {
    Settings settings = node.settings();
    this.loop = node.loop();
    this.storage = storage;
    this.indexReserves = new IndexReserves(view, storage.getIndexMemory().getLimitBytes());
    this.metrics = metrics;
    this.shardCount = shardCount;
    this.windowBytes =
        Math.clamp(settings.get(ReplicationSettings.WRITE_WINDOW), 1, Integer.MAX_VALUE);
    this.pending = new MemoryAccount(settings, ReplicationSettings.MAX_PENDING_BYTES);
    this.expiryTimers = new ExpiryTimers(node.loop(), MemoryShare.EXPIRY_TIMERS.getBytes(settings));
    this.slotDeletePacer = new SlotDeletePacer(node.loop());
    this.pendingProperties =
        new MemoryAccount("properties of pending writes", pending.getLimitBytes());
  }

  static int estimateBytes(Write write) {
    return OVERHEAD_BYTES
        + write.name().getBytes().length
        + write.condition().expectedProperties().estimateBytes()
        + write.order().estimateBytes()
        + (write.token() == null ? 0 : write.token().estimateBytes())
        + write.operation().estimateBytes();
  }

  /** {@code addedBytes} is {@code writeBytes}, or 0 if {@code usage} includes the write. */
  boolean isLight(WriteUsage usage, int writeBytes, int addedBytes) {
    long smallBytes = usage.smallBytes + addedBytes;
    return writeBytes <= SMALL_BYTES
        && (smallBytes <= SMALL_BYTES
            || (smallBytes <= getShareBytes()
                && (!storage.isOverloaded()
                    || usage.bypassEndNanos <= loop.getNanoTime() + MAX_BYPASS_BURST_NANOS)));
  }

  private int getShareBytes() {
    return Math.clamp(windowBytes / Math.max(1, smallWriterCount), SMALL_BYTES, MAX_SHARE_BYTES);
  }

  /** Charges a write that is about to be processed. */
  void recordAdmission(WriteUsage usage, int writeBytes) {
    if (writeBytes <= SMALL_BYTES && storage.isOverloaded()) {
      int bytesPerSecond =
          Math.clamp(windowBytes / Math.max(1, smallWriterCount), 1, MAX_BYPASS_BYTES_PER_SECOND);
      long nowNanos = loop.getNanoTime();
      usage.bypassEndNanos =
          Math.clamp(usage.bypassEndNanos, nowNanos, nowNanos + MAX_BYPASS_BURST_NANOS)
              + TimeUnit.SECONDS.toNanos(writeBytes) / bytesPerSecond;
    }
  }

  /** A light write may use the reserves of memory, whatever else its connection holds. */
  private static long getHeldBytes(WriteUsage usage, boolean light) {
    return light ? Math.min(usage.smallBytes, SMALL_BYTES) : usage.pendingBytes;
  }

  /** Returns why a new write cannot be held in memory, or null. */
  @Nullable String findOverload(WriteUsage usage, int writeBytes, boolean waits) {
    boolean light = isLight(usage, writeBytes, writeBytes);
    if (!pending.hasCapacity(writeBytes, getHeldBytes(usage, light))) {
      return pending.describeRefusal(writeBytes);
    }
    long maxWaitingBytes = pending.getLimitBytes() / WAITING_DIVISOR;
    return waits && waitingBytes > maxWaitingBytes && !light
        ? "waitingBytes=" + waitingBytes + " of writes exceeds the limit of " + maxWaitingBytes
        : null;
  }

  /**
   * Returns why a write must wait behind those of its {@code shard}, or null. Each shard has an
   * equal share of one window, so a flooded one delays no other, and all compete for a second
   * window. Stalled shards count only against each other.
   */
  @Nullable String findDelay(
      PendingResponses shard, WriteUsage usage, int writeBytes, int addedBytes) {
    long shardBytes = shard.getPendingBytes();
    boolean light = isLight(usage, writeBytes, addedBytes);
    long heldBytes = Math.max(0, getHeldBytes(usage, light) + addedBytes - writeBytes);
    if ((!light && storage.isOverloaded())
        || !storage
            .getMemory()
            .writes()
            .hasCapacity((long) REPLICAS_PER_PRIMARY * writeBytes, heldBytes)) {
      return "flushes are behind (max-unflushed-bytes)";
    }
    if (!light
        && isWindowFull(/* countsStalled= */ shard.isStalled())
        && !fitsShare(shardBytes + writeBytes)) {
      return "the uncommitted writes of the shard exceed its share of write-window";
    }
    return !light && shardBytes > pending.getLimitBytes() / SHARD_DIVISOR
        ? "the uncommitted writes of the shard exceed its share of max-pending-bytes"
        : null;
  }

  private boolean isWindowFull(boolean countsStalled) {
    return excessBytes - (countsStalled ? 0 : stalledBytes) > windowBytes;
  }

  /**
   * The queues of all {@code congested} shards share one window. Elsewhere a client may fill half
   * of it.
   */
  int getCreditBytes(boolean congested) {
    return Math.max(1, windowBytes / Math.max(2, congested ? queueCount : 0));
  }

  /** Returns the least credit after a write of {@code writeBytes}, which has left {@code usage}. */
  int getMinCreditBytes(WriteUsage usage, int writeBytes) {
    return isLight(usage, writeBytes, writeBytes) ? Math.min(getShareBytes(), windowBytes / 2) : 0;
  }

  /** Returns why the sessions of a shard, which take {@code sessionBytes}, cannot grow, or null. */
  @Nullable String findSessionOverload(long sessionBytes, long growthBytes) {
    if (growthBytes <= 0 || sessionBytes + growthBytes <= GUARANTEED_SESSION_BYTES) {
      return null;
    }
    MemoryAccount sessions = storage.getMemory().sessions();
    long maxShardBytes = Math.min(sessions.getLimitBytes() / SHARD_DIVISOR, MAX_SESSION_BYTES);
    if (sessionBytes + growthBytes > maxShardBytes) {
      return "client session bytes=%d exceeds a shard's limit of %d"
          .formatted(sessionBytes + growthBytes, maxShardBytes);
    }
    return sessions.hasCapacity(growthBytes) ? null : sessions.describeRefusal(growthBytes);
  }

  boolean isBacklogged() {
    return (queueCount > 0 && isWindowFull(/* countsStalled= */ false)) || storage.isOverloaded();
  }

  @Nullable String findExhaustedCapacity(
      Primary primary, LogChange.Append append, LogState before, boolean applies) {
    return LogLimits.findExhaustedCapacity(
        storage, indexReserves, primary, append, before, applies);
  }

  boolean fitsShare(long shardBytes) {
    return shardBytes * shardCount.getAsInt() <= windowBytes;
  }

  void addExcessBytes(int bytes) {
    excessBytes += bytes;
  }

  void addStalledBytes(long bytes) {
    stalledBytes += bytes;
  }

  void addQueueCount(int count) {
    queueCount += count;
  }

  void addWaitingBytes(ClientSession session, int bytes) {
    waitingBytes += bytes;
    addPendingBytes(session, bytes);
  }

  /** {@code bytes} is the size of one write, and negative when it leaves. */
  void addPendingBytes(ClientSession session, int bytes) {
    WriteUsage usage = session.getWriteUsage();
    usage.pendingBytes += bytes;
    if (Math.abs(bytes) <= SMALL_BYTES) {
      smallWriterCount += Long.signum(usage.smallBytes + bytes) - Long.signum(usage.smallBytes);
      usage.smallBytes += bytes;
    }
    pending.addBytes(bytes);
    metrics.set(Metric.PENDING_WRITE_BYTES, pending.getUsedBytes());
  }
}
