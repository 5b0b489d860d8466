package io.gemlog.protocol;

import java.util.List;

/** The log properties on which the primary itself acts. */
public final class LifecycleProperties {
  /** With any value, every append to the log conflicts. Trim and delete still apply. */
  public static final String CLOSED = "closed";

  /** The primary deletes the log after this many seconds without a write or a read of entries. */
  public static final String TTL_SECONDS = "ttl-seconds";

  /** The primary deletes the log when its clock reaches this Unix time. */
  public static final String EXPIRES_AT_MILLIS = "expires-at-millis";

  public static final List<String> KEYS = List.of(CLOSED, TTL_SECONDS, EXPIRES_AT_MILLIS);

  private LifecycleProperties() {}

  public static boolean isClosed(LogState state) {
    return state.properties().getValueBytes(CLOSED) > 0;
  }

  public static boolean canExpire(LogState state) {
    return !state.properties().isEmpty()
        && (getNumber(state, TTL_SECONDS) >= 0 || getNumber(state, EXPIRES_AT_MILLIS) >= 0);
  }

  /** Returns the value of {@code key}, or -1 unless it is a non-negative integer. */
  public static long getNumber(LogState state, String key) {
    int valueBytes = state.properties().getValueBytes(key);
    if (valueBytes == 0 || valueBytes > PropertySummary.MAX_VALUE_BYTES) {
      return -1;
    }
    try {
      return Math.max(-1, Long.parseLong(state.properties().getValue(key)));
    } catch (NumberFormatException e) {
      return -1;
    }
  }
}
