package io.gemlog.http.stream;

import io.gemlog.client.GemlogClient;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Delays requests until {@code client} knows its cluster, which offsets and WebSockets identify.
 */
public record ClusterDiscovery(GemlogClient client, EventLoop loop) {
  private static final String DISCOVERY_LOG = "discovery";
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMillis(500);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Runs {@code action}, or fails {@code exchange} at the end of an attempt after the timeout. */
  public void runOnceKnown(Exchange exchange, long timeoutNanos, Runnable action) {
    if (tryRun(exchange, action)) {
      return;
    }
    long deadlineNanos = loop.getNanoTime() + timeoutNanos;
    Consumer<Object> attemptHandler =
        _ -> {
          long remainingNanos = deadlineNanos - loop.getNanoTime() - RETRY_DELAY_NANOS;
          if (tryRun(exchange, action)) {
            return;
          }
          if (remainingNanos <= 0 || !exchange.isConnected()) {
            throw HttpError.ofUnavailable("the server has not joined its cluster");
          }
          var _ =
              exchange.schedule(
                  RETRY_DELAY_NANOS, () -> runOnceKnown(exchange, remainingNanos, action));
        };
    // The client learns of its cluster through its first read, whatever the log and the outcome.
    exchange.await(
        client.withTimeout(ATTEMPT_TIMEOUT).getLastEntryNumber(DISCOVERY_LOG),
        attemptHandler::accept,
        attemptHandler::accept);
  }

  private boolean tryRun(Exchange exchange, Runnable action) {
    boolean known = client.getBootstrapId() != 0;
    if (known) {
      exchange.getOffsets().setBootstrapId(client.getBootstrapId());
      exchange.getOffsets().setAwaitsCursorReset(client.awaitsCursorReset());

      action.run();
    }
    return known;
  }
}
