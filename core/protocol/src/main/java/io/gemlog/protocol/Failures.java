package io.gemlog.protocol;

import java.util.concurrent.CompletionException;

/** Inspects the failures of futures. */
public final class Failures {
  private Failures() {}

  /** Returns the cause of a {@link CompletionException} that has one, or else {@code failure}. */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }
}
