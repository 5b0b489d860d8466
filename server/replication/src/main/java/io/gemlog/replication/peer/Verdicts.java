package io.gemlog.replication.peer;

import io.gemlog.protocol.message.PeerMessage.LatencyProbe;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides which peers are slow. That takes a second observer, and a majority of punctual peers, so
 * a server that is itself slow blames nobody. The other servers adopt their verdict. Owned by the
 * loop.
 */
final class Verdicts {

  /** A verdict that ends sooner counts against the budget, unless the peer was suspected too. */
  private static final long LASTING_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final LatencyLimits limits;

  private List<Integer> lateServerIds = new ArrayList<>();
  private List<Integer> slowServerIds = new ArrayList<>();

  /** What the peers that are not overdue have reported. */
  private final List<Integer> reportedLateIds = new ArrayList<>();

  private final List<Integer> reportedSlowIds = new ArrayList<>();

  Verdicts(LatencyLimits limits) {
    this.limits = limits;
  }

  List<Integer> getLateServerIds() {
    return lateServerIds;
  }

  /** Returns the verdicts that rest on this server's own evidence, and on another's. */
  List<Integer> getSlowServerIds() {
    return slowServerIds;
  }

  boolean isReportedLate(Peer peer) {
    return reportedLateIds.contains(peer.getMember().serverId());
  }

  /**
   * Sets the verdict on each of {@code peers}, and returns whether {@link #getSlowServerIds}
   * changed.
   */
  boolean update(Collection<Peer> peers, long nowNanos) {
    collectReports(peers);
    lateServerIds = new ArrayList<>();
    for (Peer peer : peers) {
      if (peer.getLatency().isLate()) {
        lateServerIds.add(peer.getMember().serverId());
      }
    }
    boolean confident = 2 * lateServerIds.size() <= peers.size();
    List<Integer> previousIds = slowServerIds;
    slowServerIds = new ArrayList<>();
    for (Peer peer : peers) {
      int serverId = peer.getMember().serverId();
      PeerLatency latency = peer.getLatency();
      boolean evident = latency.isHarmful() || latency.isOverdue();
      boolean confirmed =
          evident
              && confident
              && isReportedLate(peer)
              && (peer.isSlow() || limits.justifyRemoval(latency));
      if (confirmed) {
        slowServerIds.add(serverId);
      }
      setVerdict(
          peer,
          confirmed || (evident && peer.isSlow()) || reportedSlowIds.contains(serverId),
          nowNanos);
    }
    return !slowServerIds.equals(previousIds);
  }

  private void setVerdict(Peer peer, boolean slow, long nowNanos) {
    if (peer.getStatus().isAtLeast(PeerStatus.SUSPECTED)) {
      peer.probing.provisionalUntilNanos = 0;
    } else if (slow && !peer.isSlow()) {
      peer.probing.provisionalUntilNanos = nowNanos + LASTING_NANOS;
    } else if (!slow && peer.isSlow() && nowNanos < peer.probing.provisionalUntilNanos) {
      limits.recordUndoneVerdict();
    }
    peer.setSlow(slow, nowNanos);
  }

  private void collectReports(Collection<Peer> peers) {
    reportedLateIds.clear();
    reportedSlowIds.clear();
    for (Peer peer : peers) {
      LatencyProbe report = peer.probing.lastReceived;
      PeerLatency latency = peer.getLatency();
      // Only this server's own evidence discredits a peer. If an adopted verdict did, two peers
      // that report each other would change their status on every update.
      if (report != null && !latency.isOverdue() && !(peer.isSlow() && latency.isHarmful())) {
        reportedLateIds.addAll(report.lateServerIds());
        reportedSlowIds.addAll(report.slowServerIds());
      }
    }
  }
}
