package io.gemlog.replication.peer;

import java.util.concurrent.TimeUnit;

/**
 * The evidence that a page is crossing the link to one peer, in either direction. Probes wait
 * behind it, so the link seems stalled, but a new link would start the page again. Owned by the
 * loop.
 */
final class TransferProgress {
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  private long polledNanos = Long.MIN_VALUE;
  private long polledBytes;
  private long messageCount;
  private long polledMessageCount;
  private boolean withinMessage;
  private long expiryNanos = Long.MIN_VALUE;

  void recordMessage() {
    messageCount++;
  }

  /** Returns whether bytes, but no whole message, have arrived since the previous poll. */
  boolean pollInput(long receivedBytes, long nowNanos) {
    if (nowNanos == polledNanos) {
      return false;
    }
    boolean advanced = receivedBytes > polledBytes;
    withinMessage = messageCount == polledMessageCount;
    polledNanos = nowNanos;
    polledBytes = receivedBytes;
    polledMessageCount = messageCount;
    return advanced && withinMessage;
  }

  void recordProgress(long nowNanos) {
    expiryNanos = nowNanos + LIFETIME_NANOS;
  }

  void clearProgress() {
    expiryNanos = Long.MIN_VALUE;
  }

  boolean isRecent(long nowNanos) {
    return nowNanos < expiryNanos;
  }

  /** Returns whether the time between the last two polls was spent receiving one message. */
  boolean isReceiving(long nowNanos) {
    return withinMessage && isRecent(nowNanos);
  }
}
