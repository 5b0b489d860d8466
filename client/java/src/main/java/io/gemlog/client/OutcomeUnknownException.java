package io.gemlog.client;

/**
 * The write may have taken effect, and may still do so, at most once. It cannot take effect after a
 * later write of this client to the same log has succeeded or conflicted. Read the log to find out,
 * or repeat the write under a condition.
 */
public final class OutcomeUnknownException extends GemlogException {
  private static final long serialVersionUID = 1;

  public OutcomeUnknownException(String message) {
    super(message);
  }
}
