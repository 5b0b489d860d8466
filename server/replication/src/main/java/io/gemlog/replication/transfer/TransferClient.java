package io.gemlog.replication.transfer;

import io.gemlog.protocol.cluster.DiskSpace;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.protocol.message.PeerMessage.FetchFragment;
import io.gemlog.protocol.message.PeerMessage.FetchInventory;
import io.gemlog.protocol.message.PeerMessage.FetchRecords;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.protocol.message.PeerMessage.Inventory;
import io.gemlog.protocol.message.PeerMessage.InventoryResult;
import io.gemlog.protocol.message.PeerMessage.PageFragment;
import io.gemlog.protocol.message.PeerMessage.RecordsResult;
import io.gemlog.protocol.message.PeerMessage.SnapshotResult;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.SegmentRange;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.peer.PeerStatus;
import io.gemlog.replication.witness.SegmentCallback;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.Storage;
import java.io.ByteArrayOutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Fetches committed state from other replicas, at a bounded rate that yields to live traffic. */
public final class TransferClient {
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(16);
  private static final int TIMEOUT_FACTOR = 4;
  private static final long OVERLOAD_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A page is in the write-ahead log's batch and in the memtable. */
  private static final int PAGE_COPY_COUNT = 2;

  /** The wait after a page that exceeded the free memory. */
  private static final long REFETCH_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private record Request(
      Peer source,
      long sentNanos,
      ByteArrayOutputStream fragments,
      Consumer<@Nullable Message> onReply) {
    Request discountTime(long nanos) {
      return new Request(source, sentNanos + nanos, fragments, onReply);
    }
  }

  private final EventLoop loop;
  private final Storage storage;
  private final Throttle throttle;
  private final int pageBytes;
  private final SequencedMap<Long, Request> requests = new LinkedHashMap<>();
  private long lastRequestId;
  private long lastTickNanos;

  private long receivedBytes;

  /** Short, since a closing link can lose a reply unnoticed, unless replies have been slow. */
  private long timeoutNanos = MIN_TIMEOUT_NANOS;

  public TransferClient(EventLoop loop, Storage storage, Throttle throttle, int pageBytes) {
    this.loop = loop;
    this.storage = storage;
    this.throttle = throttle;
    this.pageBytes = pageBytes;
  }

  /** Returns the size of all changes fetched so far. */
  public long getReceivedBytes() {
    return receivedBytes;
  }

  /** Passes the snapshot of {@code source}, or null after any failure, to {@code callback}. */
  public void fetchSnapshot(
      Peer source,
      int shard,
      Throttle.Priority priority,
      Consumer<@Nullable ShardSnapshot> callback) {
    throttle.submitStep(
        priority,
        onFinished ->
            sendRequest(
                source,
                requestId -> new FetchSnapshot(shard, requestId),
                reply -> {
                  onFinished.accept(0);
                  callback.accept(
                      reply instanceof SnapshotResult result ? result.snapshot() : null);
                }));
  }

  /** Passes the first page of {@code range}, or null after any failure, to {@code callback}. */
  public void fetchChanges(
      Peer source, int shard, ChangeRange range, Consumer<@Nullable ChangePage> callback) {
    fetchChanges(source, shard, range, /* paced= */ true, callback);
  }

  /** The page counts against this server's rate only if it is {@code paced}. */
  public void fetchChanges(
      Peer source,
      int shard,
      ChangeRange range,
      boolean paced,
      Consumer<@Nullable ChangePage> callback) {
    submitFetch(
        source,
        requestId -> new FetchChanges(shard, requestId, range, /* omitsDamagedBlocks= */ false),
        paced,
        callback);
  }

  /** Like {@link #fetchChanges}, but the page omits the changes in the source's damaged blocks. */
  public void fetchIntactChanges(
      Peer source, int shard, ChangeRange range, Consumer<@Nullable ChangePage> callback) {
    submitFetch(
        source,
        requestId -> new FetchChanges(shard, requestId, range, /* omitsDamagedBlocks= */ true),
        /* paced= */ true,
        callback);
  }

  private void submitFetch(
      Peer source,
      LongFunction<Message> request,
      boolean paced,
      Consumer<@Nullable ChangePage> callback) {
    throttle.submitStep(
        Throttle.Priority.CONTINUATION,
        onFinished ->
            fetchPage(
                source,
                request,
                page -> {
                  long sizeBytes = page == null ? 0 : page.estimateBytes();
                  receivedBytes += sizeBytes;
                  // The source decides how far a page must grow.
                  onFinished.accept(paced ? Math.min(sizeBytes, pageBytes) : 0);
                  callback.accept(page);
                }));
  }

  private void fetchPage(
      Peer source, LongFunction<Message> request, Consumer<@Nullable ChangePage> callback) {
    Consumer<@Nullable Message> onReply =
        reply -> {
          ChangePage page = reply instanceof ChangesResult result ? result.page() : null;
          if (page == null
              || storage.getMemory().admitsTransfer(PAGE_COPY_COUNT * page.estimateBytes())) {
            callback.accept(page);
          } else {
            loop.schedule(REFETCH_DELAY_NANOS, () -> fetchPage(source, request, callback));
          }
        };
    runWhenWritable(() -> sendRequest(source, request, onReply));
  }

  /** Passes the inventory of {@code source}, or null after any failure, to {@code callback}. */
  public void fetchInventory(Peer source, int shard, Consumer<@Nullable Inventory> callback) {
    sendRequest(
        source,
        requestId -> new FetchInventory(shard, requestId),
        reply ->
            callback.accept(reply instanceof InventoryResult result ? result.inventory() : null));
  }

  /** Fetches the page of {@code segment} that follows {@code afterSequence}. */
  public void fetchRecords(
      Peer source, int shard, SegmentRange segment, long afterSequence, SegmentCallback callback) {
    sendRequest(
        source,
        requestId -> new FetchRecords(shard, requestId, segment, afterSequence),
        reply -> {
          if (!(reply instanceof RecordsResult result)) {
            callback.onUnavailable(source + " did not reply");
          } else if (result.records().isEmpty()) {
            callback.onUnreadable();
          } else {
            callback.onResult(result.records());
          }
        });
  }

  /** Like {@link #runWhenWritable}, and also waits while the storage needs all free disk space. */
  public void runWhenSpaceIsFree(Runnable fetch) {
    runWhenWritable(
        () -> {
          if (storage.getDiskSpace() == DiskSpace.EXHAUSTED) {
            loop.schedule(OVERLOAD_DELAY_NANOS, () -> runWhenSpaceIsFree(fetch));
          } else {
            fetch.run();
          }
        });
  }

  /** Runs {@code fetch} as soon as the storage is not overloaded. */
  public void runWhenWritable(Runnable fetch) {
    if (storage.isOverloaded()) {
      loop.schedule(OVERLOAD_DELAY_NANOS, () -> runWhenWritable(fetch));
    } else {
      fetch.run();
    }
  }

  private void sendRequest(
      Peer source, LongFunction<Message> request, Consumer<@Nullable Message> onReply) {
    if (isUnreachable(source)) {
      loop.execute(() -> onReply.accept(null));
      return;
    }
    requests.put(
        ++lastRequestId,
        new Request(source, loop.getNanoTime(), new ByteArrayOutputStream(0), onReply));
    source.send(request.apply(lastRequestId));
  }

  private static boolean isUnreachable(Peer source) {
    return !source.isConnected()
        || (source.getStatus() == PeerStatus.FAILED && !source.hasTransferProgress());
  }

  public void onReply(long requestId, Message reply) {
    Request request = requests.remove(requestId);
    if (request != null) {
      long observedNanos = TIMEOUT_FACTOR * (loop.getNanoTime() - request.sentNanos());
      setTimeout(Math.max(observedNanos, timeoutNanos - timeoutNanos / 8));
      request.onReply().accept(reply);
    }
  }

  /** Only a fragment's arrival asks for the next, so a lost one ends in a timeout, not a gap. */
  public void onFragment(PageFragment fragment) {
    long requestId = fragment.requestId();
    Request request = requests.get(requestId);
    if (request == null) {
      return;
    }
    request.fragments().writeBytes(fragment.bytes());
    if (fragment.last()) {
      ByteReader encoded = new ByteReader(request.fragments().toByteArray());
      ChangePage page = ChangePage.readFrom(encoded.setVersion(SessionMessage.PROTOCOL_VERSION));
      onReply(requestId, new ChangesResult(fragment.shard(), requestId, page));
    } else {
      requests.put(requestId, request.discountTime(loop.getNanoTime() - request.sentNanos()));
      request.source().send(new FetchFragment(fragment.shard(), requestId));
    }
  }

  private void setTimeout(long nanos) {
    timeoutNanos = Math.clamp(nanos, MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
  }

  public void onTick(long nowNanos) {
    // A repeated request would only queue another copy behind the message that is arriving.
    requests.replaceAll(
        (_, request) ->
            request.source().pollTransferProgress(nowNanos)
                ? request.discountTime(nowNanos - Math.max(lastTickNanos, request.sentNanos()))
                : request);
    lastTickNanos = nowNanos;
    long expiredNanos = nowNanos - timeoutNanos;
    if (requests.values().stream().anyMatch(request -> request.sentNanos() <= expiredNanos)) {
      setTimeout(TIMEOUT_FACTOR * timeoutNanos);
    }
    failRequests(request -> request.sentNanos() <= expiredNanos || isUnreachable(request.source()));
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
