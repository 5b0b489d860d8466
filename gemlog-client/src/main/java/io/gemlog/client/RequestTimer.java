package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Times out requests without a timer for each. One alarm is set for the earliest deadline that a
 * scan of all requests has seen, so while requests complete in time, scans are rare.
 */
final class RequestTimer {
  // While requests keep timing out, these keep the scans to a small share of the loop's time.
  private static final long MIN_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long SCAN_INTERVAL_NANOS_PER_REQUEST = 200;

  private final EventLoop loop;
  private final Router router;
  private final Function<Request, String> waitReasonDescriber;
  private final Alarm alarm;
  private long nextScanNanos;
  private long earliestDeadlineNanos;

  RequestTimer(EventLoop loop, Router router, Function<Request, String> waitReasonDescriber) {
    this.loop = loop;
    this.router = router;
    this.waitReasonDescriber = waitReasonDescriber;
    this.alarm = new Alarm(loop, this::abortExpiredRequests);
  }

  void watchDeadline(long deadlineNanos) {
    alarm.setNoLaterThan(Math.max(deadlineNanos, nextScanNanos));
  }

  private void abortExpiredRequests() {
    long nowNanos = loop.getNanoTime();
    nextScanNanos = nowNanos + MIN_SCAN_INTERVAL_NANOS;
    earliestDeadlineNanos = Request.NO_DEADLINE;
    router.forEachTimedRequest(
        request -> {
          if (request.deadlineNanos <= nowNanos) {
            request.abort(Reason.TIMEOUT, "timed out: " + waitReasonDescriber.apply(request));
          } else {
            earliestDeadlineNanos = Math.min(earliestDeadlineNanos, request.deadlineNanos);
            nextScanNanos += SCAN_INTERVAL_NANOS_PER_REQUEST;
          }
        });
    watchDeadline(earliestDeadlineNanos);
  }
}
