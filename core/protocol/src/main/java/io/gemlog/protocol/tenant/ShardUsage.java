package io.gemlog.protocol.tenant;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.List;

/**
 * What the primary of {@code epoch} has found in its shard since its last report.
 *
 * @param measuredIndex every quota with an id up to this is measured; 0 if none is yet
 * @param replacesAll whether a quota that {@code quotas} omits has no log in the shard. Otherwise
 *     its usage has not changed
 * @param finishedDeletionIds the deletions under whose prefix the shard has no log, for good
 */
public record ShardUsage(
    int shard,
    long epoch,
    long measuredIndex,
    boolean replacesAll,
    List<QuotaUsage> quotas,
    List<Long> finishedDeletionIds) {

  /** The usage of one quota in one shard. */
  public record QuotaUsage(long quotaId, Usage usage) {
    void writeTo(ByteWriter writer) {
      usage.writeTo(writer.writeVarLong(quotaId));
    }

    static QuotaUsage readFrom(ByteReader reader) {
      return new QuotaUsage(reader.readVarLong(), Usage.readFrom(reader));
    }
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(shard).writeVarLong(epoch).writeVarLong(measuredIndex);
    writer.writeBoolean(replacesAll).writeList(quotas, QuotaUsage::writeTo);
    writer.writeList(finishedDeletionIds, (id, output) -> output.writeVarLong(id));
  }

  public static ShardUsage readFrom(ByteReader reader) {
    return new ShardUsage(
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readList(QuotaUsage::readFrom),
        reader.readList(ByteReader::readVarLong));
  }
}
