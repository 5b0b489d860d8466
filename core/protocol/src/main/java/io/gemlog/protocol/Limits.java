package io.gemlog.protocol;

/** The size limits of requests and responses. */
public final class Limits {
  public static final int MAX_NAME_BYTES = 512;

  /**
   * The stock HTTP producer sends its batch when that reaches 1 MiB. This admits such a batch of
   * one-byte values, with their commas and a last value of 8 MiB.
   */
  public static final int MAX_BATCH_BYTES = 10 << 20;

  public static final int MAX_ENTRY_BYTES = MAX_BATCH_BYTES;
  public static final int MAX_BATCH_ENTRIES = 1 << 20;

  /** Limits the property updates of one write, and the expected properties of one condition. */
  public static final int MAX_PROPERTIES_BYTES = 256 << 10;

  /** Limits all properties of a log. They fit a response together with the largest entry. */
  public static final int MAX_LOG_PROPERTIES_BYTES = 9 << 19;

  /** An append of entries adds no key beyond this size, so that existing values can still grow. */
  public static final int MAX_NEW_KEY_PROPERTIES_BYTES = 4 << 20;

  public static final int MAX_SNAPSHOT_BYTES = MAX_ENTRY_BYTES;
  public static final int MAX_SNAPSHOT_NAME_BYTES = 256;
  public static final int MAX_NAMED_SNAPSHOTS = 10_000;

  public static final int MAX_FRAME_BYTES = 16 << 20;
  public static final int MAX_SHARD_COUNT = 1 << 16;

  private Limits() {}

  /** Throws {@link IllegalArgumentException}, naming the limit and the value, if it is exceeded. */
  public static void checkLimit(String parameter, long value, long limit) {
    if (value > limit) {
      throw new IllegalArgumentException(
          parameter + "=" + value + " exceeds the limit of " + limit);
    }
  }

  /** Throws {@link IllegalArgumentException} if {@code value} is below {@code minimum}. */
  public static void checkMinimum(String parameter, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          parameter + "=" + value + " is below the minimum of " + minimum);
    }
  }
}
