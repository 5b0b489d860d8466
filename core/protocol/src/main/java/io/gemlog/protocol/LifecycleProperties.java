package io.gemlog.protocol;

import java.util.List;
import java.util.stream.Stream;

/** The log properties on which the primary itself acts. */
public final class LifecycleProperties {
  /** With any value, every append to the log conflicts. Trim and delete still apply. */
  public static final String CLOSED = "closed";

  /** The primary deletes the log after this many seconds without a write or a read of entries. */
  public static final String TTL_SECONDS = "ttl-seconds";

  /** The primary deletes the log when its clock reaches this Unix time. */
  public static final String EXPIRES_AT_MILLIS = "expires-at-millis";

  /** The primary trims all but this many entries. */
  public static final String RETAIN_ENTRIES = "retain-entries";

  /** The primary trims the entries that are older than this many seconds. */
  public static final String RETAIN_SECONDS = "retain-seconds";

  public static final List<String> KEYS =
      List.of(CLOSED, TTL_SECONDS, EXPIRES_AT_MILLIS, RETAIN_ENTRIES, RETAIN_SECONDS);

  private static final List<PropertyCursor> TIMER_KEYS =
      Stream.of(TTL_SECONDS, EXPIRES_AT_MILLIS, RETAIN_ENTRIES, RETAIN_SECONDS)
          .map(key -> PropertyCursor.of(key, ""))
          .toList();

  private LifecycleProperties() {}

  public static boolean isClosed(LogState state) {
    return state.properties().getValueBytes(CLOSED) > 0;
  }

  public static boolean canExpire(LogState state) {
    return hasTimerKey(state)
        && (getNumber(state, TTL_SECONDS) >= 0 || getNumber(state, EXPIRES_AT_MILLIS) >= 0);
  }

  /** Returns whether the primary must act on the log without a request: to delete or to trim it. */
  public static boolean needsTimer(LogState state) {
    return hasTimerKey(state) && (canExpire(state) || hasRetention(state));
  }

  public static boolean hasRetention(LogState state) {
    return getNumber(state, RETAIN_ENTRIES) >= 0 || getNumber(state, RETAIN_SECONDS) >= 0;
  }

  /** Every request asks this, so it encodes no key. */
  private static boolean hasTimerKey(LogState state) {
    PropertyTree tree = state.properties().tree;
    for (int index = 0; tree.pairCount > 0 && index < TIMER_KEYS.size(); index++) {
      if (tree.findPair(TIMER_KEYS.get(index)) != null) {
        return true;
      }
    }
    return false;
  }

  /** Returns the value of {@code key}, or -1 unless it is a non-negative integer. */
  public static long getNumber(LogState state, String key) {
    return getNumber(state.properties(), key);
  }

  static long getNumber(LogProperties properties, String key) {
    int valueBytes = properties.getValueBytes(key);
    if (valueBytes == 0 || valueBytes > PropertySummary.MAX_VALUE_BYTES) {
      return -1;
    }
    try {
      return Math.max(-1, Long.parseLong(properties.getValue(key)));
    } catch (NumberFormatException e) {
      return -1;
    }
  }
}
