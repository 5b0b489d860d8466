package io.gemlog.replication.transfer;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.message.PeerMessage.ChangesResult;
import io.gemlog.protocol.message.PeerMessage.FetchChanges;
import io.gemlog.protocol.message.PeerMessage.FetchSnapshot;
import io.gemlog.protocol.message.PeerMessage.SnapshotResult;
import io.gemlog.protocol.shard.ChangePage;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.replication.peer.Peer;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.ShardStorage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Answers other replicas' requests for committed state, at a bounded rate that yields to live
 * traffic. Owned by the loop.
 *
 * <p>A page grows by twice what its shard has committed since the previous page, free of charge. A
 * copy therefore outruns the writes at any rate and round trip, and each round halves the gap. That
 * is all that a source remembers, so any other can continue a transfer.
 */
public final class TransferSource {
  /** Further requests are refused, and their senders repeat them. */
  private static final int MAX_WAITING_FETCHES = 1024;

  private static final int MAX_PAGE_GROWTH = 16;

  /** Finds the replica that may answer a request. */
  public interface Sources {
    /**
     * Returns the storage of {@code shard}, or null if {@code requester} may not copy the changes
     * up to {@code throughSequence} from here.
     */
    @Nullable ShardStorage findSource(int shard, Member requester, long throughSequence);
  }

  private record Copy(int serverId, int shard) {}

  /** The commit point when a page was started, and the mean size of its changes. */
  private record PreviousPage(long commitSequence, long changeBytes) {}

  private final Map<Copy, PreviousPage> previousPages = new HashMap<>();
  private final EventLoop loop;
  private final Sources sources;
  private final ClusterView view;
  private final Throttle throttle;
  private final ByteBudget budget;
  private final int pageBytes;
  private final Deque<Runnable> waitingFetches = new ArrayDeque<>();

  public TransferSource(
      EventLoop loop,
      ClusterView view,
      Sources sources,
      Throttle throttle,
      ReplicationSettings settings) {
    this.loop = loop;
    this.view = view;
    this.sources = sources;
    this.throttle = throttle;
    this.budget = new ByteBudget(loop, settings.transferBytesPerSecond());
    this.pageBytes = settings.transferPageBytes();
  }

  public void respondToFetch(Peer sender, FetchSnapshot request) {
    ShardStorage storage = sources.findSource(request.shard(), sender.getMember(), 0);
    sender.send(
        new SnapshotResult(
            request.shard(), request.requestId(), storage == null ? null : storage.takeSnapshot()));
  }

  public void respondToFetch(Peer sender, FetchChanges request) {
    if (waitingFetches.size() == MAX_WAITING_FETCHES) {
      refuseFetch(sender, request);
      return;
    }
    waitingFetches.add(() -> readPage(sender, request));
    if (waitingFetches.size() == 1) {
      startDueFetches();
    }
  }

  private void startDueFetches() {
    while (!waitingFetches.isEmpty() && budget.getDelayNanos() <= 0) {
      waitingFetches.remove().run();
    }
    if (!waitingFetches.isEmpty()) {
      loop.schedule(budget.getDelayNanos(), this::startDueFetches);
    }
  }

  private static void refuseFetch(Peer sender, FetchChanges request) {
    sender.send(new ChangesResult(request.shard(), request.requestId(), null));
  }

  private void readPage(Peer sender, FetchChanges request) {
    ShardStorage storage =
        sources.findSource(request.shard(), sender.getMember(), request.range().throughSequence());
    if (storage == null) {
      refuseFetch(sender, request);
      return;
    }
    Copy copy = new Copy(sender.getMember().serverId(), request.shard());
    long commitSequence = storage.getCommitSequence();
    PreviousPage previous = previousPages.remove(copy);
    long extraBytes =
        previous == null || request.range().afterKey() == null
            ? 0
            : Math.clamp(
                2 * (commitSequence - previous.commitSequence()) * previous.changeBytes(),
                0,
                Math.min(MAX_PAGE_GROWTH * pageBytes, Limits.MAX_FRAME_BYTES / 8));
    storage.readChanges(
        request.range(),
        pageBytes + (int) extraBytes,
        new ShardStorage.Callback<>() {
          @Override
          public void onResult(ChangePage page) {
            long sizeBytes = page.estimateBytes();
            boolean repair = view.getShard(request.shard()).lacksCopies();
            budget.chargeBytes(Math.max(0, sizeBytes - extraBytes), throttle.takeCopyShare(repair));
            if (!page.last()) {
              previousPages.put(
                  copy, new PreviousPage(commitSequence, sizeBytes / page.changes().size()));
            }
            sender.send(new ChangesResult(request.shard(), request.requestId(), page));
          }

          @Override
          public void onUnavailable(String reason) {
            refuseFetch(sender, request);
          }
        });
  }
}
