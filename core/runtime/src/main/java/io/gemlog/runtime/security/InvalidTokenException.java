package io.gemlog.runtime.security;

/** A token is missing, malformed, wrongly signed or expired. The message never quotes it. */
public final class InvalidTokenException extends Exception {
  private static final long serialVersionUID = 1;

  private final boolean timeDependent;

  InvalidTokenException(String message) {
    this(message, /* timeDependent= */ false);
  }

  InvalidTokenException(String message, boolean timeDependent) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.timeDependent = timeDependent;
  }

  boolean isTimeDependent() {
    return timeDependent;
  }
}
