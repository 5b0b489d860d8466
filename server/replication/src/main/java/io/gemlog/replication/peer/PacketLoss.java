package io.gemlog.replication.peer;

import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The fraction of round trips to one peer that lose a datagram. A sample is a heartbeat that
 * requests a reply. It counts as lost once many later ones are answered, so a pause, a delay or a
 * reordering counts as no loss. Consecutive losses count once, since they are more likely an outage
 * or a full socket buffer. The samples can exceed a firewall's limit on datagrams, so their loss
 * counts only while the peer's connection seems to lose packets too. Owned by the loop.
 */
final class PacketLoss {
  private static final int MEAN_SAMPLE_COUNT = 512;
  private static final int MAX_PENDING_SAMPLES = 256;
  private static final int MAX_REORDERED_REPLIES = 32;
  private static final int SAMPLES_AFTER_LOSS = 128;

  /** Sampling continues until the rate is below this, so that no high rate goes stale. */
  private static final double MIN_SAMPLED_RATE = 0.005;

  /** Lies between the rates that a loss of 1% in both directions and of 5% in one cause. */
  private static final double MAX_RATE = 0.0325;

  private static final int OTHER_RATE_FACTOR = 3;

  /** A single outage delays one probe, so two within this time confirm a loss. */
  private static final long LATE_PROBE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NavigableMap<Long, Boolean> answeredByCounter = new TreeMap<>();
  private int answeredCount;
  private boolean previousLost;
  private double rate;
  private int remainingSampleCount;
  private long lastSentCounter;
  private long lastSentNanos;
  private long lastArrivalNanos;
  private boolean established;
  private long lateProbeExpiryNanos = Long.MIN_VALUE;
  private long confirmationExpiryNanos = Long.MIN_VALUE;

  /** Records that the network has delayed a probe, as a retransmission does. */
  void recordLateProbe(long nowNanos) {
    confirmationExpiryNanos = lateProbeExpiryNanos;
    lateProbeExpiryNanos = nowNanos + LATE_PROBE_WINDOW_NANOS;
  }

  /** Returns whether heartbeats seem lost, and the network has recently delayed probes too. */
  boolean isConfirmed(long nowNanos) {
    return needsSamples() && nowNanos < confirmationExpiryNanos;
  }

  /** Discards the measurement, which would go stale without further samples. */
  void clearSamples() {
    answeredByCounter.clear();
    answeredCount = 0;
    rate = 0;
  }

  void recordSend(long counter, long nowNanos) {
    lastSentCounter = counter;
    lastSentNanos = nowNanos;
  }

  /**
   * Starts sampling if a heartbeat seems lost: the peer's, if {@code heartbeat} follows a gap above
   * {@code maxGapNanos}, or this server's, if it is not echoed after {@code maxEchoNanos}. The
   * peer's own samples fill every gap, so they count too if the network has delayed probes.
   */
  void recordArrival(Heartbeat heartbeat, long nowNanos, long maxGapNanos, long maxEchoNanos) {
    boolean lacksEcho =
        heartbeat.echoedCounter() < lastSentCounter && nowNanos - lastSentNanos > maxEchoNanos;
    boolean sampledByPeer = heartbeat.replyRequested() && nowNanos < confirmationExpiryNanos;
    if (established && (lacksEcho || sampledByPeer || nowNanos - lastArrivalNanos > maxGapNanos)) {
      requestSamples();
    }
    established |= heartbeat.echoedCounter() > 0;
    lastArrivalNanos = nowNanos;
    if (!heartbeat.replyRequested()) {
      answeredCount += answeredByCounter.replace(heartbeat.echoedCounter(), false, true) ? 1 : 0;
      while (answeredCount > MAX_REORDERED_REPLIES) {
        settleOldestSample();
      }
    }
  }

  void requestSamples() {
    remainingSampleCount = SAMPLES_AFTER_LOSS;
  }

  /** Returns whether the rate nears the limit, so that those of other peers are needed. */
  boolean needsComparison() {
    return 2 * rate >= MAX_RATE;
  }

  /** Call it after a pause of either server, which explains a missed heartbeat. */
  void cancelSampling() {
    remainingSampleCount = 0;
  }

  boolean needsSamples() {
    return remainingSampleCount > 0 || rate >= MIN_SAMPLED_RATE;
  }

  void startSample(long counter) {
    remainingSampleCount = Math.max(0, remainingSampleCount - 1);
    if (answeredByCounter.size() == MAX_PENDING_SAMPLES) {
      // Its reply may merely be late, so it counts as no new loss.
      previousLost = true;
      settleOldestSample();
    }
    answeredByCounter.put(counter, false);
  }

  private void settleOldestSample() {
    boolean answered = answeredByCounter.sequencedValues().removeFirst();
    if (answered) {
      answeredCount--;
      rate -= rate / MEAN_SAMPLE_COUNT;
    } else if (!previousLost) {
      rate += (1 - rate) / MEAN_SAMPLE_COUNT;
      requestSamples();
    }
    previousLost = !answered;
  }

  double getRate() {
    return rate;
  }

  /** Returns whether the rate is too high beside a peer with {@code otherRate}. */
  boolean isExcessive(double otherRate) {
    return rate >= Math.max(MAX_RATE, OTHER_RATE_FACTOR * otherRate);
  }
}
