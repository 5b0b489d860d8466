package io.gemlog.replication.control;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.RecoveryHistory;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.cluster.ShardLineage;
import io.gemlog.protocol.message.ControlMessage;
import io.gemlog.protocol.message.ControlMessage.FetchRecoveries;
import io.gemlog.protocol.message.ControlMessage.RecoveriesResult;
import io.gemlog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the whole recovery history of a shard from the controllers' leader, for a disk or a
 * client that is older than the part in the view. One request is outstanding. Owned by the loop.
 */
public final class RecoveryArchiveClient {
  public static final String FETCHING_MESSAGE =
      "the server is fetching the earlier recoveries of the shard from the controllers";

  private static final long RESEND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** About 16 MiB of heap. */
  private static final int MAX_CACHED_RECOVERIES = 1 << 17;

  private static final int MAX_PREFETCHED_RECOVERIES = MAX_CACHED_RECOVERIES / 4;

  private final EventLoop loop;
  private final ClusterView view;
  private final Consumer<ControlMessage> sender;

  /** The first is outstanding. */
  private final SequencedSet<Integer> requestedShards = new LinkedHashSet<>();

  private final SequencedMap<Integer, RecoveriesResult> resultsByShard = new LinkedHashMap<>();
  private int cachedCount;
  private long sentNanos;

  RecoveryArchiveClient(EventLoop loop, ClusterView view, Consumer<ControlMessage> sender) {
    this.loop = loop;
    this.view = view;
    this.sender = sender;
  }

  /**
   * Returns the whole history of the view's configuration of {@code shard}. If that must be fetched
   * first, it returns null, and the caller must ask again later.
   */
  public @Nullable RecoveryHistory findHistory(int shard) {
    RecoveryHistory latest = view.getShard(shard).recoveries();
    return latest.isAbridged(view.getShardCount()) ? findWholeHistory(shard, latest) : latest;
  }

  /** Fetches the history of {@code shard}, unless that would delay or evict a requested one. */
  public void prefetchHistory(ShardConfiguration shard) {
    if (requestedShards.isEmpty()
        && (cachedCount < MAX_PREFETCHED_RECOVERIES || resultsByShard.containsKey(shard.shard()))
        && shard.recoveries().isAbridged(view.getShardCount())) {
      var _ = findHistory(shard.shard());
    }
  }

  /** Like {@link #findHistory}, for a configuration with the abridged history {@code latest}. */
  @Nullable RecoveryHistory findWholeHistory(int shard, RecoveryHistory latest) {
    RecoveriesResult cached = resultsByShard.get(shard);
    if (cached != null && cached.latest().equals(latest)) {
      return cached.whole();
    }
    boolean idle = requestedShards.isEmpty();
    requestedShards.add(shard);
    if (idle || loop.getNanoTime() - sentNanos >= RESEND_INTERVAL_NANOS) {
      sendRequest();
    }
    return null;
  }

  /**
   * Returns a lineage of {@code shard} that lists {@code branchId} if any does. If that must be
   * fetched first, it returns null, and the caller must ask again later.
   */
  public @Nullable ShardLineage findLineage(int shard, long branchId) {
    ShardLineage latest = view.getShard(shard).recoveries().lineage();
    if (!latest.hasForgottenEpoch(branchId >>> Integer.SIZE)) {
      return latest;
    }
    RecoveryHistory whole = findHistory(shard);
    return whole == null ? null : whole.lineage();
  }

  /** Repeats the outstanding request, if there is one. */
  void sendRequest() {
    if (!requestedShards.isEmpty()) {
      sentNanos = loop.getNanoTime();
      sender.accept(new FetchRecoveries(requestedShards.getFirst()));
    }
  }

  void onResult(RecoveriesResult result) {
    if (!requestedShards.remove(result.shard())) {
      return;
    }
    removeResult(resultsByShard.get(result.shard()));
    while (cachedCount > MAX_CACHED_RECOVERIES) {
      removeResult(resultsByShard.firstEntry().getValue());
    }
    resultsByShard.put(result.shard(), result);
    cachedCount += countRecoveries(result);
    sendRequest();
  }

  private void removeResult(@Nullable RecoveriesResult result) {
    if (result != null) {
      resultsByShard.remove(result.shard());
      cachedCount -= countRecoveries(result);
    }
  }

  private static int countRecoveries(RecoveriesResult result) {
    return result.whole().lineage().ancestors().size();
  }
}
