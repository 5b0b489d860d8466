package io.gemlog.protocol.tenant;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import java.util.List;

/**
 * A change of the {@link TenantRules}. One with an {@code expectedIndex} is a compare-and-set: it
 * has no effect if a rule of its prefix may have changed after that view index. A delayed copy of
 * it thus deletes no later log, and replaces no later quota.
 */
public sealed interface TenantCommand {
  void writeTo(ByteWriter writer);

  static TenantCommand readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case Revoke.TAG -> new Revoke(reader.readString(), reader.readLong());
      case RevokeBefore.TAG -> new RevokeBefore(reader.readString(), reader.readLong());
      case ForgetRevocations.TAG -> new ForgetRevocations(reader.readLong());
      case SetQuota.TAG ->
          new SetQuota(reader.readString(), QuotaLimits.readFrom(reader), reader.readVarLong());
      case MeasurePrefix.TAG -> new MeasurePrefix(reader.readString());
      case DeletePrefix.TAG -> new DeletePrefix(reader.readString(), reader.readVarLong());
      case ImportRules.TAG -> new ImportRules(reader.readList(TenantRule::readFrom));
      default -> throw new MalformedDataException("unknown tenant command tag=" + tag);
    };
  }

  /** Revokes the tokens that were issued before a Unix time. It needs version 4. */
  record RevokeBefore(String subject, long issuedBeforeMillis) implements TenantCommand {
    private static final int TAG = 7;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeString(subject).writeLong(issuedBeforeMillis);
    }
  }

  /** From clients before 0.4.0: revokes until the later of their clock and the leader's. */
  record Revoke(String subject, long clockMillis) implements TenantCommand {
    private static final int TAG = 1;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeString(subject).writeLong(clockMillis);
    }
  }

  /** Removes the revocations that were made before a Unix time. */
  record ForgetRevocations(long beforeMillis) implements TenantCommand {
    private static final int TAG = 2;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeLong(beforeMillis);
    }
  }

  /** Replaces all limits of {@code prefix}. {@link QuotaLimits#NONE} removes its quota. */
  record SetQuota(String prefix, QuotaLimits limits, long expectedIndex) implements TenantCommand {
    private static final int TAG = 3;

    @Override
    public void writeTo(ByteWriter writer) {
      limits.writeTo(writer.writeByte(TAG).writeString(prefix));
      writer.writeVarLong(expectedIndex);
    }
  }

  /** Gives {@code prefix} a quota without limits, unless it has one. */
  record MeasurePrefix(String prefix) implements TenantCommand {
    private static final int TAG = 4;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeString(prefix);
    }
  }

  /** Starts the deletion of the logs under {@code prefix}, unless one is running. */
  record DeletePrefix(String prefix, long expectedIndex) implements TenantCommand {
    private static final int TAG = 5;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeString(prefix).writeVarLong(expectedIndex);
    }
  }

  /** Adds the revocations and quotas of a backup. An existing quota or later revocation stays. */
  record ImportRules(List<TenantRule> rules) implements TenantCommand {
    public static final int MAX_RULE_COUNT = 256;

    private static final int TAG = 6;

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeList(rules, TenantRule::writeTo);
    }
  }
}
