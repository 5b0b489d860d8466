package io.gemlog.replication.peer;

import io.gemlog.protocol.cluster.DiskSpace;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.protocol.message.PeerMessage.Pace;
import io.gemlog.protocol.message.PeerMessage.SpaceReport;
import io.gemlog.replication.ReplicationSettings;
import java.util.concurrent.TimeUnit;

/** The evidence about one incarnation of a peer, and the status that follows from it. */
final class PeerHealth {
  /** The timeout allows for this multiple of the longest recent delay of a heartbeat. */
  private static final int DELAY_FACTOR = 3;

  /**
   * Each heartbeat interval reduces that delay by this fraction, which halves it in 9 s by default.
   */
  private static final int DELAY_DECAY_DIVISOR = 128;

  /** A peer that has not reported its space for this long has ample space. */
  static final long SPACE_REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final ReplicationSettings settings;
  private final Connectivity connectivity;
  private long receivedCounter;
  private long echoedCounter;
  private long roundTripNanos;

  /** When the first reply to a probe followed the last heartbeat, or {@link Long#MAX_VALUE}. */
  private long firstReplyNanos = Long.MAX_VALUE;

  private long recentDelayNanos;

  /** The recent delay that several peers share, which any other is likely to have too. */
  private long commonDelayNanos;

  private boolean responded;
  private boolean inSilentZone;
  private long lastSendNanos;
  private long stallNanos;
  private long syncNanos;
  private boolean quarantined;
  private Pace pace = Pace.FULL;

  /** The counter of the last heartbeat that this server sent while it was quiet. */
  private long requestedCounter;

  private boolean failingReads;
  private boolean leaving;
  private boolean stopped;
  private SpaceReport spaceReport = SpaceReport.AMPLE;
  private long spaceReportNanos;

  PeerHealth(ReplicationSettings settings, Connectivity connectivity) {
    this.settings = settings;
    this.connectivity = connectivity;
  }

  /** Starts the silence at {@code nowNanos}, for a peer that was not being watched. */
  void startWatching(long nowNanos) {
    responded = false;
    roundTripNanos = nowNanos;
  }

  /**
   * Discounts time during which this server was itself paused. That counts as a delay, since the
   * peer runs under a similar load, and its own pause may have been hidden by this one.
   */
  void discountPause(long pauseNanos, long nowNanos) {
    roundTripNanos = Math.min(nowNanos, roundTripNanos + pauseNanos);
    if (firstReplyNanos != Long.MAX_VALUE) {
      firstReplyNanos += pauseNanos;
    }
    if (pauseNanos < getTimeoutNanos()) {
      recentDelayNanos = Math.max(recentDelayNanos, pauseNanos);
    }
  }

  /** Returns whether the peer has echoed a heartbeat since {@link #startWatching}. */
  boolean hasResponded() {
    return responded;
  }

  long getRecentDelayNanos() {
    return recentDelayNanos;
  }

  void setCommonDelayNanos(long delayNanos) {
    commonDelayNanos = delayNanos;
  }

  /** Sets whether the peer is part of a {@link ZoneOutage}, which no delay explains. */
  void setInSilentZone(boolean inSilentZone) {
    this.inSilentZone = inSilentZone;
  }

  void recordSend(long nowNanos) {
    lastSendNanos = nowNanos;
  }

  long getNanosSinceSend(long nowNanos) {
    return nowNanos - lastSendNanos;
  }

  void expectEcho(long counter) {
    requestedCounter = counter;
  }

  /**
   * Discounts the silence so far, for which a quiet server has not asked. Returns false instead if
   * an {@linkplain #expectEcho expected} echo is missing.
   */
  boolean tryDiscountSilence(long nowNanos) {
    if (echoedCounter < requestedCounter) {
      requestedCounter = 0;
      return false;
    }
    roundTripNanos = nowNanos;
    return true;
  }

  Pace getPace() {
    return pace;
  }

  void recordHeartbeat(Heartbeat heartbeat, long nowNanos) {
    if (heartbeat.counter() <= receivedCounter) {
      return;
    }
    receivedCounter = heartbeat.counter();
    stallNanos = TimeUnit.MICROSECONDS.toNanos(heartbeat.stallMicros());
    syncNanos = TimeUnit.MICROSECONDS.toNanos(heartbeat.syncMicros());
    quarantined = heartbeat.quarantined();
    failingReads = heartbeat.failingReads();
    pace = heartbeat.pace();
    if (heartbeat.echoedCounter() > echoedCounter) {
      // The first heartbeat may follow a start, and a silence past the timeout was a failure.
      long silenceNanos = getSilenceNanos(nowNanos);
      if (echoedCounter > 0 && silenceNanos < getTimeoutNanos()) {
        long intervalNanos = settings.getHeartbeatIntervalNanos();
        double intervalFraction = Math.min(1, (double) silenceNanos / intervalNanos);
        long decayNanos = (long) (recentDelayNanos * intervalFraction / DELAY_DECAY_DIVISOR);
        recentDelayNanos = Math.max(silenceNanos - intervalNanos, recentDelayNanos - decayNanos);
      }
      echoedCounter = heartbeat.echoedCounter();
      responded = true;
      roundTripNanos = nowNanos;
      firstReplyNanos = Long.MAX_VALUE;
    }
  }

  /**
   * Counts the reply to a probe as a heartbeat once only such replies have arrived for {@code
   * sole-stall-timeout}, as behind a firewall that drops datagrams. Returns whether that has just
   * begun.
   */
  boolean recordProbeReply(long nowNanos) {
    firstReplyNanos = Math.min(firstReplyNanos, nowNanos);
    long startNanos = firstReplyNanos + settings.soleStallTimeoutNanos();
    if (nowNanos < startNanos) {
      return false;
    }
    boolean first = roundTripNanos < startNanos;
    roundTripNanos = nowNanos;
    return first;
  }

  /** Records whether the peer's port refuses connections, or it has announced its shutdown. */
  void setStopped(boolean stopped) {
    this.stopped = stopped;
  }

  void markLeaving() {
    leaving = true;
  }

  void recordSpace(SpaceReport report, long nowNanos) {
    spaceReport = report;
    spaceReportNanos = nowNanos;
  }

  DiskSpace getSpace(long nowNanos) {
    return getSpaceReport(nowNanos).space();
  }

  SpaceReport getSpaceReport(long nowNanos) {
    return nowNanos - spaceReportNanos < SPACE_REPORT_LIFETIME_NANOS
        ? spaceReport
        : SpaceReport.AMPLE;
  }

  long getReceivedCounter() {
    return receivedCounter;
  }

  boolean isQuarantined() {
    return quarantined;
  }

  /** Returns whether the peer responds, and is quarantined for a disk that is or was only slow. */
  boolean hasOnlySlowDisk(long nowNanos) {
    return quarantined
        && !failingReads
        && !leaving
        && stallNanos < settings.stallTimeoutNanos()
        && getSilenceNanos(nowNanos) < getTimeoutNanos()
        && !getSpace(nowNanos).isFull();
  }

  long getStallNanos() {
    return stallNanos;
  }

  long getSyncNanos() {
    return syncNanos;
  }

  long getSilenceNanos(long nowNanos) {
    return nowNanos - roundTripNanos;
  }

  /**
   * Returns the silence that makes the peer a suspect. It grows for a peer that has been late and
   * has come back, as an overloaded one does before its pauses reach the configured timeout.
   */
  private long getTimeoutNanos() {
    return Math.max(
        settings.failureTimeoutNanos(),
        settings.getHeartbeatIntervalNanos()
            + DELAY_FACTOR * Math.max(recentDelayNanos, commonDelayNanos));
  }

  /** Returns the factor by which delays have extended the timeout. */
  double getTimeoutFactor() {
    return (double) Math.min(getTimeoutNanos(), settings.soleFailureTimeoutNanos())
        / settings.failureTimeoutNanos();
  }

  PeerStatus getStatus(long nowNanos) {
    long silenceNanos = getSilenceNanos(nowNanos);
    if (stopped
        || connectivity.hasTimedOut(silenceNanos, settings.soleFailureTimeoutNanos(), nowNanos)
        || (quarantined && stallNanos >= settings.soleStallTimeoutNanos())) {
      return PeerStatus.FAILED;
    }
    long timeoutNanos = inSilentZone ? settings.failureTimeoutNanos() : getTimeoutNanos();
    if (leaving || quarantined || silenceNanos >= timeoutNanos) {
      return PeerStatus.SUSPECTED;
    }
    return silenceNanos >= getTimeoutFactor() * settings.failureTimeoutNanos() / 2
        ? PeerStatus.LATE
        : PeerStatus.HEALTHY;
  }

  /** Describes the evidence against a peer that is not healthy. */
  String describeFailure(long nowNanos) {
    if (stopped) {
      return "has stopped";
    }
    if (leaving) {
      return "is stopping";
    }
    return quarantined
        ? "has a slow or full disk"
        : "is silent for " + TimeUnit.NANOSECONDS.toMillis(getSilenceNanos(nowNanos)) + " ms";
  }
}
