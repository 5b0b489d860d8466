package io.gemlog.protocol;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;

/**
 * The host and port at which a node accepts TCP connections and UDP heartbeats.
 *
 * @param partition selects one of the event loops that share the port of a server
 */
public record Address(String host, int port, int partition) {
  public Address(String host, int port) {
    this(host, port, 0);
  }

  public Address withPartition(int otherPartition) {
    return new Address(host, port, otherPartition);
  }

  /** Parses {@code HOST:PORT}, or throws {@link IllegalArgumentException}. */
  public static Address parse(String text) {
    int colon = text.lastIndexOf(':');
    String port = text.substring(colon + 1).strip();
    checkArgument(
        colon > 0
            && !text.contains("/")
            && port.matches("[0-9]{1,5}")
            && Integer.parseInt(port) <= 0xffff,
        "address=\"%s\" is not HOST:PORT",
        text);
    return new Address(text.substring(0, colon).strip(), Integer.parseInt(port));
  }

  /** Parses a comma-separated list of addresses. */
  public static List<Address> parseList(String text) {
    return Arrays.stream(text.split(",", -1)).map(Address::parse).toList();
  }

  /** A client of version 2 learns no partition, and so has one connection for all of them. */
  public void writeTo(ByteWriter writer) {
    writer.writeString(host).writeVarLong(port);
    if (writer.getVersion() >= 3) {
      writer.writeVarLong(partition);
    }
  }

  public static Address readFrom(ByteReader reader) {
    return new Address(
        reader.readString(),
        reader.readVarInt(),
        reader.getVersion() >= 3 ? reader.readVarInt() : 0);
  }

  @Override
  public String toString() {
    return host + ":" + port + (partition == 0 ? "" : "/" + partition);
  }
}
