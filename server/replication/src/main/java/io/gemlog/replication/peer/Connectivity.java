package io.gemlog.replication.peer;

import io.gemlog.replication.ReplicationSettings;

/**
 * The evidence that this server's own connections work. Both ends of a failed link time out
 * together, and each proposes to continue without the other. The end that reaches no other server
 * either waits longer, so that it loses the compare-and-set. Owned by the loop.
 */
final class Connectivity {
  /** Without evidence, a timeout grows by this fraction. */
  private static final int EXTENSION_DIVISOR = 4;

  /** A wait can begin up to a heartbeat interval before the fault, and a response end after it. */
  private final long marginNanos;

  private long lastResponseNanos = Long.MIN_VALUE;

  /** When a peer last answered a probe, unless another has begun to refuse connections since. */
  private long lastReplyNanos = Long.MIN_VALUE;

  Connectivity(ReplicationSettings settings) {
    this.marginNanos = 2 * settings.getHeartbeatIntervalNanos();
  }

  /** Records that some peer has answered a probe, or that its port has refused a connection. */
  void recordResponse(long nowNanos) {
    lastResponseNanos = nowNanos;
  }

  void recordProbeReply(long nowNanos) {
    recordResponse(nowNanos);
    lastReplyNanos = nowNanos;
  }

  /** A peer's first refusal may come from a firewall that rejects all of this server's packets. */
  void recordFirstRefusal() {
    lastReplyNanos = Long.MIN_VALUE;
  }

  boolean hasRecentReply(long nowNanos) {
    return lastReplyNanos > nowNanos - marginNanos;
  }

  /** Returns whether a peer for which this server has waited {@code waitNanos} has failed. */
  boolean hasTimedOut(long waitNanos, long timeoutNanos, long nowNanos) {
    boolean reachesOtherServer = lastResponseNanos > nowNanos - waitNanos + marginNanos;
    return waitNanos >= timeoutNanos + (reachesOtherServer ? 0 : timeoutNanos / EXTENSION_DIVISOR);
  }
}
