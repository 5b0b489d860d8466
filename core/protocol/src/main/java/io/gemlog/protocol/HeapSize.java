package io.gemlog.protocol;

/** The heap that an array takes in a server. See journal/large-messages.md. */
public final class HeapSize {
  /** G1HeapRegionSize in server.jvm-options. */
  private static final int REGION_BYTES = 4 << 20;

  private static final int MAX_HEADER_BYTES = 64;

  /** A longer array takes whole regions. */
  public static final int MAX_UNROUNDED_BYTES = REGION_BYTES / 2 - MAX_HEADER_BYTES;

  private HeapSize() {}

  /** Returns the length of the longest array that takes as much heap as one of {@code length}. */
  public static int roundLength(int length) {
    return length <= MAX_UNROUNDED_BYTES
        ? length
        : ((length + MAX_HEADER_BYTES + REGION_BYTES - 1) & -REGION_BYTES) - MAX_HEADER_BYTES;
  }
}
