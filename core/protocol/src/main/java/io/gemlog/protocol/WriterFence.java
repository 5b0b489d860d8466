package io.gemlog.protocol;

import java.util.Map;

/**
 * The writer epoch of a name. It is a property that outlives a delete, and that the condition of
 * every write must expect. See journal/writer-fence.md.
 */
public final class WriterFence {
  public static final String KEY = "gemlog-writer-epoch";

  /** That of a name that was never fenced, and of a write that names no epoch. */
  public static final long NO_EPOCH = 0;

  /** The largest integer that JavaScript represents exactly. */
  public static final long MAX_EPOCH = (1L << 53) - 1;

  private static final PropertyCursor ENCODED_KEY = PropertyCursor.of(KEY, "");

  private WriterFence() {}

  /** Every write asks this, so it encodes no key. */
  public static long getEpoch(LogProperties properties) {
    return properties.tree.pairCount == 0 || properties.tree.findPair(ENCODED_KEY) == null
        ? NO_EPOCH
        : Math.max(NO_EPOCH, LifecycleProperties.getNumber(properties, KEY));
  }

  /** Returns the property with {@code epoch}, or none for {@link #NO_EPOCH}. */
  public static LogProperties toProperty(long epoch) {
    return epoch == NO_EPOCH
        ? LogProperties.EMPTY
        : LogProperties.of(Map.of(KEY, Long.toString(epoch)));
  }

  public static LogProperties omitEpoch(LogProperties properties) {
    return properties.merge(LogProperties.of(Map.of(KEY, "")));
  }

  /** Returns whether {@code updates} set or remove the epoch, which only a fence may do. */
  public static boolean isUpdatedBy(LogProperties updates) {
    return updates.tree.findPair(ENCODED_KEY) != null;
  }

  /** Throws {@link IllegalArgumentException} if {@code epoch} is out of range. */
  public static void checkEpoch(long epoch) {
    Limits.checkMinimum("writerEpoch", epoch, NO_EPOCH);
    Limits.checkLimit("writerEpoch", epoch, MAX_EPOCH);
  }
}
