package io.gemlog.client;

import io.gemlog.protocol.feed.FeedPosition;
import org.jspecify.annotations.Nullable;

/** The progress of a {@link FeedReader} in the hash range of one shard. Owned by the loop. */
final class FeedRange {
  FeedPosition position;

  /** The range that follows in hash order. */
  @Nullable FeedRange next;

  @Nullable FeedQuery query;

  /** Whether the current pass began before the reader, so that it may lack recent changes. */
  boolean resumed;

  /** Whether the last pass has completed, and had every change from before the reader. */
  boolean upToDate;

  FeedRange(FeedPosition position) {
    this.position = position;
    this.resumed = position.scan() != null;
  }

  /** Moves the hashes from {@code hash} on to a new range, and returns that. */
  FeedRange splitAt(long hash) {
    FeedRange upper = new FeedRange(position.selectRange(hash, position.endHash()));
    upper.next = next;
    next = upper;
    position = position.selectRange(position.startHash(), hash);
    return upper;
  }
}
