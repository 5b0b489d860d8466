package io.gemlog.client;

/** A later attempt has superseded the write's id, or its date is outside the shard's horizon. */
public final class StaleWriteIdException extends RejectedException {
  private static final long serialVersionUID = 1;

  private final long clockMillis;

  StaleWriteIdException(String message, long clockMillis) {
    super(Reason.INVALID, message);
    this.clockMillis = clockMillis;
  }

  /** Returns a date that the shard accepts. */
  public long getClockMillis() {
    return clockMillis;
  }
}
