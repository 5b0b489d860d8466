package io.gemlog.replication.peer;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the loss of another zone: all peers there are silent, and one in a third zone is not.
 * Hosts pause independently, so that is no noise, and the reply shows that this server is not the
 * one that is cut off. Owned by the loop. See journal/zone-loss.md.
 */
final class ZoneOutage {
  private static final int MIN_HOST_COUNT = 3;

  private final Peers peers;
  private final String ownZone;
  private final long timeoutNanos;
  private @Nullable String silentZone;

  ZoneOutage(Peers peers, String ownZone, long timeoutNanos) {
    this.peers = peers;
    this.ownZone = ownZone;
    this.timeoutNanos = timeoutNanos;
  }

  boolean includesZone(String zone) {
    return zone.equals(silentZone);
  }

  void updateSilentZone(long nowNanos) {
    Map<String, Set<String>> silentHostsByZone = new HashMap<>();
    Set<String> respondingZones = new HashSet<>();
    for (Peer peer : peers.getRepresentatives()) {
      if (peer.getHealth().getSilenceNanos(nowNanos) >= timeoutNanos) {
        silentHostsByZone.computeIfAbsent(peer.getZone(), _ -> new HashSet<>()).add(peer.getHost());
      } else if (peer.getHealth().hasResponded()) {
        respondingZones.add(peer.getZone());
      }
    }
    silentHostsByZone.remove(ownZone);
    respondingZones.remove(ownZone);
    silentHostsByZone.keySet().removeAll(respondingZones);
    silentZone = null;
    if (silentHostsByZone.size() == 1 && !respondingZones.isEmpty()) {
      silentHostsByZone.forEach(
          (zone, hosts) -> silentZone = hosts.size() >= MIN_HOST_COUNT ? zone : null);
    }
  }
}
