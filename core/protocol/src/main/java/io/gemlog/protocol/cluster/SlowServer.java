package io.gemlog.protocol.cluster;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/** The leader's verdict that a server responds much later than the others. */
public record SlowServer(Member server, Cause cause) {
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
    server.writeTo(writer);
    writer.writeEnum(cause);
  }

  public static SlowServer readFrom(ByteReader reader) {
    return new SlowServer(Member.readFrom(reader), reader.readEnum(Cause.values()));
  }
}
