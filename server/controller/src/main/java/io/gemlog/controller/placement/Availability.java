package io.gemlog.controller.placement;

/** Whether placement may use a server. */
public enum Availability {
  /** It may receive replicas and primaries. */
  AVAILABLE,
  /** It is available, but has little disk space, and receives only replicas that restore a copy. */
  LOW_DISK,
  /** It is available, but was slow again when its primaries returned, so they move to others. */
  BACKUP_ONLY,
  /** It has not reported to a new leader yet, and keeps its replicas. */
  UNKNOWN,
  /** It is absent or quarantined, and keeps its replicas unless a shard is down to one member. */
  SUSPECT,
  /** Its replicas must move: it is draining, lost, or suspect for longer than the repair delay. */
  EVICTED;

  public boolean isAvailable() {
    return this == AVAILABLE || this == LOW_DISK || this == BACKUP_ONLY;
  }
}
