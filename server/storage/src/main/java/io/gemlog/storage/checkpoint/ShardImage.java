package io.gemlog.storage.checkpoint;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.shard.ChangeRange;
import io.gemlog.protocol.shard.Position;
import io.gemlog.protocol.shard.ShardRecord;
import io.gemlog.protocol.shard.ShardSnapshot;
import io.gemlog.storage.ClientSessions;
import io.gemlog.storage.ShardStorage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of a replica apart from its logs, as a checkpoint holds it.
 *
 * @param replicaId distinguishes this replica from dropped ones of the same shard
 * @param suffix the uncommitted records
 */
public record ShardImage(
    int shard,
    long replicaId,
    ShardSnapshot committed,
    ShardStorage.@Nullable Transfer transfer,
    List<ShardRecord> suffix) {

  public static ShardImage createEmpty(int shard, long replicaId) {
    ShardSnapshot committed = new ShardSnapshot(Position.ZERO, new ClientSessions().encode());
    return new ShardImage(shard, replicaId, committed, null, List.of());
  }

  /** Keeps only the ids and the commit position. */
  ShardImage withoutContents() {
    return new ShardImage(
        shard, replicaId, new ShardSnapshot(committed.position(), new byte[0]), null, List.of());
  }

  ShardImage withSessions(byte[] sessions) {
    return new ShardImage(
        shard, replicaId, new ShardSnapshot(committed.position(), sessions), transfer, suffix);
  }

  void writeTo(ByteWriter writer) {
    committed.writeTo(writer.writeVarLong(shard).writeVarLong(replicaId));
    writer.writeNullable(transfer, ShardImage::writeTransfer);
    writer.writeList(suffix, ShardRecord::writeTo);
  }

  static ShardImage readFrom(ByteReader reader) {
    return new ShardImage(
        reader.readVarInt(),
        reader.readVarLong(),
        ShardSnapshot.readFrom(reader),
        reader.readNullable(ShardImage::readTransfer),
        reader.readList(ShardRecord::readFrom));
  }

  private static void writeTransfer(ShardStorage.Transfer transfer, ByteWriter writer) {
    transfer.snapshot().writeTo(writer);
    transfer.remaining().writeTo(writer);
  }

  private static ShardStorage.Transfer readTransfer(ByteReader reader) {
    return new ShardStorage.Transfer(ShardSnapshot.readFrom(reader), ChangeRange.readFrom(reader));
  }
}
