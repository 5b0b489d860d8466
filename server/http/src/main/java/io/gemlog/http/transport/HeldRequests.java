package io.gemlog.http.transport;

import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.security.NodeCredentials;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the API's requests with a token while the server may lack a revocation, as after a pause.
 * That usually ends within a round trip, and the stock clients would not repeat a refused request.
 * The limits on connections and streams bound their number. Owned by the loop.
 */
final class HeldRequests {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The other paths serve monitoring, which an isolated server must answer too. */
  private static final String API_PREFIX = "/v1/";

  private final EventLoop loop;
  private final @Nullable NodeCredentials credentials;
  private final long operationTimeoutNanos;
  private final Consumer<Exchange> router;

  /** In the order of arrival, which the writes of a connection must keep. */
  private final Map<Exchange, Long> deadlinesNanos = new LinkedHashMap<>();

  private boolean pollScheduled;

  HeldRequests(
      EventLoop loop,
      @Nullable NodeCredentials credentials,
      Settings settings,
      Consumer<Exchange> router) {
    this.loop = loop;
    this.credentials = credentials;
    this.operationTimeoutNanos = settings.get(HttpSettings.OPERATION_TIMEOUT);
    this.router = router;
  }

  void routeOrHold(Exchange exchange) {
    if ((deadlinesNanos.isEmpty() && !mayLackRevocations())
        || exchange.findHeader(HttpHeaderNames.AUTHORIZATION) == null
        || !exchange.getPath().startsWith(API_PREFIX)) {
      router.accept(exchange);
      return;
    }
    deadlinesNanos.put(
        exchange, loop.getNanoTime() + exchange.scaleTimeoutNanos(operationTimeoutNanos));
    // A chunk would be lost, so the client must repeat its request.
    exchange.setChunkHandler(_ -> refuseIfHeld(exchange));
    schedulePoll();
  }

  private boolean mayLackRevocations() {
    return credentials != null && credentials.mayLackRevocations();
  }

  private void schedulePoll() {
    if (!pollScheduled && !deadlinesNanos.isEmpty()) {
      pollScheduled = true;
      loop.schedule(POLL_INTERVAL_NANOS, this::pollRequests);
    }
  }

  private void pollRequests() {
    pollScheduled = false;
    boolean mustWait = mayLackRevocations();
    for (Exchange exchange : List.copyOf(deadlinesNanos.keySet())) {
      Long deadlineNanos = deadlinesNanos.get(exchange);
      if (deadlineNanos == null) {
        continue;
      }
      if (exchange.isDisconnected() || (mustWait && loop.getNanoTime() >= deadlineNanos)) {
        refuseIfHeld(exchange);
      } else if (!mustWait) {
        deadlinesNanos.remove(exchange);
        exchange.runGuarded(() -> router.accept(exchange));
      }
    }
    schedulePoll();
  }

  private void refuseIfHeld(Exchange exchange) {
    if (deadlinesNanos.remove(exchange) != null) {
      exchange.fail(HttpError.ofUnavailable(NodeCredentials.UNCONFIRMED_MESSAGE));
    }
  }
}
