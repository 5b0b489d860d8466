package io.gemlog.replication.peer;

import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.message.PeerMessage.LatencyProbe;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.Storage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long each peer delays writes. Probes travel with the records on each link that is in
 * use, so they wait for whatever those wait for. Nothing runs while no link is in use. Owned by the
 * loop. See journal/eager-removal.md.
 */
final class LatencyMonitor {
  private static final int TICKS_PER_TIMEOUT = 6;
  private static final long MIN_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** After this many ticks without a message to accompany, a probe is sent by itself. */
  private static final int MAX_TICKS_PER_PROBE = 4;

  /** A link is in use for this long after a message. Its peer may be the primary of the next. */
  private static final long IN_USE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Records count as flowing while they are at most this far apart. */
  private static final long MAX_RECORD_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final EventLoop loop;
  private final ReplicationSettings settings;
  private final Storage storage;
  private final Peers peers;
  private final String zone;
  private final LatencyLimits limits;
  private final Runnable tickTask = this::onTick;
  private final Runnable iterationTimer = this::recordIterationTime;
  private final Verdicts verdicts;
  private long tickNanos = MAX_TICK_NANOS;
  private long minTimeoutNanos;
  private long lastTickNanos;
  private long nextTickNanos;
  private long recentPauseNanos;
  private long activeUntilNanos;
  private long flowingUntilNanos;
  private boolean ticking;

  LatencyMonitor(
      EventLoop loop,
      ReplicationSettings settings,
      Storage storage,
      Peers peers,
      ClusterView view,
      String zone) {
    this.loop = loop;
    this.settings = settings;
    this.storage = storage;
    this.peers = peers;
    this.zone = zone;
    this.limits = new LatencyLimits(settings, view);
    this.verdicts = new Verdicts(limits);
    this.lastTickNanos = loop.getNanoTime();
  }

  /** Handles the first message to {@code peer} since the last tick. */
  void onLinkUsed(Peer peer) {
    if (peers.getFeatureLevel() < 2
        || settings.minFailureTimeoutNanos() >= settings.failureTimeoutNanos()) {
      return;
    }
    peer.probing.usedInTick = true;
    long nowNanos = loop.getNanoTime();
    peer.probing.inUseUntilNanos = nowNanos + IN_USE_NANOS;
    keepTicking(nowNanos);
    if (peer.getLatency().isProbeDue(nowNanos, 0)) {
      sendProbe(peer, peer.getLatency().startProbe(nowNanos), /* reply= */ false);
    }
  }

  void recordLoad(int replicaCount, long subscriptionCount, boolean backlogged) {
    limits.recordLoad(replicaCount, subscriptionCount, backlogged);
  }

  void recordFailover() {
    limits.recordFailover(minTimeoutNanos);
  }

  /** Repeats a probe that an earlier link may have lost. */
  void onConnected(Peer peer) {
    long probeId = peer.getLatency().getUnansweredProbeId();
    if (probeId != 0) {
      sendProbe(peer, probeId, /* reply= */ false);
    }
    if (peer.probing.answeredId != 0) {
      sendProbe(peer, peer.probing.answeredId, /* reply= */ true);
    }
  }

  void onProbe(Peer sender, LatencyProbe probe) {
    long nowNanos = loop.getNanoTime();
    PeerLatency latency = sender.getLatency();
    sender.probing.lastReceived = probe;
    sender.probing.receivedNanos = nowNanos;
    keepTicking(nowNanos);
    if (!probe.reply()) {
      sender.probing.answeredId = probe.id();
      sendProbe(sender, probe.id(), /* reply= */ true);
      if (nowNanos < sender.probing.inUseUntilNanos
          && latency.isProbeDue(nowNanos, 2 * tickNanos)) {
        sendProbe(sender, latency.startProbe(nowNanos), /* reply= */ false);
      }
    } else if (probe.id() == 0) {
      updateVerdicts();
    } else if (probe.id() == latency.getUnansweredProbeId()) {
      recordReply(latency, probe, nowNanos);
    }
  }

  private void recordReply(PeerLatency latency, LatencyProbe reply, long nowNanos) {
    long previousDelayNanos = latency.getLastDelayNanos();
    // A disk is at fault only for the time by which it lags behind this server's.
    long ownDiskNanos = Math.max(storage.getStallNanos(), 2 * storage.getSyncLatencyNanos());
    latency.discountPause(getPauseNanos(nowNanos), nowNanos);
    latency.recordReply(
        nowNanos,
        Math.max(0, TimeUnit.MICROSECONDS.toNanos(reply.stallMicros()) - ownDiskNanos),
        TimeUnit.MICROSECONDS.toNanos(reply.pauseMicros()));
    if (latency.getLastDelayNanos() < previousDelayNanos / 2) {
      limits.recordStall(previousDelayNanos);
    }
  }

  private void sendProbe(Peer peer, long id, boolean reply) {
    long pauseNanos = Math.max(recentPauseNanos, loop.getNanoTime() - nextTickNanos);
    long stallNanos = storage.getStallNanos();
    peer.sendProbe(
        new LatencyProbe(
            id,
            reply,
            TimeUnit.NANOSECONDS.toMicros(
                Math.clamp(storage.getSyncLatencyNanos(), stallNanos, 2 * stallNanos)),
            TimeUnit.NANOSECONDS.toMicros(pauseNanos),
            verdicts.getLateServerIds(),
            verdicts.getSlowServerIds()));
  }

  private void keepTicking(long nowNanos) {
    activeUntilNanos = nowNanos + IN_USE_NANOS;
    if (!ticking) {
      scheduleTick(nowNanos);
    }
  }

  private void scheduleTick(long nowNanos) {
    ticking = true;
    nextTickNanos = nowNanos + tickNanos;
    loop.schedule(tickNanos, tickTask);
  }

  /** Returns for how long this server has been paused, judging by its overdue tick. */
  private long getPauseNanos(long nowNanos) {
    return Math.max(0, nowNanos - nextTickNanos - tickNanos);
  }

  private void onTick() {
    long nowNanos = loop.getNanoTime();
    evaluatePeers(nowNanos);
    recentPauseNanos = Math.max(recentPauseNanos - recentPauseNanos / 8, nowNanos - nextTickNanos);
    lastTickNanos = nowNanos;
    loop.schedule(0, iterationTimer);
    updateVerdicts();
    probeQuietLinks(nowNanos);
    ticking = false;
    if (nowNanos < activeUntilNanos) {
      scheduleTick(nowNanos);
    }
  }

  private void recordIterationTime() {
    recentPauseNanos = Math.max(recentPauseNanos, loop.getNanoTime() - lastTickNanos);
  }

  /** Peers hear of a verdict at once, so that all proposals reach the controllers together. */
  private void updateVerdicts() {
    if (verdicts.update(peers.getWatchedPeers(), loop.getNanoTime())) {
      for (Peer peer : peers.getWatchedPeers()) {
        sendProbe(peer, /* id= */ 0, /* reply= */ true);
      }
    }
    peers.applyVerdicts();
  }

  private void evaluatePeers(long nowNanos) {
    long elapsedNanos = nowNanos - lastTickNanos;
    minTimeoutNanos = settings.failureTimeoutNanos();
    limits.update(peers.getWatchedPeers(), elapsedNanos, nowNanos < flowingUntilNanos);
    for (Peer peer : peers.getWatchedPeers()) {
      if (peer.probing.carriedRecordInTick) {
        peer.probing.carriedRecordInTick = false;
        flowingUntilNanos = nowNanos + MAX_RECORD_INTERVAL_NANOS;
      }
      PeerLatency latency = peer.getLatency();
      long timeoutNanos = limits.getTimeoutNanos(latency);
      minTimeoutNanos = Math.min(minTimeoutNanos, timeoutNanos);
      latency.discountPause(getPauseNanos(nowNanos), nowNanos);
      latency.setDistanceNanos(getDistanceNanos(peer.getZone()));
      latency.evaluateDelay(
          nowNanos, elapsedNanos, timeoutNanos, limits.getMeanLimitNanos(latency));
      if (nowNanos - peer.probing.receivedNanos > IN_USE_NANOS / 2) {
        peer.probing.lastReceived = null;
      }
    }
    tickNanos = Math.clamp(minTimeoutNanos / TICKS_PER_TIMEOUT, MIN_TICK_NANOS, MAX_TICK_NANOS);
  }

  /** Placement asks for other zones, so the round trip to their nearest server is no fault. */
  private long getDistanceNanos(String peerZone) {
    if (peerZone.equals(zone)) {
      return 0;
    }
    long distanceNanos = Long.MAX_VALUE;
    for (Peer peer : peers.getWatchedPeers()) {
      long roundTripNanos = peer.getLatency().getRoundTripNanos();
      if (roundTripNanos > 0 && peer.isConnected() && peer.getZone().equals(peerZone)) {
        distanceNanos = Math.min(distanceNanos, roundTripNanos);
      }
    }
    return distanceNanos == Long.MAX_VALUE ? 0 : distanceNanos;
  }

  /** While one peer is late, all are probed: that compares them, and asks for their opinion. */
  private void probeQuietLinks(long nowNanos) {
    boolean anyLate = false;
    for (Peer peer : peers.getWatchedPeers()) {
      anyLate |= peer.getLatency().isLate() && !peer.getStatus().isAtLeast(PeerStatus.SUSPECTED);
    }
    for (Peer peer : peers.getWatchedPeers()) {
      PeerLatency latency = peer.getLatency();
      peer.probing.usedInTick = false;
      if (peer.isConnected()
          && latency.isProbeDue(nowNanos, (anyLate ? 1 : MAX_TICKS_PER_PROBE) * tickNanos)
          && (anyLate
              || latency.isLate()
              || nowNanos < peer.probing.inUseUntilNanos
              || verdicts.isReportedLate(peer))) {
        sendProbe(peer, latency.startProbe(nowNanos), /* reply= */ false);
      }
    }
  }

  /** What this class keeps for each peer, besides its {@link PeerLatency}. */
  static final class ProbingState {
    boolean usedInTick;
    boolean carriedRecordInTick;
    long provisionalUntilNanos;
    @Nullable LatencyProbe lastReceived;
    private long inUseUntilNanos;
    private long answeredId;
    private long receivedNanos;
  }
}
