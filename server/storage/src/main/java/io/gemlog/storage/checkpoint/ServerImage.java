package io.gemlog.storage.checkpoint;

import io.gemlog.protocol.HashRange;
import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.storage.ChunkId;
import io.gemlog.storage.Storage;
import io.gemlog.storage.merge.LiveRanges;
import io.gemlog.storage.state.BranchTable;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The state of a server apart from its logs, at the position {@code disk.logPosition()}.
 *
 * @param walNonce marks the batches that continue from that position; each start draws a new one
 * @param repairedChunks the damaged chunks whose changes are stored again elsewhere
 * @param branches a copy that nothing changes, which the {@link Checkpoint} stores at its end
 * @param viewFrames those of {@link Storage#writeViewFrame}, which follow {@code branches}
 * @param shardMap the splits that the replicas have undergone, which follow those
 */
public record ServerImage(
    DiskState disk,
    long walNonce,
    long lastReplicaId,
    List<ShardImage> shards,
    List<ChunkId> repairedChunks,
    BranchTable branches,
    List<byte[]> viewFrames,
    ShardMap shardMap) {

  public SortedSet<Long> getReplicaIds() {
    return shards.stream()
        .map(ShardImage::replicaId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** Returns the names that a shard still holds, for each of {@link #getReplicaIds}. */
  public SortedMap<Long, LiveRanges> getLiveRanges() {
    return shards.stream()
        .collect(
            Collectors.groupingBy(
                ShardImage::replicaId,
                TreeMap::new,
                Collectors.mapping(
                    shard -> getRange(shardMap, shard.shard()),
                    Collectors.collectingAndThen(Collectors.toList(), LiveRanges::of))));
  }

  /** A key that the map lacks, such as that of a witness's segment, holds any name. */
  public static HashRange getRange(ShardMap map, int shard) {
    return shard < map.getShardCount() ? map.getRange(shard) : HashRange.ALL;
  }

  ServerImage withoutContents() {
    return withShards(shards.stream().map(ShardImage::withoutContents).toList());
  }

  ServerImage withShards(List<ShardImage> replacement) {
    return new ServerImage(
        disk, walNonce, lastReplicaId, replacement, repairedChunks, branches, viewFrames, shardMap);
  }

  /** Returns this image with the fields that {@link #writeTrailer} has written. */
  ServerImage readTrailer(ByteReader reader) {
    return new ServerImage(
        disk,
        walNonce,
        lastReplicaId,
        shards,
        repairedChunks,
        BranchTable.readFrom(reader),
        reader.readList(ByteReader::readBytes),
        ShardMap.readFrom(reader));
  }

  void writeTrailer(ByteWriter writer) {
    branches.writeTo(writer);
    writer.writeList(viewFrames, (frame, output) -> output.writeBytes(frame));
    shardMap.writeTo(writer);
  }

  void writeTo(ByteWriter writer) {
    disk.writeTo(writer);
    writer.writeLong(walNonce).writeVarLong(lastReplicaId);
    writer.writeList(shards, ShardImage::writeTo).writeList(repairedChunks, ChunkId::writeTo);
  }

  static ServerImage readFrom(ByteReader reader) {
    return new ServerImage(
        DiskState.readFrom(reader),
        reader.readLong(),
        reader.readVarLong(),
        reader.readList(ShardImage::readFrom),
        reader.readList(ChunkId::readFrom),
        new BranchTable(),
        List.of(),
        ShardMap.EMPTY);
  }
}
