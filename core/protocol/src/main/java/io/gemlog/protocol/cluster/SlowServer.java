package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/** A server that responds much later than the other peers of some server. */
public record SlowServer(int serverId, Cause cause) {
  /** Where the time went. The order is part of the wire format. */
  public enum Cause {
    /** No response has arrived that could tell. */
    SILENCE("does not respond"),
    DISK("has a slow disk"),
    CPU("lacks CPU time"),
    NETWORK("has a slow network");

    private final String description;

    Cause(String description) {
      this.description = description;
    }

    /** Returns a predicate whose subject is the server. */
    public String getDescription() {
      return description;
    }
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(serverId).writeEnum(cause);
  }

  public static SlowServer readFrom(ByteReader reader) {
    return new SlowServer(reader.readVarInt(), reader.readEnum(Cause.values()));
  }
}
