package io.gemlog.check.workload;

import static io.gemlog.protocol.Failures.unwrapFailure;

import io.gemlog.check.checker.Promise;
import io.gemlog.check.history.ModelCheck;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.feed.ChangedLog;
import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A consumer of the change feed that polls, subscribes and loses its latest cursors. It keeps an
 * index of the reported states, which must reach every state that a read has shown. It is
 * deterministic and never blocks, so the simulator runs it too. Any thread may call it.
 */
public final class FeedUser {
  private static final int SAMPLE_COUNT = 6;
  private static final int MAX_POLLS_PER_STEP = 50;
  private static final int MAX_KEPT_CURSORS = 8;

  private final GemlogClient client;
  private final FeedRequest request;
  private final Supplier<String> logSampler;
  private final Predicate<RejectedException> isJustified;
  private final RandomGenerator random;
  private final Consumer<ModelCheck> onChecked;
  private final Map<String, ChangedLog> index = new HashMap<>();

  /** The latest is last. */
  private final List<String> cursors = new ArrayList<>();

  /** What the current step has read, and the index does not show yet. */
  private final List<ChangedLog> awaitedStates = new ArrayList<>();

  private @Nullable LiveFeed live;
  private CompletableFuture<Void> liveStep = CompletableFuture.allOf();

  /**
   * {@code logSampler} draws the names to compare, and {@code isJustified} decides whether the feed
   * may be sealed or refuse a cursor.
   */
  public FeedUser(
      GemlogClient client,
      FeedRequest request,
      Supplier<String> logSampler,
      Predicate<RejectedException> isJustified,
      RandomGenerator random,
      Consumer<ModelCheck> onChecked) {
    this.client = client;
    this.request = request;
    this.logSampler = logSampler;
    this.isJustified = isJustified;
    this.random = random;
    this.onChecked = onChecked;
  }

  /**
   * Reads some logs, and then the feed. The previous step must be complete. The step of a
   * subscription lasts until that has delivered those states.
   */
  public synchronized CompletableFuture<?> performStep() {
    if (live != null && random.nextInt(10) == 0) {
      live.cancel();
    }
    if (live == null && cursors.size() > 1 && random.nextInt(5) == 0) {
      cursors.subList(random.nextInt(1, cursors.size()), cursors.size()).clear();
    }
    boolean polls = live == null && random.nextInt(4) > 0;
    FeedRequest sized = request.withMaxChanges(1 << random.nextInt(12));
    awaitedStates.clear();
    // Before its first cursor, the feed may omit a log that is deleted right after the read.
    return readStates(cursors.isEmpty() ? 0 : SAMPLE_COUNT)
        .thenCompose(_ -> polls ? pollFeed(sized, MAX_POLLS_PER_STEP) : awaitSubscription(sized))
        .exceptionally(this::handleFailure);
  }

  /** Returns the states for which a subscription waits. */
  public synchronized List<ChangedLog> listAwaitedStates() {
    return liveStep.isDone() ? List.of() : List.copyOf(awaitedStates);
  }

  private CompletableFuture<Void> readStates(int count) {
    List<CompletableFuture<?>> reads = new ArrayList<>();
    for (int remaining = count; remaining > 0; remaining--) {
      String log = logSampler.get();
      ChangedLog reported = index.get(log);
      if (isSelected(log)) {
        reads.add(
            client
                .readLast(log, 0)
                .thenAccept(slice -> addState(log, slice.state(), reported))
                .exceptionally(_ -> null));
      }
    }
    return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new));
  }

  private synchronized void addState(String log, LogState state, @Nullable ChangedLog reported) {
    ChangedLog current = ChangedLog.of(LogName.of(log), state);
    if (reported != null && !reaches(current, reported)) {
      reportViolation(log, "a read returned " + current + " after the feed reported " + reported);
    }
    if (!cursors.isEmpty()) {
      awaitedStates.add(current);
    }
  }

  private boolean isSelected(String log) {
    return log.startsWith(request.prefix())
        && request.getPartitionRange().containsName(LogName.of(log));
  }

  /** Returns whether {@code later} is {@code earlier}, or may follow it. */
  private static boolean reaches(@Nullable ChangedLog later, ChangedLog earlier) {
    if (later == null) {
      return earlier.deleted();
    }
    return later.firstEntryNumber() >= earlier.firstEntryNumber()
        && later.lastEntryNumber() >= earlier.lastEntryNumber()
        && later.createdAfter() >= earlier.createdAfter();
  }

  private synchronized CompletableFuture<Void> pollFeed(FeedRequest sized, int remainingCount) {
    return client
        .readChanges(continueRequest(sized))
        .thenCompose(
            page -> {
              addPage(page, sized.maxChanges(), /* coversReads= */ page.upToDate());
              return page.upToDate() || remainingCount == 0
                  ? CompletableFuture.allOf()
                  : pollFeed(sized, remainingCount - 1);
            });
  }

  private FeedRequest continueRequest(FeedRequest sized) {
    return cursors.isEmpty() ? sized : sized.withCursor(cursors.getLast());
  }

  private synchronized CompletableFuture<Void> awaitSubscription(FeedRequest sized) {
    CompletableFuture<Void> step = new CompletableFuture<>();
    liveStep = step;
    if (live == null) {
      live = new LiveFeed(sized.maxChanges(), step);
      client.subscribeToChanges(continueRequest(sized)).subscribe(live);
    }
    removeReachedStates();
    return step;
  }

  private synchronized void addPage(FeedPage page, int maxChanges, boolean coversReads) {
    Set<String> logs = new HashSet<>();
    for (ChangedLog change : page.changes()) {
      ChangedLog previous = index.put(change.log(), change);
      if (!logs.add(change.log()) || logs.size() > maxChanges || !isSelected(change.log())) {
        reportViolation(change.log(), change + " is repeated, or outside " + request);
      } else if (previous != null && !reaches(change, previous)) {
        reportViolation(change.log(), "the feed reported " + change + " after " + previous);
      }
    }
    cursors.add(page.cursor());
    if (cursors.size() > MAX_KEPT_CURSORS) {
      cursors.removeFirst();
    }
    removeReachedStates();
    if (coversReads) {
      for (ChangedLog state : awaitedStates) {
        ChangedLog reported = index.get(state.log());
        reportViolation(state.log(), "the feed is up to date with " + reported + " for " + state);
      }
    }
  }

  private void removeReachedStates() {
    for (ChangedLog state : List.copyOf(awaitedStates)) {
      if (reaches(index.get(state.log()), state)) {
        awaitedStates.remove(state);
        onChecked.accept(new ModelCheck(Promise.CHANGE_FEED, state.log(), null));
      }
    }
    if (awaitedStates.isEmpty()) {
      liveStep.complete(null);
    }
  }

  private synchronized @Nullable Void handleFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    if (!(cause instanceof RejectedException rejection)) {
      reportViolation(request.prefix(), "the feed failed with " + cause);
      return null;
    }
    switch (rejection.getReason()) {
      case TIMEOUT, BUFFER_FULL, CLOSED -> {}
      default -> {
        if (!isJustified.test(rejection)) {
          reportViolation(request.prefix(), "the feed failed with " + rejection);
        }
        cursors.clear();
        index.clear();
        awaitedStates.clear();
      }
    }
    return null;
  }

  private void reportViolation(String log, String violation) {
    onChecked.accept(new ModelCheck(Promise.CHANGE_FEED, log, violation));
  }

  private final class LiveFeed implements Flow.Subscriber<FeedPage> {
    private final int maxChanges;

    /** The step whose reads preceded the subscription. */
    private final CompletableFuture<Void> firstStep;

    private Flow.@Nullable Subscription subscription;

    LiveFeed(int maxChanges, CompletableFuture<Void> firstStep) {
      this.maxChanges = maxChanges;
      this.firstStep = firstStep;
    }

    void cancel() {
      if (subscription != null) {
        subscription.cancel();
        live = null;
      }
    }

    @Override
    public void onSubscribe(Flow.Subscription started) {
      synchronized (FeedUser.this) {
        subscription = started;
        started.request(1);
      }
    }

    @Override
    public void onNext(FeedPage page) {
      synchronized (FeedUser.this) {
        if (equals(live) && subscription != null) {
          addPage(page, maxChanges, page.upToDate() && !firstStep.isDone());
          subscription.request(1);
        }
      }
    }

    @Override
    public void onError(Throwable failure) {
      synchronized (FeedUser.this) {
        if (equals(live)) {
          live = null;
          var _ = handleFailure(failure);
          liveStep.complete(null);
        }
      }
    }

    @Override
    public void onComplete() {
      onError(new IllegalStateException("onComplete was called"));
    }
  }
}
