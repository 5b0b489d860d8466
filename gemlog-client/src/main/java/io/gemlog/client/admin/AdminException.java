package io.gemlog.client.admin;

/** An administration request was refused, or did not complete within its timeout. */
public final class AdminException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean timeout;

  AdminException(String message, boolean timeout) {
    super(message);
    this.timeout = timeout;
  }

  /** Returns whether the request timed out, and so may still take effect. */
  public boolean isTimeout() {
    return timeout;
  }
}
