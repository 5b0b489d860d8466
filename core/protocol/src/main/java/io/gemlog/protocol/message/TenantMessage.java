package io.gemlog.protocol.message;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.tenant.LeakyBucket;
import io.gemlog.protocol.tenant.QuotaLimits;
import io.gemlog.protocol.tenant.ShardUsage;
import io.gemlog.protocol.tenant.TenantCommand;
import io.gemlog.protocol.tenant.Usage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Messages about revocations, quotas and prefix deletions. An administration client sends a request
 * as it does an {@link AdminMessage}, and may get an {@link AdminMessage.AdminResult} instead of
 * its reply.
 */
public sealed interface TenantMessage extends Message {
  /**
   * Asks the leader for a change. {@link RulesChanged} answers.
   *
   * @param changeId equal in each attempt, so that the command is applied once. It needs version 4
   */
  record ChangeRules(TenantCommand command, long changeId) implements TenantMessage {
    public static final long NO_ID = 0;

    @Override
    public void writeTo(ByteWriter writer) {
      command.writeTo(writer);
      if (writer.getVersion() >= 4) {
        writer.writeLong(changeId);
      }
    }

    static ChangeRules readFrom(ByteReader reader) {
      return new ChangeRules(
          TenantCommand.readFrom(reader), reader.getVersion() >= 4 ? reader.readLong() : NO_ID);
    }
  }

  /**
   * The outcome of a command.
   *
   * @param applied false if its {@code expectedIndex} was outdated
   * @param viewIndex a view of this index has the change
   * @param text if it is not applied, empty unless an earlier attempt may have been
   */
  record RulesChanged(boolean applied, long viewIndex, String text) implements TenantMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeBoolean(applied).writeVarLong(viewIndex).writeString(text);
    }

    static RulesChanged readFrom(ByteReader reader) {
      return new RulesChanged(reader.readBoolean(), reader.readVarLong(), reader.readString());
    }
  }

  /** Asks any node for its whole view, with the rules. */
  record FetchRules() implements TenantMessage {
    @Override
    public void writeTo(ByteWriter writer) {}

    static FetchRules readFrom(ByteReader reader) {
      return new FetchRules();
    }
  }

  /** Asks the leader for a {@link PrefixStatus}. */
  record GetPrefixStatus(String prefix) implements TenantMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeString(prefix);
    }

    static GetPrefixStatus readFrom(ByteReader reader) {
      return new GetPrefixStatus(reader.readString());
    }
  }

  /**
   * The rules of exactly one prefix at {@code viewIndex}.
   *
   * @param limits null if the prefix has no quota
   * @param usage complete only if {@code unmeasuredShards} is empty
   * @param unmeasuredShards some of those whose primaries have not reported the usage
   * @param deletionId null unless a deletion is running
   * @param unfinishedShards some of those that the deletion awaits
   */
  record PrefixStatus(
      long viewIndex,
      @Nullable QuotaLimits limits,
      Usage usage,
      List<Integer> unmeasuredShards,
      @Nullable Long deletionId,
      List<Integer> unfinishedShards)
      implements TenantMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      usage.writeTo(writer.writeVarLong(viewIndex).writeNullable(limits, QuotaLimits::writeTo));
      writer.writeList(unmeasuredShards, (shard, output) -> output.writeVarLong(shard));
      writer.writeNullable(deletionId, (id, output) -> output.writeVarLong(id));
      writer.writeList(unfinishedShards, (shard, output) -> output.writeVarLong(shard));
    }

    static PrefixStatus readFrom(ByteReader reader) {
      return new PrefixStatus(
          reader.readVarLong(),
          reader.readNullable(QuotaLimits::readFrom),
          Usage.readFrom(reader),
          reader.readList(ByteReader::readVarInt),
          reader.readNullable(ByteReader::readVarLong),
          reader.readList(ByteReader::readVarInt));
    }
  }

  /** The bytes that a server has admitted under a quota with a rate, since its last report. */
  record WrittenBytes(long quotaId, long bytes) {
    void writeTo(ByteWriter writer) {
      writer.writeVarLong(quotaId).writeVarLong(bytes);
    }

    static WrittenBytes readFrom(ByteReader reader) {
      return new WrittenBytes(reader.readVarLong(), reader.readVarLong());
    }
  }

  /** From a server to the leader, which answers at once with {@link UsageTotals}. */
  record UsageReport(long reportId, List<ShardUsage> shards, List<WrittenBytes> writes)
      implements TenantMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeVarLong(reportId).writeList(shards, ShardUsage::writeTo);
      writer.writeList(writes, WrittenBytes::writeTo);
    }

    static UsageReport readFrom(ByteReader reader) {
      return new UsageReport(
          reader.readVarLong(),
          reader.readList(ShardUsage::readFrom),
          reader.readList(WrittenBytes::readFrom));
    }
  }

  /** The usage of a quota over all shards, and the level of its {@link LeakyBucket}. */
  record QuotaTotal(long quotaId, Usage usage, long levelBytes) {
    void writeTo(ByteWriter writer) {
      usage.writeTo(writer.writeVarLong(quotaId));
      writer.writeVarLong(levelBytes);
    }

    static QuotaTotal readFrom(ByteReader reader) {
      return new QuotaTotal(reader.readVarLong(), Usage.readFrom(reader), reader.readVarLong());
    }
  }

  /** How {@link UsageTotals} relate to those that a server has. */
  enum TotalsKind {
    /** Some shards have not yet reported to this leader, so the true totals may be higher. */
    LOWER_BOUNDS,
    /** An omitted quota keeps its total. */
    CHANGES,
    /** An omitted quota is far from its limits. */
    ALL
  }

  /**
   * From the leader to a server: the quotas of its report, or those that approach or leave a limit.
   *
   * @param reportId the report that it answers, or null
   */
  record UsageTotals(@Nullable Long reportId, TotalsKind kind, List<QuotaTotal> totals)
      implements TenantMessage {
    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeNullable(reportId, (id, output) -> output.writeVarLong(id));
      writer.writeEnum(kind).writeList(totals, QuotaTotal::writeTo);
    }

    static UsageTotals readFrom(ByteReader reader) {
      return new UsageTotals(
          reader.readNullable(ByteReader::readVarLong),
          reader.readEnum(TotalsKind.values()),
          reader.readList(QuotaTotal::readFrom));
    }
  }
}
