package io.gemlog.client;

import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;

/**
 * The change feed of a {@link GemlogClient}: which logs under a prefix have changed since a cursor.
 * Every change is reported at least once, as the log's state at that time or later. A token needs
 * {@code read} on the whole prefix.
 *
 * <p>A cursor stays valid through failovers, splits and restarts. It is rejected with {@link
 * RejectedException.Reason#HISTORY_CHANGED} if it predates a restore or a loss. The consumer must
 * then start again, and drop the logs that the new feed does not list.
 */
public interface FeedClient {
  /** Returns the number of shards, which sets the size of a cursor, or 0 until it is known. */
  int getShardCount();

  /**
   * Returns the next page, without waiting for a change. Cancelling the future stops the read.
   * While a shard is unavailable, the page has the changes of the others.
   */
  CompletableFuture<FeedPage> readChanges(FeedRequest request);

  /**
   * Returns a publisher of the pages after the request's cursor, as the changes commit. A page
   * without changes only advances the cursor, or reports that the feed is up to date. A
   * subscription has no timeout, and ends when it is cancelled or with a {@link RejectedException}.
   */
  Flow.Publisher<FeedPage> subscribeToChanges(FeedRequest request);
}
