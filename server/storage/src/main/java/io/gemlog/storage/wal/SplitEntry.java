package io.gemlog.storage.wal;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;

/**
 * A change of the disk's shard map, as the write-ahead log stores it.
 *
 * @param keptCount the number of shards that the next map has in common with the previous one
 * @param parents those of the later shards
 * @param keptChildren the later shards that get a replica, from that of their ancestor
 */
public record SplitEntry(int keptCount, List<Integer> parents, List<Integer> keptChildren) {
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(keptCount);
    writer.writeList(parents, (shard, output) -> output.writeVarLong(shard));
    writer.writeList(keptChildren, (shard, output) -> output.writeVarLong(shard));
  }

  static SplitEntry readFrom(ByteReader reader) {
    return new SplitEntry(
        reader.readVarInt(),
        reader.readList(ByteReader::readVarInt),
        reader.readList(ByteReader::readVarInt));
  }
}
