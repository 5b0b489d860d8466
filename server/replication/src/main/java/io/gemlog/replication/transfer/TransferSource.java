package io.gemlog.replication.transfer;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.protocol.message.PeerMessage.FetchFragment;
import io.gemlog.protocol.message.PeerMessage.FetchRecords;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.protocol.message.PeerMessage.RecordsResult;
import io.gemlog.protocol.message.PeerMessage.SnapshotResult;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.SegmentRange;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.replication.peer.Peer;
import io.gemlog.replication.witness.SegmentCallback;
import io.gemlog.replication.witness.Segments;
import io.gemlog.storage.ShardStorage;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers other replicas' requests for committed state, at a bounded rate that yields to live
 * traffic. Owned by the loop.
 *
 * <p>A source remembers nothing between the pages of a transfer, so any other can continue it.
 */
public final class TransferSource {
  /** From this {@linkplain #computeLag lag}, pages do not count, so that the rounds shrink. */
  public static final double MAX_PACED_LAG = 0.5;

  /** A page doubles each time that the shard has gained this part of the range being copied. */
  private static final int LAG_DIVISOR = 8;

  /** Enough for a page of any size to reach an eighth of a frame. */
  private static final int MAX_PAGE_DOUBLINGS = 21;

  /** Finds the replica that may answer a request. */
  public interface Sources {
    /**
     * Returns the storage of {@code shard}, or null unless it has committed the shard's changes up
     * to {@code throughSequence}.
     */
    @Nullable ShardStorage findSource(int shard, long throughSequence);
  }

  private final Sources sources;
  private final Segments segments;
  private final Throttle throttle;
  private final int pageBytes;
  private final PageSender pages = new PageSender();

  public TransferSource(Sources sources, Segments segments, Throttle throttle, int pageBytes) {
    this.sources = sources;
    this.segments = segments;
    this.throttle = throttle;
    this.pageBytes = pageBytes;
  }

  public void respondToFetch(Peer sender, FetchSnapshot request) {
    ShardStorage storage = sources.findSource(request.shard(), 0);
    sender.send(
        new SnapshotResult(
            request.shard(), request.requestId(), storage == null ? null : storage.takeSnapshot()));
  }

  public void respondToFetch(Peer sender, FetchRecords request) {
    if (request.segment().slot() == SegmentRange.REPLICA_SLOT) {
      sender.send(
          new RecordsResult(request.shard(), request.requestId(), getUncommittedRecords(request)));
      return;
    }
    segments.readRecords(
        request.shard(),
        request.segment(),
        request.afterSequence(),
        new SegmentCallback() {
          @Override
          public void onResult(List<ShardRecord> records) {
            sender.send(new RecordsResult(request.shard(), request.requestId(), records));
          }

          @Override
          public void onUnreadable() {
            sender.send(new RecordsResult(request.shard(), request.requestId(), List.of()));
          }

          // The request times out, and its sender repeats it.
          @Override
          public void onUnavailable(String reason) {}
        });
  }

  public void respondToFetch(Peer sender, FetchChanges request) {
    if (throttle.isQueueFull()) {
      refuseFetch(sender, request);
    } else {
      throttle.submitContinuation(
          onFinished -> readPage(sender, request, onFinished), () -> isSlowerThanWrites(request));
    }
  }

  public void respondToFetch(Peer sender, FetchFragment request) {
    pages.sendFragment(sender, request);
  }

  public void onTick(long nowNanos) {
    pages.onTick(nowNanos);
  }

  private boolean isSlowerThanWrites(FetchChanges request) {
    ShardStorage storage = sources.findSource(request.shard(), request.range().throughSequence());
    return storage != null
        && computeLag(request.range(), storage.getCommitSequence()) >= MAX_PACED_LAG;
  }

  private List<ShardRecord> getUncommittedRecords(FetchRecords request) {
    ShardStorage storage =
        sources.findSource(request.shard(), request.segment().commit().sequence());
    return storage == null
            || request.segment().tail().isAfter(storage.getLastPosition())
            || request.afterSequence() < storage.getCommitSequence()
            || request.afterSequence() >= storage.getLastSequence()
        ? List.of()
        : storage.getRecordsAfter(request.afterSequence(), pageBytes);
  }

  private static void refuseFetch(Peer sender, FetchChanges request) {
    sender.send(new ChangesResult(request.shard(), request.requestId(), null));
  }

  private void readPage(Peer sender, FetchChanges request, LongConsumer onFinished) {
    Runnable refusal =
        () -> {
          refuseFetch(sender, request);
          onFinished.accept(0);
        };
    ShardStorage storage = sources.findSource(request.shard(), request.range().throughSequence());
    if (storage == null) {
      refusal.run();
      return;
    }
    double lag = computeLag(request.range(), storage.getCommitSequence());
    int maxBytes = selectPageBytes(lag);
    ShardStorage.Callback<ChangePage> callback =
        new ShardStorage.Callback<>() {
          @Override
          public void onResult(ChangePage page) {
            pages.sendPage(sender, request, page, maxBytes);
            onFinished.accept(
                lag >= MAX_PACED_LAG ? 0 : page.estimateBytes() * pageBytes / maxBytes);
          }

          @Override
          public void onUnavailable(String reason) {
            refusal.run();
          }
        };
    if (request.omitsDamagedBlocks()) {
      storage.readIntactChanges(request.range(), maxBytes, callback);
    } else {
      storage.readChanges(request.range(), maxBytes, callback);
    }
  }

  /** Returns the records committed after {@code range}, as a fraction of it, or 0 for a repair. */
  public static double computeLag(ChangeRange range, long commitSequence) {
    return range.throughKey() != null
        ? 0
        : (double) (commitSequence - range.throughSequence())
            / Math.max(1, range.throughSequence() - range.afterSequence());
  }

  /** Enlarges the pages of a copy that the writes might outrun. Each still counts as one page. */
  private int selectPageBytes(double lag) {
    int doublings = (int) Math.min(LAG_DIVISOR * lag, MAX_PAGE_DOUBLINGS);
    return Math.max(
        pageBytes, (int) Math.min((long) pageBytes << doublings, Limits.MAX_FRAME_BYTES / 8));
  }
}
