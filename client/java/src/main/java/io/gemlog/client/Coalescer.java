package io.gemlog.client;

import io.gemlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets requests share packets once responses are slow anyway, which spares the client and the busy
 * servers system calls. Iterations that start requests are then at least an eighth of the recent
 * response time apart. Owned by the loop. See journal/hot-path.md.
 */
final class Coalescer {
  private static final int RESPONSE_TIME_FRACTION = 8;
  private static final int SMOOTHING = 4;
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(750);

  /** Faster responses show that the servers have time for small packets. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(450);

  private final EventLoop loop;
  private @Nullable Request timedRequest;
  private long timedStartNanos;
  private long intervalNanos;

  Coalescer(EventLoop loop) {
    this.loop = loop;
  }

  /** Takes a request that expects one response. */
  void onRequestStarted(Request request) {
    if (timedRequest == null && request.queue != null) {
      timedRequest = request;
      timedStartNanos = loop.getNanoTime();
    }
    if (intervalNanos >= MIN_INTERVAL_NANOS) {
      loop.extendIteration(intervalNanos);
    }
  }

  void onAnswerHandled() {
    if (timedRequest != null && timedRequest.queue == null) {
      timedRequest = null;
      long sampleNanos = (loop.getNanoTime() - timedStartNanos) / RESPONSE_TIME_FRACTION;
      intervalNanos += (Math.min(sampleNanos, MAX_INTERVAL_NANOS) - intervalNanos) / SMOOTHING;
    }
  }
}
