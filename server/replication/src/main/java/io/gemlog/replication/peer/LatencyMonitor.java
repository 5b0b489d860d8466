package io.gemlog.replication.peer;

import io.gemlog.protocol.cluster.PeerDelay.Lateness;
import io.gemlog.protocol.cluster.SlowServer.Cause;
import io.gemlog.protocol.message.PeerMessage.LatencyProbe;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.EventLoop;
import io.gemlog.storage.Storage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures how long each peer delays writes. Probes travel on the same links as the records, so
 * they wait for whatever those wait for. The leader judges the results. Owned by the loop.
 */
final class LatencyMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(LatencyMonitor.class);

  /** A peer's delay may exceed this multiple of the others' mean by {@code slow-peer-delay}. */
  private static final int MEAN_FACTOR = 3;

  /** Exceeds a jumbo frame, so that a path that drops only large packets never seems to work. */
  private static final int FIRST_PROBE_PADDING_BYTES = 10_000;

  /** Exceeds an ordinary packet. A path can begin to drop those while its link carries none. */
  private static final int PERIODIC_PADDING_BYTES = 2_000;

  private static final long MIN_PADDING_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MAX_PADDING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** On a slow link, the interval is this multiple of the delay that the padding has added. */
  private static final int PADDING_INTERVAL_FACTOR = 300;

  private static final long REPORT_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Two probes of a peer are at least this multiple of the peers' median delay apart. */
  private static final int PROBE_INTERVAL_FACTOR = 16;

  private static final long MIN_SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** Each probe renews a report, and its reply another. */
  private static final long MAX_PROBE_INTERVAL_NANOS = REPORT_LIFETIME_NANOS * 3 / 4;

  private final EventLoop loop;
  private final ReplicationSettings settings;
  private final Storage storage;
  private final Peers peers;
  private final String zone;
  private List<Integer> lateServerIds = List.of();
  private boolean observationDue;
  private int paddedPeerIndex;
  private long nextPaddingNanos;

  /** What the padding has added to the round trip of the last padded probe. */
  private long paddingDelayNanos;

  private boolean paddingAnnounced;
  private long minIntervalNanos;
  private long lastTickNanos;
  private long recentPauseNanos;

  LatencyMonitor(
      EventLoop loop, ReplicationSettings settings, Storage storage, Peers peers, String zone) {
    this.loop = loop;
    this.settings = settings;
    this.storage = storage;
    this.peers = peers;
    this.zone = zone;
    this.lastTickNanos = loop.getNanoTime();
  }

  /** Tests the new link with a large probe, and repeats what an earlier link may have lost. */
  void onConnected(Peer peer) {

    PeerLatency latency = peer.getLatency();
    if (!latency.isAwaitingReply()) {
      latency.startProbe(loop.getNanoTime());
    }
    sendProbe(peer, latency.getUnansweredProbeId(), /* reply= */ false, FIRST_PROBE_PADDING_BYTES);
    if (peer.probing.answeredId != 0) {
      sendReply(peer, peer.probing.answeredId);
    }
  }

  void onProbe(Peer sender, LatencyProbe probe) {
    long nowNanos = loop.getNanoTime();
    PeerLatency latency = sender.getLatency();
    sender.probing.lastReceived = probe;
    sender.probing.receivedNanos = nowNanos;
    if (!probe.reply()) {
      sender.probing.answeredId = probe.id();
      sendReply(sender, probe.id());
    } else if (probe.id() == latency.getUnansweredProbeId()) {
      sender.onProbeAnswered(probe.id());
      peers.connectivity.recordProbeReply(nowNanos);
      if (sender.getHealth().recordProbeReply(nowNanos)) {
        LOGGER.warn(
            "Peer {} answers no heartbeat: allow UDP to and from address={}",
            sender,
            sender.getAddress());
      }
      // A disk is at fault only for the time beyond twice that of this server's.
      long ownDiskNanos = 2 * Math.max(storage.getStallNanos(), storage.getSyncLatencyNanos());
      latency.discountPause(getPauseNanos(nowNanos), nowNanos);
      latency.recordReply(
          nowNanos,
          Math.max(0, TimeUnit.MICROSECONDS.toNanos(probe.stallMicros()) - ownDiskNanos),
          TimeUnit.MICROSECONDS.toNanos(probe.pauseMicros()));
      if (sender.probing.paddedId == probe.id()) {
        paddingDelayNanos = latency.getRoundTripNanos() - latency.getMinRoundTripNanos();
        long intervalNanos =
            Math.min(PADDING_INTERVAL_FACTOR * paddingDelayNanos, MAX_PADDING_INTERVAL_NANOS);
        nextPaddingNanos = Math.max(nextPaddingNanos, nowNanos + intervalNanos);
      }
      scheduleSample(sender);
    }
  }

  /** Makes the next heartbeat tell the leader the state of the peers. */
  void requestObservation() {
    observationDue = true;
  }

  private void sendReply(Peer peer, long id) {
    sendProbe(peer, id, /* reply= */ true, /* paddingBytes= */ 0);
  }

  private void sendProbe(Peer peer, long id, boolean reply, int paddingBytes) {
    long pauseNanos = Math.max(recentPauseNanos, getPauseNanos(loop.getNanoTime()));
    long stallNanos = storage.getStallNanos();
    LatencyProbe probe =
        new LatencyProbe(
            id,
            reply,
            TimeUnit.NANOSECONDS.toMicros(
                Math.clamp(storage.getSyncLatencyNanos(), stallNanos, 2 * stallNanos)),
            TimeUnit.NANOSECONDS.toMicros(pauseNanos),
            lateServerIds,
            peers.hasResponsiveLeader(),
            paddingBytes);
    if (reply) {
      peer.send(probe);
    } else {
      peer.sendRequest(probe);
    }
  }

  /** Returns for how long this server has been paused, judging by its overdue tick. */
  private long getPauseNanos(long nowNanos) {
    return Math.max(0, nowNanos - lastTickNanos - peers.getProbeSchedule().getIntervalNanos());
  }

  /**
   * Probes each peer by the {@link ProbeSchedule}, and on every tick while it has recently been
   * overdue. The later most peers are, the less often, so that probes do not add to an overload.
   */
  void onTick(long nowNanos, boolean heartbeatDue) {
    long pauseNanos = getPauseNanos(nowNanos);
    long elapsedNanos = nowNanos - lastTickNanos - pauseNanos;
    recentPauseNanos = Math.max(recentPauseNanos - recentPauseNanos / 8, pauseNanos);
    lastTickNanos = nowNanos;

    long[] sortedMeans = getSortedMeans();
    minIntervalNanos =
        sortedMeans.length == 0
            ? 0
            : Math.min(
                PROBE_INTERVAL_FACTOR * sortedMeans[(sortedMeans.length - 1) / 2],
                MAX_PROBE_INTERVAL_NANOS);
    Peer paddedPeer = selectPaddedPeer(nowNanos, heartbeatDue);
    List<Integer> newLateIds = new ArrayList<>();
    for (Peer peer : peers.getWatchedPeers()) {
      PeerLatency latency = peer.getLatency();
      latency.discountPause(pauseNanos, nowNanos);
      if (peer.getHealth().getStatus(nowNanos).isAtLeast(PeerStatus.SUSPECTED)) {
        latency.resetDelay(nowNanos);
      }
      latency.setDistanceNanos(getDistanceNanos(peer));
      long ownMeanNanos = peers.getRepresentative(peer).getLatency().getMeanNanos();
      long allowanceNanos = MEAN_FACTOR * getUpperQuartile(sortedMeans, ownMeanNanos);
      observationDue |=
          latency.evaluateDelay(
              nowNanos, elapsedNanos, settings.slowPeerDelayNanos() + allowanceNanos);
      if (latency.isLate() || peer.getStatus() == PeerStatus.FAILED) {
        newLateIds.add(peer.getMember().serverId());
      }
      if (nowNanos - peer.probing.receivedNanos > REPORT_LIFETIME_NANOS) {
        peer.probing.lastReceived = null;
      }
      // Without a link, the probe waits for one, which counts as delay.
      boolean padded = peer.equals(paddedPeer);
      if (!latency.isAwaitingReply()
          && (padded
              || (nowNanos - peer.probing.sentNanos >= minIntervalNanos
                  && (peers.getProbeSchedule().isProbeDue(peer)
                      || latency.getLateness() != Lateness.NONE)))) {
        startProbe(peer, padded, nowNanos);
      }
    }
    lateServerIds = newLateIds;
    if (observationDue && heartbeatDue) {
      observationDue = false;
      peers.getSilenceMonitor().sendObservation();
    }
  }

  private void startProbe(Peer peer, boolean padded, long nowNanos) {
    peer.getLatency().startProbe(nowNanos);
    long id = peer.getLatency().getUnansweredProbeId();
    peer.probing.sentNanos = nowNanos;
    peer.probing.paddedId = padded ? id : 0;
    sendProbe(peer, id, /* reply= */ false, padded ? PERIODIC_PADDING_BYTES : 0);
  }

  /**
   * Without a spare server, a verdict needs all of {@code slow-peer-timeout}. An idle link that
   * loses packets is seldom overdue, so it gets as many as a busy one until that is decided.
   */
  private void scheduleSample(Peer peer) {
    PeerLatency latency = peer.getLatency();
    if (latency.getLateness() == Lateness.NONE
        || latency.getLateness() == Lateness.LASTING
        || latency.getCause() != Cause.NETWORK
        || peers.hasSpareServer()) {
      return;
    }
    long nextId = latency.getNextProbeId();
    loop.schedule(
        Math.max(MIN_SAMPLE_INTERVAL_NANOS, minIntervalNanos),
        () -> {
          if (latency.getNextProbeId() == nextId && peer.isConnected()) {
            startProbe(peer, /* padded= */ false, loop.getNanoTime());
          }
        });
  }

  /**
   * Takes the peers in turn, so the cost does not grow with their number. On a slow uplink, the
   * padding delays the messages to all of them, so a notice precedes it by one tick.
   */
  private @Nullable Peer selectPaddedPeer(long nowNanos, boolean heartbeatDue) {
    if (peers.getWatchedPeers().isEmpty()
        || !(paddingAnnounced || (heartbeatDue && nowNanos >= nextPaddingNanos))) {
      return null;
    }
    if (!paddingAnnounced) {
      nextPaddingNanos = nowNanos + MIN_PADDING_INTERVAL_NANOS - settings.getDetectorTickNanos();
      if (2 * paddingDelayNanos >= settings.minSuspensionTimeoutNanos()) {
        paddingAnnounced = true;
        peers.getSilenceMonitor().announcePause(paddingDelayNanos);
        return null;
      }
    }
    paddingAnnounced = false;
    List<Peer> watched = List.copyOf(peers.getWatchedPeers());
    paddedPeerIndex = (paddedPeerIndex + 1) % watched.size();
    return watched.get(paddedPeerIndex);
  }

  private long[] getSortedMeans() {
    long[] means = new long[peers.getRepresentatives().size()];
    int index = 0;
    for (Peer peer : peers.getRepresentatives()) {
      means[index++] = peer.getLatency().getMeanNanos();
    }
    Arrays.sort(means);
    return means;
  }

  /** Returns the upper quartile of {@code sorted} without one element that is {@code excluded}. */
  private static long getUpperQuartile(long[] sorted, long excluded) {
    if (sorted.length == 0) {
      return 0;
    }
    int index = sorted.length - 1 - (sorted.length + 1) / 4;
    index -= excluded >= sorted[index] ? 1 : 0;
    return index < 0 ? 0 : sorted[index];
  }

  /** Placement asks for other zones, so the round trip to their nearest server is no fault. */
  private long getDistanceNanos(Peer measured) {
    if (measured.getZone().equals(zone)) {
      return 0;
    }
    long distanceNanos = Long.MAX_VALUE;
    int sampleCount = 0;
    for (Peer peer : peers.getRepresentatives()) {
      long roundTripNanos = peer.getLatency().getRoundTripNanos();
      if (roundTripNanos > 0 && peer.isConnected() && peer.getZone().equals(measured.getZone())) {
        distanceNanos = Math.min(distanceNanos, roundTripNanos);
        sampleCount++;
      }
    }
    return sampleCount > 1 ? distanceNanos : estimateDistanceNanos(measured);
  }

  /**
   * A peer that is alone in its zone is compared with its own shortest round trip, plus the
   * increase that all servers of the other remote zones share. It may also be as far as the nearest
   * of those, for which writes wait anyway. Without them, the last distance stays.
   */
  private long estimateDistanceNanos(Peer measured) {
    long shortestNanos = measured.getLatency().getMinRoundTripNanos();
    long estimateNanos = Long.MAX_VALUE;
    for (Peer peer : peers.getWatchedPeers()) {
      PeerLatency latency = peer.getLatency();
      if (latency.getRoundTripNanos() > 0
          && peer.isConnected()
          && !peer.getZone().equals(zone)
          && !peer.getZone().equals(measured.getZone())) {
        long offsetNanos = Math.max(0, shortestNanos - latency.getMinRoundTripNanos());
        estimateNanos = Math.min(estimateNanos, latency.getRoundTripNanos() + offsetNanos);
      }
    }
    return Math.max(
        shortestNanos,
        estimateNanos == Long.MAX_VALUE ? measured.getLatency().getDistanceNanos() : estimateNanos);
  }

  /** What this class keeps for each peer, besides its {@link PeerLatency}. */
  static final class ProbingState {
    @Nullable LatencyProbe lastReceived;
    private long answeredId;
    private long paddedId;
    private long sentNanos;
    private long receivedNanos;
  }
}
