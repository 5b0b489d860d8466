package io.gemlog.client;

/** A snapshot was not stored, for a reason that a later read of its log has shown. */
public final class SnapshotConflictException extends ConflictException {
  private static final long serialVersionUID = 1;

  /** Why the snapshot was not stored. */
  public enum Reason {
    /** The log does not exist. */
    LOG_ABSENT,
    /** The log has not reached the snapshot's position. */
    BEYOND_END,
    /** A version has that name. */
    NAME_TAKEN,
    /** An unnamed snapshot is at that position or at a later one. */
    SUPERSEDED
  }

  private final Reason reason;

  SnapshotConflictException(Reason reason, String message, long lastEntryNumber) {
    super(message, lastEntryNumber);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
