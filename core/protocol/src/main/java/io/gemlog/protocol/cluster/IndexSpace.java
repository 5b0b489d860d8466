package io.gemlog.protocol.cluster;

/**
 * How much room a server's log index has, from most to least. The order is part of the wire format.
 */
public enum IndexSpace {
  AMPLE,

  /** The index has reached {@code log-index-size}, so the server's shards create no log. */
  FULL,

  /** As {@link #FULL}, and the shards also refuse to set a property that the index holds. */
  EXHAUSTED
}
