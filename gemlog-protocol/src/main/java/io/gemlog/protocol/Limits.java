package io.gemlog.protocol;

/** The size limits of requests and responses. */
public final class Limits {
  public static final int MAX_NAME_BYTES = 512;
  public static final int MAX_ENTRY_BYTES = 1 << 20;
  public static final int MAX_BATCH_BYTES = 8 << 20;
  public static final int MAX_BATCH_ENTRIES = 10_000;
  public static final int MAX_PROPERTIES_BYTES = 256 << 10;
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
}
