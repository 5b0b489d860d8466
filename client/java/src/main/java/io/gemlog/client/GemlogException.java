package io.gemlog.client;

/**
 * Every way in which a request or a subscription fails. These exceptions have no stack trace, which
 * would show only the event loop.
 */
public abstract sealed class GemlogException extends RuntimeException
    permits ConflictException, RejectedException, OutcomeUnknownException, TrimmedException {
  private static final long serialVersionUID = 1;

  GemlogException(String message) {
    super(message, null, /* enableSuppression= */ true, /* writableStackTrace= */ false);
  }
}
