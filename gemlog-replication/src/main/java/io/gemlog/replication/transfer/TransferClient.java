package io.gemlog.replication.transfer;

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
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Fetches committed state from other replicas, at a bounded rate that yields to live traffic. */
public final class TransferClient {
  private static final long REQUEST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long OVERLOAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record Request(Peer source, long deadlineNanos, Consumer<@Nullable Message> onReply) {}

  private final EventLoop loop;
  private final Storage storage;
  private final long bytesPerSecond;
  private final Map<Long, Request> requests = new LinkedHashMap<>();
  private long lastRequestId;
  private long nextFetchNanos;
  private long receivedBytes;

  public TransferClient(EventLoop loop, Storage storage, long bytesPerSecond) {
    this.loop = loop;
    this.storage = storage;
    this.bytesPerSecond = bytesPerSecond;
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
    long delayNanos =
        storage.isOverloaded() ? OVERLOAD_DELAY_NANOS : nextFetchNanos - loop.getNanoTime();
    if (delayNanos > 0) {
      loop.schedule(delayNanos, () -> fetchChanges(source, shard, range, callback));
      return;
    }
    long requestId =
        addRequest(
            source,
            reply -> {
              ChangePage page = reply instanceof ChangesResult result ? result.page() : null;
              if (page != null) {
                chargeBytes(page.estimateBytes());
              }
              callback.accept(page);
            });
    source.send(new FetchChanges(shard, requestId, range));
  }

  private long addRequest(Peer source, Consumer<@Nullable Message> onReply) {
    requests.put(
        ++lastRequestId, new Request(source, loop.getNanoTime() + REQUEST_TIMEOUT_NANOS, onReply));
    return lastRequestId;
  }

  /** Time spent waiting for a page counts towards its cost, up to one overload delay. */
  private void chargeBytes(long bytes) {
    receivedBytes += bytes;
    nextFetchNanos =
        Math.max(nextFetchNanos, loop.getNanoTime() - OVERLOAD_DELAY_NANOS)
            + TimeUnit.SECONDS.toNanos(bytes) / bytesPerSecond;
  }

  public void onReply(long requestId, Message reply) {
    Request request = requests.remove(requestId);
    if (request != null) {
      request.onReply().accept(reply);
    }
  }

  public void onTick(long nowNanos) {
    failRequests(
        request ->
            nowNanos >= request.deadlineNanos()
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
