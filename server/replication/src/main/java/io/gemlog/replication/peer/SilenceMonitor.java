package io.gemlog.replication.peer;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.PeerDelay;
import io.gemlog.protocol.message.ControlMessage.PeerObservation;
import io.gemlog.protocol.message.ControlMessage.SilentPeer;
import io.gemlog.protocol.message.PeerMessage.PauseNotice;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.replication.control.ControllerLink;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Reports the peers that leave a request without any response to the leader, which may suspend
 * them. It ticks only while a request is outstanding. Owned by the loop. See
 * journal/suspension-on-silence.md.
 */
public final class SilenceMonitor {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  /** A longer time between two ticks was a pause of this server, and is no peer's silence. */
  private static final long MAX_TICK_NANOS = 3 * TICK_NANOS;

  /**
   * The threshold is at least this multiple of the peers' mean delay. Near saturation, a needless
   * suspension costs seconds.
   */
  private static final int MEAN_DELAY_FACTOR = 6;

  /**
   * It is also at least this multiple of the ticks' mean lateness beyond {@link
   * #NORMAL_LATENESS_NANOS}, which grows while the loop waits for a core. A server on such a
   * machine cannot take over a peer's load. See journal/saves-first.md.
   */
  private static final int LATENESS_FACTOR = 300;

  /** A saturated loop that has its core stays below this. */
  private static final long NORMAL_LATENESS_NANOS = TimeUnit.MICROSECONDS.toNanos(1000);

  /** The number of ticks over which their lateness is averaged. */
  private static final int LATENESS_SMOOTHING = 256;

  /**
   * A report is repeated at every tick for this long, in which the leader usually decides. The loss
   * of a zone would otherwise send it 333 observations a second from every other server.
   */
  private static final long URGENT_REPORT_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** Between later repetitions. The leader forgets a report after 25 ms. */
  private static final long REPEAT_INTERVAL_NANOS = 5 * TICK_NANOS;

  /** A ping waits for this fraction of what noise has added to the threshold. */
  private static final int PING_DELAY_DIVISOR = 3;

  private final EventLoop loop;
  private final ReplicationSettings settings;
  private final Member self;
  private final ControllerLink controllers;
  private final Peers peers;
  private final Runnable tickTask = this::onTick;
  private boolean ticking;
  private long lastTickNanos;
  private long meanLatenessNanos;
  private long pingDelayNanos = TICK_NANOS;
  private long nextPingDelayUpdateNanos = Long.MIN_VALUE;
  private boolean hasReportedSilence;

  /** When the first of the consecutive observations with a silent peer was sent. */
  private long firstReportNanos;

  private long lastObservationNanos;

  /** False while this server must get no primary, because it is stopping or quarantined. */
  private boolean available = true;

  SilenceMonitor(
      EventLoop loop,
      ReplicationSettings settings,
      Member self,
      ControllerLink controllers,
      Peers peers) {
    this.loop = loop;
    this.settings = settings;
    this.self = self;
    this.controllers = controllers;
    this.peers = peers;
    controllers.setObservationHandler(this::sendObservation);
  }

  /** Tells the leader of a change at once. */
  public void setAvailable(boolean newAvailable) {
    if (available != newAvailable) {
      available = newAvailable;
      sendObservation();
    }
  }

  /** A suspension would delay requests for longer than the collection does. */
  void announceExpectedPause() {
    long pauseNanos = loop.getExpectedPauseNanos();
    if (pauseNanos > 0) {
      announcePause(pauseNanos);
    }
  }

  /** Tells the peers that this server may be about to send nothing for {@code pauseNanos}. */
  void announcePause(long pauseNanos) {
    for (Peer peer : peers.getWatchedPeers()) {
      peer.send(new PauseNotice(pauseNanos));
    }
  }

  void startTicking(long nowNanos) {
    if (!ticking) {
      ticking = true;
      lastTickNanos = nowNanos;
      loop.schedule(TICK_NANOS, tickTask);
    }
  }

  private void onTick() {
    long nowNanos = loop.getNanoTime();
    long pauseNanos = Math.max(0, nowNanos - lastTickNanos - MAX_TICK_NANOS);
    long latenessNanos = nowNanos - lastTickNanos - pauseNanos - TICK_NANOS;
    meanLatenessNanos += (latenessNanos - meanLatenessNanos) / LATENESS_SMOOTHING;
    ticking = false;
    updatePingDelay(nowNanos);
    for (Peer peer : peers.getWatchedPeers()) {
      // From the failure timeout on, the members propose by themselves.
      if (peer.silence.isWaiting()
          && peer.silence.getSilenceNanos() < settings.failureTimeoutNanos()) {
        measureSilence(peer, nowNanos, pauseNanos);
        startTicking(nowNanos);
      }
    }
    boolean anySilent = !listSilentPeers(nowNanos).isEmpty();
    if (anySilent) {
      peers.getProbeSchedule().raiseAlert();
    }
    if (anySilent != hasReportedSilence || (anySilent && isRepetitionDue(nowNanos))) {
      sendObservation();
    }
    if (hasReportedSilence) {
      // The next tick withdraws the report, if the silence has ended by then.
      startTicking(nowNanos);
    }
  }

  /** A ping separates a silent server from one whose response waits for its disk. */
  private void measureSilence(Peer peer, long nowNanos, long pauseNanos) {
    long previousNanos = peer.silence.getSilenceNanos();
    peer.silence.update(nowNanos, pauseNanos, peer.getReceivedBytes());
    if (previousNanos < pingDelayNanos && peer.silence.getSilenceNanos() >= pingDelayNanos) {
      peer.requestClockReading();
    }
  }

  /** Under a raised threshold, most responses take over a tick, and each would cost a ping. */
  private void updatePingDelay(long nowNanos) {
    if (nowNanos >= nextPingDelayUpdateNanos && !peers.getWatchedPeers().isEmpty()) {
      nextPingDelayUpdateNanos = nowNanos + settings.getHeartbeatIntervalNanos();
      long excessNanos =
          computeSharedThresholdNanos(nowNanos) - settings.minSuspensionTimeoutNanos();
      pingDelayNanos = TICK_NANOS + Math.max(0, excessNanos) / PING_DELAY_DIVISOR;
    }
  }

  private boolean isRepetitionDue(long nowNanos) {
    return nowNanos - firstReportNanos <= URGENT_REPORT_NANOS
        || nowNanos - lastObservationNanos >= REPEAT_INTERVAL_NANOS;
  }

  private List<SilentPeer> listSilentPeers(long nowNanos) {
    List<SilentPeer> silentPeers = new ArrayList<>();
    long sharedThresholdNanos = -1;
    for (Peer peer : peers.getWatchedPeers()) {
      long silenceNanos = peer.silence.getSilenceNanos();
      if (silenceNanos >= settings.minSuspensionTimeoutNanos()
          && silenceNanos < settings.failureTimeoutNanos()) {
        if (sharedThresholdNanos < 0) {
          sharedThresholdNanos = computeSharedThresholdNanos(nowNanos);
        }
        long thresholdNanos =
            Math.max(
                Math.max(sharedThresholdNanos, peer.silence.getMinThresholdNanos()),
                peer.silence.getBurstThresholdNanos(nowNanos));
        if (silenceNanos >= thresholdNanos) {
          silentPeers.add(new SilentPeer(peer.getMember(), silenceNanos, thresholdNanos));
        }
      }
    }
    return silentPeers;
  }

  /**
   * A burst that half of the peers share is this server's or the network's, and counts for all. So
   * does any peer's recurring pause, since the servers run the same code under a similar load.
   */
  private long computeSharedThresholdNanos(long nowNanos) {
    long thresholdNanos = getSaturationThresholdNanos();
    long[] sharedThresholds = new long[peers.getWatchedPeers().size()];
    int index = 0;
    for (Peer peer : peers.getWatchedPeers()) {
      thresholdNanos = Math.max(thresholdNanos, peer.silence.getRecurringThresholdNanos(nowNanos));
      sharedThresholds[index++] =
          Math.max(
              peer.silence.getBurstThresholdNanos(nowNanos),
              MEAN_DELAY_FACTOR * peer.getLatency().getMeanNanos());
    }
    Arrays.sort(sharedThresholds);
    return Math.max(thresholdNanos, sharedThresholds[sharedThresholds.length / 2]);
  }

  private long getSaturationThresholdNanos() {
    return Math.min(
        LATENESS_FACTOR * (meanLatenessNanos - NORMAL_LATENESS_NANOS),
        settings.failureTimeoutNanos() / 2);
  }

  /**
   * Tells the leader which peers are silent or late, and with which ones this server could
   * continue.
   */
  public void sendObservation() {
    long nowNanos = loop.getNanoTime();
    List<SilentPeer> silentPeers = listSilentPeers(nowNanos);
    List<Member> usablePeers = new ArrayList<>();
    List<PeerDelay> delays = new ArrayList<>();
    for (Peer peer : peers.getWatchedPeers()) {
      PeerLatency latency = peer.getLatency();
      delays.add(
          new PeerDelay(
              peer.getMember(),
              latency.getLateness(),
              latency.getOverduePermille(),
              latency.getCause(),
              peers.isUnreachable(peer)));
      if (containsServer(silentPeers, peer.getMember())) {
        peer.silence.recordReport(nowNanos);
      } else if (available
          && peer.isConnected()
          && peer.mayRestoreCopy(nowNanos)
          && !peer.getHealth().getSpace(nowNanos).isFull()) {
        usablePeers.add(peer.getMember());
      }
    }
    if (!hasReportedSilence) {
      firstReportNanos = nowNanos;
    }
    hasReportedSilence = !silentPeers.isEmpty();
    lastObservationNanos = nowNanos;
    controllers.send(new PeerObservation(self, silentPeers, usablePeers, delays));
  }

  private static boolean containsServer(List<SilentPeer> silentPeers, Member server) {
    for (SilentPeer silent : silentPeers) {
      if (silent.server().equals(server)) {
        return true;
      }
    }
    return false;
  }
}
