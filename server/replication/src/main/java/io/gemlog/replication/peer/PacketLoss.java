package io.gemlog.replication.peer;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The fraction of round trips to one peer that lose a datagram. A heartbeat that requests a reply
 * counts as lost once many later ones are answered, so a pause, a delay or a reordering counts as
 * no loss. Consecutive losses count once, since they are more likely an outage or a full socket
 * buffer. Owned by the loop.
 */
final class PacketLoss {
  private static final int MEAN_SAMPLE_COUNT = 256;
  private static final int MAX_PENDING_REQUESTS = 64;
  private static final int MAX_REORDERED_REPLIES = 16;
  private static final int REQUESTS_AFTER_MISSED_HEARTBEAT = 40;

  /** Outlasts the requests of both ends, which would otherwise renew each other for ever. */
  private static final long MIN_JOIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Lies between the rates that a loss of 1% and of 5% in each direction cause. */
  private static final double MAX_RATE = 0.045;

  /** A peer's rate may exceed this multiple of the other peers' by {@link #MAX_RATE}. */
  private static final int OTHER_RATE_FACTOR = 2;

  private final NavigableMap<Long, Boolean> answeredByCounter = new TreeMap<>();
  private int answeredCount;
  private boolean previousLost;
  private double rate;
  private int remainingRequestCount;
  private long peerRequestNanos = Long.MIN_VALUE;
  private long nextJoinNanos = Long.MIN_VALUE;

  /** Samples along with a peer that does, since its frequent heartbeats hide a missed one. */
  void recordPeerRequest(long nowNanos, long tickNanos) {
    if (peerRequestNanos > nowNanos - 2 * tickNanos && nowNanos >= nextJoinNanos) {
      nextJoinNanos = nowNanos + MIN_JOIN_INTERVAL_NANOS;
      recordMissedHeartbeat();
    }
    peerRequestNanos = nowNanos;
  }

  void recordMissedHeartbeat() {
    remainingRequestCount = REQUESTS_AFTER_MISSED_HEARTBEAT;
  }

  void recordRequest(long counter) {
    remainingRequestCount = Math.max(0, remainingRequestCount - 1);
    if (answeredByCounter.size() == MAX_PENDING_REQUESTS) {
      // Its reply may merely be late, so it counts as no new loss.
      previousLost = true;
      settleOldestRequest();
    }
    answeredByCounter.put(counter, false);
  }

  void recordReply(long echoedCounter) {
    answeredCount += answeredByCounter.replace(echoedCounter, false, true) ? 1 : 0;
    while (answeredCount > MAX_REORDERED_REPLIES) {
      settleOldestRequest();
    }
  }

  private void settleOldestRequest() {
    boolean answered = answeredByCounter.sequencedValues().removeFirst();
    if (answered) {
      answeredCount--;
      addSample(0);
    } else if (!previousLost) {
      addSample(1);
    }
    previousLost = !answered;
  }

  private void addSample(int lossCount) {
    rate += (lossCount - rate) / MEAN_SAMPLE_COUNT;
  }

  double getRate() {
    return rate;
  }

  /** Returns true after a missed heartbeat, and until a loss has half of its first weight. */
  boolean needsSamples() {
    return remainingRequestCount > 0 || 2 * MEAN_SAMPLE_COUNT * rate >= 1;
  }

  /** Returns whether the rate nears the limit, so that those of the other peers are needed. */
  boolean needsComparison() {
    return 2 * rate >= MAX_RATE;
  }

  /** Returns whether the rate is too high beside a peer with {@code otherRate}. */
  boolean isExcessive(double otherRate) {
    return rate >= MAX_RATE + OTHER_RATE_FACTOR * otherRate;
  }
}
