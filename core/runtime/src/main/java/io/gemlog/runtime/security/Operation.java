package io.gemlog.runtime.security;

import java.util.Arrays;
import java.util.Locale;

/** What a token may permit. No operation implies another. */
public enum Operation {
  /** Read, subscribe and list. */
  READ,
  /** Append entries, which creates the log if necessary. */
  APPEND,
  /** Trim, delete and change properties. */
  MANAGE,
  /** Inspect and change the cluster. It concerns no log, so prefixes do not apply. */
  ADMIN;

  /** Parses a lowercase name, or throws {@link IllegalArgumentException}. */
  public static Operation parse(String text) {
    return Arrays.stream(values())
        .filter(operation -> operation.toString().equals(text))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "operation=%s is not one of %s".formatted(text, Arrays.toString(values()))));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
