package io.gemlog.protocol;

/** The log properties on which the primary itself acts. */
public final class LifecycleProperties {
  /** With any value, every append to the log conflicts. Trim and delete still apply. */
  public static final String CLOSED = "closed";

  /** The primary deletes the log after this many seconds without a write or a read of entries. */
  public static final String TTL_SECONDS = "ttl-seconds";

  /** The primary deletes the log when its clock reaches this Unix time. */
  public static final String EXPIRES_AT_MILLIS = "expires-at-millis";

  private LifecycleProperties() {}

  public static boolean isClosed(LogState state) {
    return !state.properties().getValue(CLOSED).isEmpty();
  }

  /** Returns the value of {@code key}, or -1 unless it is a non-negative integer. */
  public static long getNumber(LogState state, String key) {
    String text = state.properties().getValue(key);
    try {
      return text.isEmpty() ? -1 : Math.max(-1, Long.parseLong(text));
    } catch (NumberFormatException e) {
      return -1;
    }
  }
}
