package io.gemlog.protocol.cluster;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;

/**
 * The servers and shards that changed in {@code (afterIndex, index]}, with their values at {@code
 * index}.
 *
 * @param shardCount 0 until the cluster is bootstrapped
 */
public record ClusterDelta(
    long afterIndex,
    long index,
    ClusterMetadata metadata,
    int shardCount,
    List<Address> controllers,
    List<ServerInfo> servers,
    List<ShardConfiguration> shards) {

  public void writeTo(ByteWriter writer) {
    metadata.writeTo(writer.writeVarLong(afterIndex).writeVarLong(index));
    writer.writeVarLong(shardCount).writeList(controllers, Address::writeTo);
    EncodedShards.of(shards).writeTo(writer.writeList(servers, ServerInfo::writeTo));
  }

  public static ClusterDelta readFrom(ByteReader reader) {
    return new ClusterDelta(
        reader.readVarLong(),
        reader.readVarLong(),
        ClusterMetadata.readFrom(reader),
        reader.readVarInt(),
        reader.readList(Address::readFrom),
        reader.readList(ServerInfo::readFrom),
        EncodedShards.readFrom(reader));
  }
}
