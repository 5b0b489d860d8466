package io.gemlog.storage;

import io.gemlog.protocol.cluster.DiskState;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The state of a server apart from its logs, at the position {@code disk.logPosition()}.
 *
 * @param walNonce marks the batches that continue from that position; each start draws a new one
 * @param repairedChunks the damaged chunks whose changes are stored again elsewhere
 * @param branches a copy that nothing changes, which the {@link Checkpoint} stores at its end
 * @param viewFrames those of {@link Storage#writeViewFrame}, which follow {@code branches}
 */
record ServerImage(
    DiskState disk,
    long walNonce,
    long lastReplicaId,
    List<ShardImage> shards,
    List<ChunkId> repairedChunks,
    BranchTable branches,
    List<byte[]> viewFrames) {

  SortedSet<Long> getReplicaIds() {
    return shards.stream()
        .map(ShardImage::replicaId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  ServerImage withoutContents() {
    return withShards(shards.stream().map(ShardImage::withoutContents).toList());
  }

  ServerImage withShards(List<ShardImage> replacement) {
    return new ServerImage(
        disk, walNonce, lastReplicaId, replacement, repairedChunks, branches, viewFrames);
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
        reader.readList(ByteReader::readBytes));
  }

  void writeTrailer(ByteWriter writer) {
    branches.writeTo(writer);
    writer.writeList(viewFrames, (frame, output) -> output.writeBytes(frame));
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
        List.of());
  }
}
