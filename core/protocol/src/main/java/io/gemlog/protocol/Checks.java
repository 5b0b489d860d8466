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

  /** Refuses an unpaired surrogate, which the encoding in UTF-8 would replace with '?'. */
  public static void checkWellFormed(String parameter, String text) {
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException(parameter + " contains an unpaired surrogate");
      }
      index += Character.charCount(codePoint);
    }
  }
}
