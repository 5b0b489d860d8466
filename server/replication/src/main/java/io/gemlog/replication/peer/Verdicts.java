package io.gemlog.replication.peer;

import io.gemlog.protocol.message.PeerMessage.LatencyProbe;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * Decides which peers are slow. That takes a second observer, and a majority of punctual peers, so
 * a server that is itself slow blames nobody. The other servers adopt their verdict. Owned by the
 * loop.
 */
final class Verdicts {
  private List<Integer> lateServerIds = new ArrayList<>();
  private List<Integer> slowServerIds = new ArrayList<>();

  /** What the peers that are not late have reported. */
  private final List<Integer> reportedLateIds = new ArrayList<>();

  private final List<Integer> reportedSlowIds = new ArrayList<>();

  /** Returns the peers that are late or failed. */
  List<Integer> getLateServerIds() {
    return lateServerIds;
  }

  /** Returns the verdicts that rest on this server's own evidence, and on another's. */
  List<Integer> getSlowServerIds() {
    return slowServerIds;
  }

  int countLateReports(int serverId) {
    return Collections.frequency(reportedLateIds, serverId);
  }

  /**
   * Sets the verdict on each of {@code peers}, and returns whether {@link #getSlowServerIds}
   * changed.
   */
  boolean update(Collection<Peer> peers, long nowNanos) {
    collectReports(peers);
    lateServerIds = new ArrayList<>();
    int lateCount = 0;
    for (Peer peer : peers) {
      lateCount += peer.getLatency().isLate() ? 1 : 0;
      if (peer.getLatency().isLate() || peer.getStatus() == PeerStatus.FAILED) {
        lateServerIds.add(peer.getMember().serverId());
      }
    }
    boolean confident = 2 * lateCount <= peers.size();
    List<Integer> previousIds = slowServerIds;
    slowServerIds = new ArrayList<>();
    for (Peer peer : peers) {
      int serverId = peer.getMember().serverId();
      boolean harmful = peer.getLatency().isHarmful();
      boolean confirmed = harmful && confident && reportedLateIds.contains(serverId);
      if (confirmed) {
        slowServerIds.add(serverId);
      }
      peer.setSlow(
          confirmed || (harmful && peer.isSlow()) || reportedSlowIds.contains(serverId), nowNanos);
    }
    return !slowServerIds.equals(previousIds);
  }

  private void collectReports(Collection<Peer> peers) {
    reportedLateIds.clear();
    reportedSlowIds.clear();
    for (Peer peer : peers) {
      LatencyProbe report = peer.probing.lastReceived;
      // Only this server's own evidence discredits a peer. If an adopted verdict did, two peers
      // that report each other would change their status on every update.
      if (report != null && !peer.getLatency().isLate()) {
        reportedLateIds.addAll(report.lateServerIds());
        reportedSlowIds.addAll(report.slowServerIds());
      }
    }
  }
}
