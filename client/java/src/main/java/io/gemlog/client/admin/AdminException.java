package io.gemlog.client.admin;

/** An administration request was refused, or did not complete within its timeout. */
public final class AdminException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean timeout;
  private final boolean outcomeUnknown;

  AdminException(String message, boolean timeout, boolean outcomeUnknown) {
    super(message);
    this.timeout = timeout;
    this.outcomeUnknown = outcomeUnknown;
  }

  /** Returns whether the request timed out, or the client closed first. */
  public boolean isTimeout() {
    return timeout;
  }

  /** Returns whether a change was sent before the timeout, and so may still take effect. */
  public boolean isOutcomeUnknown() {
    return outcomeUnknown;
  }
}
