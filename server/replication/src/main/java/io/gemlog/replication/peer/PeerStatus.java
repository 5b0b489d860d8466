package io.gemlog.replication.peer;

/** How a peer appears to this server, from best to worst. */
public enum PeerStatus {
  HEALTHY,
  /**
   * A heartbeat is overdue, or it is suspended. Too early to remove the peer, or to rely on it as
   * the other survivor.
   */
  LATE,
  /** Much slower than the other peers. It is replaced, and keeps receiving its streams. */
  SLOW,
  /**
   * Silent for the failure timeout, quarantined or leaving. It is removed if a healthy member
   * remains.
   */
  SUSPECTED,
  /** Certainly stopped, or silent or stalled for long. It is removed even if one member remains. */
  FAILED;

  public boolean isAtLeast(PeerStatus other) {
    return compareTo(other) >= 0;
  }
}
