package io.gemlog.client;

import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;

/**
 * Implements {@link FeedClient#subscribeToChanges}. It probes the ranges that keep changing in
 * rounds, and leaves a watch at the primaries of the others. Any thread may call the methods of
 * {@link Flow.Subscription}; the loop owns the rest.
 */
final class FeedSubscription extends FeedReader implements Flow.Subscription {
  private static final long MIN_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A round may probe every range, and encodes all of them in its cursor. */
  private static final long ROUND_NANOS_PER_RANGE = 20_000;

  private static final long EMPTY_PAGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Flow.Subscriber<? super FeedPage> subscriber;
  private final long queryTimeoutNanos;
  private final Alarm roundAlarm;
  private final Alarm emptyPageAlarm;

  /** The ranges that the next round probes. */
  private final List<FeedRange> dueRanges = new ArrayList<>();

  private long demand;
  private long nextRoundNanos = Long.MIN_VALUE;
  private boolean emptyPageDue;
  private boolean reportedUpToDate;
  private boolean subscribed;
  private volatile boolean cancelled;

  FeedSubscription(
      ClientEngine engine,
      FeedRequest request,
      long queryTimeoutNanos,
      Flow.Subscriber<? super FeedPage> subscriber) {
    super(engine, request, NO_DEADLINE);
    this.subscriber = subscriber;
    this.queryTimeoutNanos = queryTimeoutNanos;
    this.roundAlarm = new Alarm(engine.loop, this::startRound);
    this.emptyPageAlarm = new Alarm(engine.loop, this::permitEmptyPage);
  }

  /** Calls {@code onSubscribe}, unless the subscription has already failed. */
  void start() {
    if (!cancelled) {
      subscribed = true;
      emptyPageAlarm.setNoLaterThan(engine.loop.getNanoTime() + EMPTY_PAGE_INTERVAL_NANOS);
      runCallback(() -> subscriber.onSubscribe(this));
    }
  }

  @Override
  public void request(long count) {
    engine.loop.execute(() -> addDemand(count));
  }

  private void addDemand(long count) {
    if (count <= 0) {
      endWithError(new IllegalArgumentException("count=" + count + " is not positive"));
      return;
    }
    demand = demand + count < 0 ? Long.MAX_VALUE : demand + count;
    handleProgress();
  }

  @Override
  public void cancel() {
    if (!cancelled) {
      cancelled = true;
      engine.loop.execute(this::release);
    }
  }

  @Override
  long computeQueryDeadline() {
    return engine.loop.getNanoTime() + queryTimeoutNanos;
  }

  @Override
  void handleIdleRange(FeedRange range, boolean unchanged) {
    if (unchanged) {
      startWatch(range);
    } else {
      dueRanges.add(range);
    }
  }

  @Override
  boolean handleTimeout(RejectedException timeout) {
    return true;
  }

  @Override
  void handleProgress() {
    if (hasDemand() && isPageComplete()) {
      deliverPage();
    }
    if (hasDemand()) {
      startQueries();
      if (hasChanges() || !dueRanges.isEmpty() || (emptyPageDue && hasAdvanced())) {
        roundAlarm.setNoLaterThan(Math.max(nextRoundNanos, engine.loop.getNanoTime()));
      }
    }
  }

  private boolean hasDemand() {
    return demand > 0 && !cancelled && !isReleased();
  }

  /** Delivers what the previous round has, even if a shard has not answered. */
  private void startRound() {
    if (hasDemand()) {
      deliverPage();
      nextRoundNanos =
          engine.loop.getNanoTime()
              + Math.max(MIN_ROUND_NANOS, ROUND_NANOS_PER_RANGE * getRangeCount());
      dueRanges.forEach(this::enqueueRange);
      dueRanges.clear();
      handleProgress();
    }
  }

  private void permitEmptyPage() {
    emptyPageDue = true;
    handleProgress();
  }

  /** Does nothing if the subscriber would learn nothing, or only of another recent cursor. */
  private void deliverPage() {
    if (hasChanges() || (isUpToDate() && !reportedUpToDate) || (emptyPageDue && hasAdvanced())) {
      FeedPage page = takePage();
      reportedUpToDate = page.upToDate();
      demand--;
      if (emptyPageDue) {
        emptyPageDue = false;
        emptyPageAlarm.setNoLaterThan(engine.loop.getNanoTime() + EMPTY_PAGE_INTERVAL_NANOS);
      }
      runCallback(() -> subscriber.onNext(page));
    }
  }

  private void runCallback(Runnable callback) {
    try {
      callback.run();
    } catch (Throwable thrown) {
      endWithError(thrown);
    }
  }

  private void endWithError(Throwable failure) {
    release();
    notifySubscriber(failure);
  }

  @Override
  void reportFailure(GemlogException failure) {
    notifySubscriber(failure);
  }

  private void notifySubscriber(Throwable failure) {
    if (!cancelled) {
      cancelled = true;
      if (subscribed) {
        Subscription.runCallback(() -> subscriber.onError(failure));
      } else {
        Subscription.rejectSubscriber(subscriber, failure);
      }
    }
  }
}
