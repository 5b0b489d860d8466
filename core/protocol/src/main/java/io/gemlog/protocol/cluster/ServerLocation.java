package io.gemlog.protocol.cluster;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * Where a server listens, and the failure domains that it is in.
 *
 * @param partitionCount the number of {@link Partitions} in its process
 */
public record ServerLocation(Address address, String zone, String host, int partitionCount) {
  private static final int ZONE_CONFLICT_COST = 4;

  public ServerLocation(Address address, String zone, String host) {
    this(address, zone, host, 1);
  }

  /** Returns the cost of the failure domains shared with {@code other}. Zones outweigh hosts. */
  public int getConflictCost(ServerLocation other) {
    return zone.equals(other.zone) ? ZONE_CONFLICT_COST + (host.equals(other.host) ? 1 : 0) : 0;
  }

  public void writeTo(ByteWriter writer) {
    address.writeTo(writer);
    writer.writeString(zone).writeString(host);
    if (writer.getVersion() >= 3) {
      writer.writeVarLong(partitionCount);
    }
  }

  public static ServerLocation readFrom(ByteReader reader) {
    return new ServerLocation(
        Address.readFrom(reader),
        reader.readString(),
        reader.readString(),
        reader.getVersion() >= 3 ? reader.readVarInt() : 1);
  }
}
