package io.gemlog.protocol;

import java.util.Locale;

/** Checks that stay enabled in production, unlike {@code assert}. */
public final class Checks {
  private Checks() {}

  /** Verifies an invariant. A node stops on the exception, since its state may be inconsistent. */
  public static void checkState(boolean condition, String template, Object... arguments) {
    if (!condition) {
      throw new IllegalStateException(String.format(Locale.ROOT, template, arguments));
    }
  }

  /** Verifies a value that a caller supplied. */
  public static void checkArgument(boolean condition, String template, Object... arguments) {
    if (!condition) {
      throw new IllegalArgumentException(String.format(Locale.ROOT, template, arguments));
    }
  }
}
