package io.gemlog.http.transport;

import java.util.concurrent.TimeUnit;

/** A connection of either protocol version, as its {@link HttpWorker} sees it. */
interface HttpConnection {
  long NO_DEADLINE = Long.MAX_VALUE;

  /** Closing a socket with unread input resets it, which can destroy the response in transit. */
  long LINGER_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * Refuses or disconnects whatever has passed its deadline.
   *
   * @param transferCutoffNanos the latest deadline of a transfer that counts as passed
   * @param idleCutoffNanos the same for an idle connection
   */
  void enforceDeadlines(long nowNanos, long transferCutoffNanos, long idleCutoffNanos);

  /** Returns false if nothing can pass its deadline until {@link HttpWorker#watchDeadlines}. */
  default boolean hasDeadlines() {
    return true;
  }

  /** Returns the input that the decoders retain, for the {@link PartialInputMeter}. */
  int getPartialInputBytes();

  /** Asks each open live read to complete its response. */
  void endLiveReads();

  /** Closes once no request can be lost. It is called repeatedly. */
  void closeGracefully(long nowNanos);
}
