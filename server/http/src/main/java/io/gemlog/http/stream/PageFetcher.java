package io.gemlog.http.stream;

import io.gemlog.client.LogPage;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Fetches the pages of one loop's listings, a few at a time, which bounds the memory of their
 * names. Owned by the loop.
 */
final class PageFetcher {
  private static final int MAX_RUNNING_FETCHES = 2;

  private record Fetch(
      Exchange exchange, Supplier<CompletableFuture<LogPage>> request, Consumer<LogPage> onPage) {}

  private final long maxWaitNanos;

  /** Each waiting fetch, with its timeout. */
  private final SequencedMap<Fetch, Future<?>> waitingFetches = new LinkedHashMap<>();

  private int runningCount;

  PageFetcher(long maxWaitNanos) {
    this.maxWaitNanos = maxWaitNanos;
  }

  /** Passes the result of {@code request} to {@code onPage}, unless the exchange fails or ends. */
  void fetchPage(
      Exchange exchange, Supplier<CompletableFuture<LogPage>> request, Consumer<LogPage> onPage) {
    Fetch fetch = new Fetch(exchange, request, onPage);
    Future<?> timeout =
        exchange.schedule(
            maxWaitNanos,
            () -> {
              waitingFetches.remove(fetch);
              throw HttpError.ofOverloaded("too many listings are in progress");
            });
    waitingFetches.put(fetch, timeout);
    exchange.setDisconnectHandler(
        () -> {
          waitingFetches.remove(fetch);
          timeout.cancel(false);
        });
    startFetches();
  }

  private void startFetches() {
    while (runningCount < MAX_RUNNING_FETCHES && !waitingFetches.isEmpty()) {
      Map.Entry<Fetch, Future<?>> next = waitingFetches.pollFirstEntry();
      next.getValue().cancel(false);
      if (next.getKey().exchange().isConnected()) {
        startFetch(next.getKey());
      }
    }
  }

  private void startFetch(Fetch fetch) {
    Exchange exchange = fetch.exchange();
    CompletableFuture<LogPage> page = fetch.request().get();
    if (!page.isDone()) {
      runningCount++;
      var _ =
          page.whenComplete(
              (_, _) -> {
                runningCount--;
                startFetches();
              });
    }
    exchange.setDisconnectHandler(() -> page.cancel(false));
    exchange.await(
        page,
        fetch.onPage(),
        failure -> {
          if (!page.isCancelled()) {
            exchange.fail(failure);
          }
        });
  }
}
