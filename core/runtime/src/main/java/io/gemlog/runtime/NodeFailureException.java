package io.gemlog.runtime;

/** Thrown on the event loop to stop a node for an expected reason, such as a failed sync. */
public final class NodeFailureException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public NodeFailureException(String message) {
    super(message);
  }

  public NodeFailureException(String message, Throwable cause) {
    super(message + ": " + cause.getMessage(), cause);
  }
}
