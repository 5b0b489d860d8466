package io.gemlog.storage.state;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.storage.Storage;
import org.agrona.collections.Long2LongHashMap;

/** The ids of {@link Storage#writeBranchId}, by shard. An absent shard has the id 0. */
public final class BranchTable {
  private final Long2LongHashMap branchIdsByShard;

  public BranchTable() {
    branchIdsByShard = new Long2LongHashMap(/* missingValue= */ 0);
  }

  BranchTable(BranchTable original) {
    branchIdsByShard = new Long2LongHashMap(original.branchIdsByShard);
  }

  public long getBranchId(int shard) {
    return branchIdsByShard.get(shard);
  }

  public void setBranchId(int shard, long branchId) {
    if (branchId == 0) {
      branchIdsByShard.remove(shard);
    } else {
      branchIdsByShard.put(shard, branchId);
    }
  }

  /** Applies one shard and its branch id. */
  public void readEntry(ByteReader reader) {
    setBranchId(reader.readVarInt(), reader.readVarLong());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(branchIdsByShard.size());
    branchIdsByShard.forEachLong(
        (shard, branchId) -> writer.writeVarLong(shard).writeVarLong(branchId));
  }

  public static BranchTable readFrom(ByteReader reader) {
    BranchTable table = new BranchTable();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      table.readEntry(reader);
    }
    return table;
  }
}
