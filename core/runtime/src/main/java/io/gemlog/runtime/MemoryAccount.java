package io.gemlog.runtime;

/** The bytes that are charged to one {@link MemoryShare}. Owned by one loop. */
public final class MemoryAccount {
  /**
   * Only requesters of at most this much may use the reserve, so that others cannot starve them.
   */
  public static final int SMALL_BYTES = 64 << 10;

  private static final int RESERVE_DIVISOR = 8;

  /** A small requester leaves this many times its bytes free, so many cannot use up the reserve. */
  private static final int HEADROOM_FACTOR = 16;

  /** Up to this fraction, any charge fits, so that a low limit admits every legal message. */
  private static final int IDLE_DIVISOR = 4;

  private final String name;
  private final long limitBytes;
  private long usedBytes;
  private long cachedBytes;

  /** {@code name} identifies the limit in refusals. */
  public MemoryAccount(String name, long limitBytes) {
    this.name = name;
    this.limitBytes = limitBytes;
  }

  public MemoryAccount(Settings settings, Setting<Long> limit) {
    this(limit.name(), settings.get(limit));
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes + cachedBytes;
  }

  public boolean hasCapacity(long bytes) {
    return hasCapacity(bytes, 0);
  }

  /** Returns whether {@code bytes} fit, for a requester that already holds {@code heldBytes}. */
  public boolean hasCapacity(long bytes, long heldBytes) {
    long maxReserveBytes = limitBytes / RESERVE_DIVISOR;
    long reserveBytes =
        heldBytes + bytes > SMALL_BYTES
            ? maxReserveBytes
            : Math.min(maxReserveBytes, HEADROOM_FACTOR * heldBytes);
    return usedBytes + bytes <= limitBytes - reserveBytes || usedBytes <= limitBytes / IDLE_DIVISOR;
  }

  /** Charges {@code bytes}, or releases them if negative. */
  public void addBytes(long bytes) {
    usedBytes += bytes;
    if (usedBytes < 0) {
      throw new IllegalStateException("usedBytes=" + usedBytes + " of " + name + " is negative");
    }
  }

  public boolean hasCacheCapacity(long bytes) {
    return getUsedBytes() + bytes <= limitBytes;
  }

  /** Like {@link #addBytes}, for a short-lived cache, which {@link #hasCapacity} ignores. */
  public void addCachedBytes(long bytes) {
    cachedBytes += bytes;
  }

  @Override
  public String toString() {
    return "usedBytes=%d of limitBytes=%d (%s)".formatted(usedBytes, limitBytes, name);
  }

  public String describeRefusal(long bytes) {
    return "bytes="
        + bytes
        + " with usedBytes="
        + usedBytes
        + " exceeds the memory limit of "
        + limitBytes
        + " ("
        + name
        + ")";
  }
}
