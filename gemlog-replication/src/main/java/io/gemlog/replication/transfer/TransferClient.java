package io.gemlog.replication.transfer;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.protocol.message.PeerMessage.SnapshotResult;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.peer.PeerStatus;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.Storage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Fetches committed state from other replicas, at a bounded rate that yields to live traffic. */
public final class TransferClient {
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(16);
  private static final int TIMEOUT_FACTOR = 4;
  private static final long OVERLOAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** When syncs take longer than this, the rate falls in proportion. */
  private static final long TARGET_SYNC_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private static final int MAX_SLOWDOWN = 16;

  private record Request(Peer source, long sentNanos, Consumer<@Nullable Message> onReply) {}

  private final EventLoop loop;
  private final Storage storage;
  private final ClusterView view;
  private final Throttle throttle;
  private final ByteBudget budget;
  private final SequencedMap<Long, Request> requests = new LinkedHashMap<>();
  private long lastRequestId;

  private long receivedBytes;

  /** Short, since a closing link can lose a reply unnoticed, unless replies have been slow. */
  private long timeoutNanos = MIN_TIMEOUT_NANOS;

  public TransferClient(
      EventLoop loop, Storage storage, ClusterView view, Throttle throttle, long bytesPerSecond) {
    this.loop = loop;
    this.storage = storage;
    this.view = view;
    this.throttle = throttle;
    this.budget = new ByteBudget(loop, bytesPerSecond);
  }

  /** Returns the size of all changes fetched so far. */
  public long getReceivedBytes() {
    return receivedBytes;
  }

  /** Passes the snapshot of {@code source}, or null after any failure, to {@code callback}. */
  public void fetchSnapshot(Peer source, int shard, Consumer<@Nullable ShardSnapshot> callback) {
    long requestId =
        addRequest(
            source,
            reply ->
                callback.accept(reply instanceof SnapshotResult result ? result.snapshot() : null));
    source.send(new FetchSnapshot(shard, requestId));
  }

  /** Passes the first page of {@code range}, or null after any failure, to {@code callback}. */
  public void fetchChanges(
      Peer source, int shard, ChangeRange range, Consumer<@Nullable ChangePage> callback) {
    fetchChanges(source, shard, range, /* paced= */ true, callback);
  }

  /** A fetch that is not {@code paced} waits only while the storage is overloaded. */
  public void fetchChanges(
      Peer source,
      int shard,
      ChangeRange range,
      boolean paced,
      Consumer<@Nullable ChangePage> callback) {
    long pacingNanos = paced ? budget.getDelayNanos() : 0;
    long delayNanos = storage.isOverloaded() ? OVERLOAD_DELAY_NANOS : pacingNanos;
    if (delayNanos > 0) {
      loop.schedule(delayNanos, () -> fetchChanges(source, shard, range, paced, callback));
      return;
    }
    long requestId =
        addRequest(
            source,
            reply -> {
              ChangePage page = reply instanceof ChangesResult result ? result.page() : null;
              if (page != null) {
                receivedBytes += page.estimateBytes();
                chargeBytes(shard, paced ? page.estimateBytes() : 0);
              }
              callback.accept(page);
            });
    source.send(new FetchChanges(shard, requestId, range));
  }

  private long addRequest(Peer source, Consumer<@Nullable Message> onReply) {
    requests.put(++lastRequestId, new Request(source, loop.getNanoTime(), onReply));
    return lastRequestId;
  }

  /**
   * Many sources at their lowest shares would still exceed what one busy server can take. The cost
   * also rises with the sync latency, which a server without primaries can observe too.
   */
  private void chargeBytes(int shard, long bytes) {
    long syncNanos = Math.min(storage.getSyncLatencyNanos(), MAX_SLOWDOWN * TARGET_SYNC_NANOS);
    double slowdown = Math.max(1, (double) syncNanos / TARGET_SYNC_NANOS);

    double share = throttle.takeCopyShare(view.getShard(shard).lacksCopies());
    budget.chargeBytes(bytes, Math.min(share, 1 / slowdown));
  }

  public void onReply(long requestId, Message reply) {
    Request request = requests.remove(requestId);
    if (request != null) {
      long observedNanos = TIMEOUT_FACTOR * (loop.getNanoTime() - request.sentNanos());
      setTimeout(Math.max(observedNanos, timeoutNanos - timeoutNanos / 8));
      request.onReply().accept(reply);
    }
  }

  private void setTimeout(long nanos) {
    timeoutNanos = Math.clamp(nanos, MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
  }

  public void onTick(long nowNanos) {
    long expiredNanos = nowNanos - timeoutNanos;
    if (!requests.isEmpty() && requests.firstEntry().getValue().sentNanos() <= expiredNanos) {
      setTimeout(TIMEOUT_FACTOR * timeoutNanos);
    }
    failRequests(
        request ->
            request.sentNanos() <= expiredNanos
                || !request.source().isConnected()
                || request.source().getStatus() == PeerStatus.FAILED);
  }

  /** Fails the requests that an earlier link to {@code peer} may have lost. */
  public void onConnected(Peer peer) {
    failRequests(request -> request.source().equals(peer));
  }

  private void failRequests(Predicate<Request> condition) {
    List<Request> failed = requests.values().stream().filter(condition).toList();
    requests.values().removeIf(condition);
    failed.forEach(request -> request.onReply().accept(null));
  }
}
