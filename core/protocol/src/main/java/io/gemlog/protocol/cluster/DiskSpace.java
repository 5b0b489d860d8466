package io.gemlog.protocol.cluster;

/** How much room a server's disk has, from most to least. The order is part of the wire format. */
public enum DiskSpace {
  AMPLE,

  /** The disk is almost full, so the server copies no replica that is merely moving. */
  LOW,

  /** The free space is needed to delete data, so the server's shards refuse appends. */
  FULL,

  /** As {@link #FULL}, and the server's replicas cannot catch up either. */
  EXHAUSTED;

  public boolean isFull() {
    return this == FULL || this == EXHAUSTED;
  }
}
