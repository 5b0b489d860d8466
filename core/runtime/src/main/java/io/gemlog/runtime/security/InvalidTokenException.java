package io.gemlog.runtime.security;

/** A token is missing, malformed, wrongly signed or expired. The message never quotes it. */
public final class InvalidTokenException extends Exception {
  private static final long serialVersionUID = 1;

  InvalidTokenException(String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
