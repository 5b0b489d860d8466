package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Times out requests without a timer for each. One alarm is set for the earliest deadline that a
 * scan has seen, so while requests complete in time, scans are rare. A scan of requests with equal
 * timeouts ends at the first that has not expired.
 */
final class RequestTimer {
  // While requests keep timing out, these keep the scans to a small share of the loop's time.
  private static final long MIN_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long SCAN_INTERVAL_NANOS_PER_REQUEST = 20_000;
  private static final long MAX_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final Router router;
  private final CallOrder callOrder;
  private final Function<Request, String> waitReasonDescriber;
  private final Alarm alarm;
  private long nextScanNanos;
  private long earliestDeadlineNanos;

  RequestTimer(
      EventLoop loop,
      Router router,
      CallOrder callOrder,
      Function<Request, String> waitReasonDescriber) {
    this.loop = loop;
    this.router = router;
    this.callOrder = callOrder;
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
    router.forEachTimedList(list -> scanList(list, nowNanos));
    callOrder.forEachList(list -> scanList(list, nowNanos));
    nextScanNanos = Math.min(nextScanNanos, nowNanos + MAX_SCAN_INTERVAL_NANOS);
    watchDeadline(earliestDeadlineNanos);
  }

  private void scanList(RequestList<?> list, long nowNanos) {
    Request request = list.getFirst();
    while (request != null && list.getEarliestDeadlineFrom(request) <= nowNanos) {
      Request next = request.next;
      if (request.deadlineNanos <= nowNanos) {
        request.abort(Reason.TIMEOUT, "timed out: " + waitReasonDescriber.apply(request));
      } else {
        recordDeadline(request.deadlineNanos);
      }
      request = next;
    }
    if (request != null) {
      recordDeadline(list.getEarliestDeadlineFrom(request));
    }
  }

  private void recordDeadline(long deadlineNanos) {
    earliestDeadlineNanos = Math.min(earliestDeadlineNanos, deadlineNanos);
    nextScanNanos += SCAN_INTERVAL_NANOS_PER_REQUEST;
  }
}
