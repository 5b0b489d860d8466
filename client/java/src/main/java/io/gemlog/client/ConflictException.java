package io.gemlog.client;

/** The write had no effect: its condition was false, or an append that it continues failed. */
public sealed class ConflictException extends GemlogException
    permits FencedException,
        PredecessorFailedException,
        OrderConflictException,
        SnapshotConflictException {
  private static final long serialVersionUID = 1;

  private final long lastEntryNumber;

  public ConflictException(String message, long lastEntryNumber) {
    super(message);
    this.lastEntryNumber = lastEntryNumber;
  }

  /** Returns the log's last entry number when the condition was tested. */
  public long getLastEntryNumber() {
    return lastEntryNumber;
  }
}
