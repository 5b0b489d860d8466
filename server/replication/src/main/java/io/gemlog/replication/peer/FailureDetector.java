package io.gemlog.replication.peer;

import static io.gemlog.replication.ReplicationSettings.TICKS_PER_HEARTBEAT;

import io.gemlog.protocol.cluster.Member;
import io.gemlog.protocol.cluster.PeerDelay.Lateness;
import io.gemlog.protocol.message.PeerMessage.Heartbeat;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.storage.Storage;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exchanges UDP heartbeats with the watched peers. A heartbeat echoes the recipient's counter and
 * is handled on the event loop, so a one-way cut or a blocked loop counts as silence on both sides.
 */
public final class FailureDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FailureDetector.class);

  private final NodeContext node;
  private final Member self;
  private final Storage storage;
  private final Peers peers;
  private final ProbeSchedule schedule;
  private final DiskMonitor diskMonitor;
  private final FullDisks fullDisks;
  private final int clusterIdHash;
  private final long tickNanos;

  /** A longer time between two heartbeats means that one is missing. */
  private final long maxGapNanos;

  private long lastTickNanos;
  private long heartbeatCounter;

  public FailureDetector(
      NodeContext node, ReplicationSettings settings, Member self, Storage storage, Peers peers) {
    this.node = node;
    this.self = self;
    this.storage = storage;
    this.peers = peers;
    this.schedule = peers.getProbeSchedule();
    this.diskMonitor = new DiskMonitor(storage, settings);
    this.fullDisks = new FullDisks(self, storage, peers, node.loop().getNanoTime());
    this.clusterIdHash =
        node.settings().get(NodeSettings.CLUSTER_ID).hashCode() & Integer.MAX_VALUE;
    this.tickNanos = settings.getDetectorTickNanos();
    this.maxGapNanos = (TICKS_PER_HEARTBEAT + 1) * tickNanos;
    this.lastTickNanos = node.loop().getNanoTime();
  }

  public FullDisks getFullDisks() {
    return fullDisks;
  }

  /** Returns how long this server's current sync has taken so far. */
  public long getDiskStallNanos() {
    return storage.getStallNanos();
  }

  public boolean hasFailingReads() {
    return storage.hasFailingReads();
  }

  public boolean isQuarantined() {
    return diskMonitor.isQuarantined();
  }

  /** Updates all statuses and sends heartbeats, at each tick of the {@link ProbeSchedule}. */
  public void onTick(long nowNanos) {
    long pauseNanos =
        Math.max(0, nowNanos - lastTickNanos - schedule.getIntervalNanos() - tickNanos);
    diskMonitor.onTick(nowNanos, nowNanos - lastTickNanos - pauseNanos, peers);
    lastTickNanos = nowNanos;
    if (pauseNanos > 2 * TICKS_PER_HEARTBEAT * tickNanos) {
      LOGGER.warn("The event loop paused for {} ms", TimeUnit.NANOSECONDS.toMillis(pauseNanos));
    }
    boolean heartbeatDue = schedule.isHeartbeatDue();
    long commonDelayNanos = findCommonDelayNanos();
    for (Peer peer : peers.getWatchedPeers()) {
      PeerHealth health = peer.getHealth();
      health.setCommonDelayNanos(commonDelayNanos);
      peer.discountPause(pauseNanos, nowNanos);
      if (schedule.isQuiet() && !health.tryDiscountSilence(nowNanos)) {
        schedule.requireFullRate();
      }
      // Probing on every tick keeps a few lost datagrams from looking like a failure. A longer
      // timeout gets no more probes, so that they do not add to the load that has extended it.
      double timeoutFactor = health.getTimeoutFactor();
      boolean overdue = health.getSilenceNanos(nowNanos) > timeoutFactor * maxGapNanos;
      if (overdue) {
        node.network().refreshAddress(peer.getAddress());
      }
      boolean probing = overdue && peer.getStatus() != PeerStatus.FAILED;
      boolean urgent =
          probing || (pauseNanos > 0 && !schedule.isQuiet()) || diskMonitor.isStalled();
      if (heartbeatDue
          || (urgent && health.getNanosSinceSend(nowNanos) >= (timeoutFactor - 1) * maxGapNanos)) {
        health.recordSend(nowNanos);
        boolean needsReply =
            overdue || schedule.isQuiet() || health.getPace().quiet() || peers.isSpare(peer);
        sendHeartbeat(peer, health.getReceivedCounter(), needsReply);
        if (schedule.isQuiet()) {
          health.expectEcho(heartbeatCounter);
        }
      }
      if (heartbeatDue) {
        peer.announceView();
      }
    }
    peers.getSilenceMonitor().announceExpectedPause();
    fullDisks.onTick(nowNanos, heartbeatDue);
    peers.latencyMonitor.onTick(nowNanos, heartbeatDue);
    peers.onTick(nowNanos);
    if (schedule.isRoundDue()) {
      peers.requestClockReadings();
    }
    checkForFaults();
  }

  /** Returns the second longest of the peers' recent delays, since one may be a faulty peer's. */
  private long findCommonDelayNanos() {
    long longestNanos = 0;
    long secondNanos = 0;
    for (Peer peer : peers.getRepresentatives()) {
      long delayNanos = peer.getHealth().getRecentDelayNanos();
      secondNanos = Math.max(secondNanos, Math.min(delayNanos, longestNanos));
      longestNanos = Math.max(longestNanos, delayNanos);
    }
    return secondNanos;
  }

  /** The verdict on a peer needs the measurements of others, until that peer has failed. */
  private void checkForFaults() {
    if (diskMonitor.isInDoubt()) {
      schedule.raiseAlert();
    }
    for (Peer peer : peers.getWatchedPeers()) {
      if (peer.getStatus() == PeerStatus.FAILED) {
        schedule.requireFullRate();
      } else if (peer.getStatus() != PeerStatus.HEALTHY
          || peer.getLatency().getLateness() != Lateness.NONE) {
        schedule.raiseAlert();
      }
    }
  }

  public void onHeartbeat(Heartbeat heartbeat) {
    Peer peer =
        heartbeat.clusterIdHash() == clusterIdHash ? peers.findPeer(heartbeat.sender()) : null;
    // A higher echo is for an earlier process. It would mask all echoes until the counter passed
    // it.
    if (peer != null && heartbeat.echoedCounter() <= heartbeatCounter) {
      peer.getHealth().recordHeartbeat(heartbeat, node.loop().getNanoTime());
      if (heartbeat.pace().alert()) {
        schedule.requireFullRate();
      }
      if (heartbeat.replyRequested()) {
        sendHeartbeat(peer, heartbeat.counter(), /* replyRequested= */ false);
      }
    }
  }

  private void sendHeartbeat(Peer peer, long echoedCounter, boolean replyRequested) {
    Heartbeat heartbeat =
        new Heartbeat(
            clusterIdHash,
            self,
            ++heartbeatCounter,
            echoedCounter,
            replyRequested,
            TimeUnit.NANOSECONDS.toMicros(storage.getStallNanos()),
            TimeUnit.NANOSECONDS.toMicros(storage.getSyncLatencyNanos()),
            diskMonitor.isQuarantined(),
            storage.hasFailingReads(),
            schedule.getPace(peer));
    node.network().sendDatagram(peer.getAddress(), heartbeat);
  }
}
