package io.gemlog.protocol;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.List;

/** The host and port at which a node accepts TCP connections and UDP heartbeats. */
public record Address(String host, int port) {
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

  public void writeTo(ByteWriter writer) {
    writer.writeString(host).writeVarLong(port);
  }

  public static Address readFrom(ByteReader reader) {
    return new Address(reader.readString(), reader.readVarInt());
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
