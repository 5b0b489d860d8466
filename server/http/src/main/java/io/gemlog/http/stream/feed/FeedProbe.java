package io.gemlog.http.stream.feed;

import static io.gemlog.protocol.Failures.unwrapFailure;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.RejectedException;
import io.gemlog.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Ends the live feeds of a server that is cut off from its cluster, where they would look idle. It
 * reads random names, so that one unavailable shard ends none. Owned by the loop.
 */
final class FeedProbe {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** The feeds end after this many failed reads in a row. */
  private static final int MAX_FAILURE_COUNT = 8;

  /** After a failure, the remaining reads run at once. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(2);

  private final GemlogClient client;
  private final EventLoop loop;
  private final Set<FeedEventStream> streams = new LinkedHashSet<>();
  private boolean running;

  FeedProbe(GemlogClient client, EventLoop loop) {
    this.client = client;
    this.loop = loop;
  }

  void addStream(FeedEventStream stream) {
    streams.add(stream);
    if (!running) {
      scheduleProbe();
    }
  }

  void removeStream(FeedEventStream stream) {
    streams.remove(stream);
  }

  private void scheduleProbe() {
    running = !streams.isEmpty();
    if (running) {
      loop.schedule(INTERVAL_NANOS, this::sendProbe);
    }
  }

  private void sendProbe() {
    var _ =
        readRandomName(TIMEOUT)
            .thenComposeAsync(answered -> answered ? completedFuture(true) : confirmFailure(), loop)
            .thenAcceptAsync(
                answered -> {
                  if (!answered) {
                    List.copyOf(streams).forEach(FeedEventStream::endResponse);
                  }
                  scheduleProbe();
                },
                loop);
  }

  /** Returns whether any of several reads is answered. */
  private CompletableFuture<Boolean> confirmFailure() {
    CompletableFuture<Boolean> answered = completedFuture(false);
    for (int count = 1; count < MAX_FAILURE_COUNT; count++) {
      answered = answered.thenCombine(readRandomName(CONFIRMATION_TIMEOUT), Boolean::logicalOr);
    }
    return answered;
  }

  /** Returns false only after a timeout: a refusal, as of a sealed shard, is an answer. */
  private CompletableFuture<Boolean> readRandomName(Duration timeout) {
    return client
        .withTimeout(timeout)
        .getLastEntryNumber("feed-probe/" + loop.getRandom().nextLong())
        .handle(
            (_, failure) ->
                !(failure != null
                    && unwrapFailure(failure) instanceof RejectedException rejection
                    && rejection.getReason() == RejectedException.Reason.TIMEOUT));
  }
}
