package io.gemlog.http.transport;

import java.util.concurrent.TimeUnit;

/** A connection of either protocol version, as its {@link HttpWorker} sees it. */
interface HttpConnection {
  long NO_DEADLINE = Long.MAX_VALUE;

  /** Closing a socket with unread input resets it, which can destroy the response in transit. */
  long LINGER_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Refuses or disconnects whatever has passed its deadline. */
  void enforceDeadlines(long nowNanos);
}
