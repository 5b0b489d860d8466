package io.gemlog.http.transport;

import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.security.NodeCredentials;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the API's requests with a token, and the results of their reads, while the server may lack
 * a revocation, as after a pause. That usually ends within a round trip, and the stock clients
 * would not repeat a refused request. The limits on connections and streams bound their number.
 * Owned by the loop.
 */
final class HeldRequests {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The other paths serve monitoring, which an isolated server must answer too. */
  private static final String API_PREFIX = "/v1/";

  private record Step(
      Exchange exchange, Runnable task, Consumer<Throwable> failureHandler, long deadlineNanos) {}

  private final EventLoop loop;
  private final @Nullable NodeCredentials credentials;
  private final long operationTimeoutNanos;
  private final Consumer<Exchange> router;

  /** In the order of arrival, which the writes of a connection must keep. */
  private final Set<Step> steps = new LinkedHashSet<>();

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
    if ((steps.isEmpty() && !mayLackRevocations()) || !needsRevocations(exchange)) {
      router.accept(exchange);
      return;
    }
    Step step = holdStep(exchange, () -> router.accept(exchange), exchange::fail);
    // A chunk would be lost, so the client must repeat its request.
    exchange.setChunkHandler(_ -> refuseIfHeld(step));
  }

  /** Runs {@code task} for a routed request, or passes a timeout to {@code failureHandler}. */
  void continueOrHold(Exchange exchange, Runnable task, Consumer<Throwable> failureHandler) {
    if (mayLackRevocations() && needsRevocations(exchange)) {
      holdStep(exchange, task, failureHandler);
    } else {
      task.run();
    }
  }

  private static boolean needsRevocations(Exchange exchange) {
    return exchange.findHeader(HttpHeaderNames.AUTHORIZATION) != null
        && exchange.getPath().startsWith(API_PREFIX);
  }

  private Step holdStep(Exchange exchange, Runnable task, Consumer<Throwable> failureHandler) {
    long deadlineNanos = loop.getNanoTime() + exchange.scaleTimeoutNanos(operationTimeoutNanos);
    Step step = new Step(exchange, task, failureHandler, deadlineNanos);
    steps.add(step);
    schedulePoll();
    return step;
  }

  private boolean mayLackRevocations() {
    return credentials != null && credentials.mayLackRevocations();
  }

  private void schedulePoll() {
    if (!pollScheduled && !steps.isEmpty()) {
      pollScheduled = true;
      loop.schedule(POLL_INTERVAL_NANOS, this::pollRequests);
    }
  }

  private void pollRequests() {
    pollScheduled = false;
    boolean mustWait = mayLackRevocations();
    for (Step step : List.copyOf(steps)) {
      if (step.exchange().isDisconnected()
          || (mustWait && loop.getNanoTime() >= step.deadlineNanos())) {
        refuseIfHeld(step);
      } else if (!mustWait && steps.remove(step)) {
        step.exchange().runGuarded(step.task());
      }
    }
    schedulePoll();
  }

  private void refuseIfHeld(Step step) {
    if (steps.remove(step)) {
      HttpError error = HttpError.ofUnavailable(NodeCredentials.UNCONFIRMED_MESSAGE);
      step.exchange().runGuarded(() -> step.failureHandler().accept(error));
    }
  }
}
