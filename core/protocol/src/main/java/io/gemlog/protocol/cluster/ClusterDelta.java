package io.gemlog.protocol.cluster;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.tenant.RuleBucket;
import java.util.List;

/**
 * The servers, shards and tenant rules that changed in {@code (afterIndex, index]}, with their
 * values at {@code index}.
 *
 * @param shardCount 0 until the cluster is bootstrapped
 * @param splitParents the parents of the last shards, which include all that were created in the
 *     interval
 */
public record ClusterDelta(
    long afterIndex,
    long index,
    ClusterMetadata metadata,
    int shardCount,
    List<Address> controllers,
    List<ServerInfo> servers,
    List<ShardConfiguration> shards,
    List<Integer> splitParents,
    List<RuleBucket> ruleBuckets) {

  /** Creates a delta in whose interval no shard was split and no tenant rule changed. */
  public ClusterDelta(
      long afterIndex,
      long index,
      ClusterMetadata metadata,
      int shardCount,
      List<Address> controllers,
      List<ServerInfo> servers,
      List<ShardConfiguration> shards) {
    this(
        afterIndex,
        index,
        metadata,
        shardCount,
        controllers,
        servers,
        shards,
        List.of(),
        List.of());
  }

  /** Returns the map at {@link #index}, given one from {@link #afterIndex} or later. */
  public ShardMap applyTo(ShardMap earlier) {
    return earlier.replaceSplits(shardCount - splitParents.size(), splitParents);
  }

  /** Returns the delta for a client, which must not see the prefixes and subjects of others. */
  public ClusterDelta withoutRules() {
    return withRules(List.of());
  }

  public ClusterDelta withRules(List<RuleBucket> buckets) {
    return new ClusterDelta(
        afterIndex,
        index,
        metadata,
        shardCount,
        controllers,
        servers,
        shards,
        splitParents,
        buckets);
  }

  public void writeTo(ByteWriter writer) {
    metadata.writeTo(writer.writeVarLong(afterIndex).writeVarLong(index));
    writer.writeVarLong(shardCount).writeList(controllers, Address::writeTo);
    EncodedShards.of(shards).writeTo(writer.writeList(servers, ServerInfo::writeTo));
    if (writer.getVersion() >= 3) {
      writer.writeList(splitParents, (parent, output) -> output.writeVarLong(parent));
      writer.writeList(ruleBuckets, RuleBucket::writeTo);
    }
  }

  public static ClusterDelta readFrom(ByteReader reader) {
    return new ClusterDelta(
        reader.readVarLong(),
        reader.readVarLong(),
        ClusterMetadata.readFrom(reader),
        reader.readVarInt(),
        reader.readList(Address::readFrom),
        reader.readList(ServerInfo::readFrom),
        EncodedShards.readFrom(reader),
        reader.getVersion() >= 3 ? reader.readList(ByteReader::readVarInt) : List.of(),
        reader.getVersion() >= 3 ? reader.readList(RuleBucket::readFrom) : List.of());
  }
}
