package io.gemlog.protocol.tenant;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** One row of the {@link TenantRules}. They have at most one of each type for a key. */
public sealed interface TenantRule {
  /** Returns the subject or the prefix. */
  String getKey();

  void writeTo(ByteWriter writer);

  static TenantRule readFrom(ByteReader reader) {
    int tag = reader.readByte();
    return switch (tag) {
      case Revocation.TAG -> new Revocation(reader.readString(), reader.readLong());
      case PrefixQuota.TAG ->
          new PrefixQuota(reader.readString(), reader.readVarLong(), QuotaLimits.readFrom(reader));
      case PrefixDeletion.TAG -> new PrefixDeletion(reader.readString(), reader.readVarLong());
      default -> throw new MalformedDataException("unknown tenant rule tag=" + tag);
    };
  }

  /**
   * Invalidates the tokens of {@code subject} that were issued before a Unix time, or have none.
   */
  record Revocation(String subject, long issuedBeforeMillis) implements TenantRule {
    /** After this time, a server that has missed a revocation accepts no request with a token. */
    public static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final int TAG = 1;

    @Override
    public String getKey() {
      return subject;
    }

    /** Returns the message with which a revoked token is refused. */
    public String describeDenial() {
      return "the token of subject=%s is revoked: it needs the claim iat, at or after %s"
          .formatted(subject, Instant.ofEpochMilli(issuedBeforeMillis));
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeString(subject).writeLong(issuedBeforeMillis);
    }
  }

  /**
   * Makes the servers measure the logs under {@code prefix}, and refuse writes beyond the limits.
   *
   * @param id the view index at which the measurement began. A change of the limits keeps it
   * @param limits {@link QuotaLimits#NONE} while the prefix is measured only for a usage query
   */
  record PrefixQuota(String prefix, long id, QuotaLimits limits) implements TenantRule {
    private static final int TAG = 2;

    @Override
    public String getKey() {
      return prefix;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      limits.writeTo(writer.writeByte(TAG).writeString(prefix).writeVarLong(id));
    }
  }

  /**
   * Makes the primaries delete the logs under {@code prefix}, and refuse to create any.
   *
   * @param id the view index at which the deletion began
   */
  record PrefixDeletion(String prefix, long id) implements TenantRule {
    private static final int TAG = 3;

    @Override
    public String getKey() {
      return prefix;
    }

    @Override
    public void writeTo(ByteWriter writer) {
      writer.writeByte(TAG).writeString(prefix).writeVarLong(id);
    }
  }
}
