package io.gemlog.check.history;

/**
 * One request and its outcome. All times of a history come from one monotonic clock.
 *
 * @param clientId negative for HTTP
 * @param startNanos a time before the call
 * @param endNanos a time after the outcome was known
 */
public record Operation(
    int clientId, String log, Request request, Outcome outcome, long startNanos, long endNanos) {

  public boolean isHttp() {
    return clientId < 0;
  }

  public boolean isWrite() {
    return request instanceof Request.Write;
  }

  /** Returns whether the client was told that the request had no effect. */
  public boolean isRefused() {
    return outcome instanceof Outcome.Conflict || outcome instanceof Outcome.Rejected;
  }

  public long getDurationNanos() {
    return endNanos - startNanos;
  }
}
