package io.gemlog.protocol.cluster;

/**
 * How much room a server's log index has, from most to least. The order is part of the wire format.
 */
public enum IndexSpace {
  AMPLE,

  /** The index has reached {@code log-index-size}, so the server's shards create no log. */
  FULL,

  /** As {@link #FULL}, and the shards also refuse to set a property that the index holds. */
  EXHAUSTED,

  /** As {@link #EXHAUSTED}, and the shards no longer use the reserve for prefixes. */
  OVERFULL;

  /** The reserve for prefixes is this part of {@code log-index-size}. */
  public static final int PREFIX_RESERVE_DIVISOR = 16;
}
