package io.gemlog.client;

import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Implements {@link FeedClient#readChanges}. Owned by the loop. */
final class FeedPoll extends FeedReader {
  /** After this long, a page with changes no longer waits for the remaining shards. */
  private static final long MAX_COLLECTION_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  final CompletableFuture<FeedPage> future;
  private final long partialPageNanos;
  private final Alarm partialPageAlarm;

  FeedPoll(ClientEngine engine, FeedRequest request, long deadlineNanos) {
    super(engine, request, deadlineNanos);
    this.future = new ClientFuture<>(engine.inbox);
    this.partialPageNanos = engine.loop.getNanoTime() + MAX_COLLECTION_NANOS;
    this.partialPageAlarm = new Alarm(engine.loop, this::handleProgress);
  }

  @Override
  long computeQueryDeadline() {
    return deadlineNanos;
  }

  @Override
  void handleIdleRange(FeedRange range, boolean unchanged) {}

  /** A scan for a rare prefix can take longer than the timeout, and continues from its cursor. */
  @Override
  boolean handleTimeout(RejectedException timeout) {
    if (hasAdvanced()) {
      completePage();
    } else {
      fail(timeout);
    }
    return false;
  }

  @Override
  void handleProgress() {
    boolean late = engine.loop.getNanoTime() >= partialPageNanos;
    if (isReleased() || future.isDone()) {
      release();
    } else if (isPageComplete() || (late && hasChanges())) {
      completePage();
    } else {
      if (!late && hasChanges()) {
        partialPageAlarm.setNoLaterThan(partialPageNanos);
      }
      startQueries();
    }
  }

  private void completePage() {
    FeedPage page = takePage();
    release();
    future.complete(page);
  }

  @Override
  void reportFailure(GemlogException failure) {
    future.completeExceptionally(failure);
  }
}
