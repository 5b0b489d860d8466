package io.gemlog.protocol.tenant;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.tenant.TenantRule.Revocation;
import org.jspecify.annotations.Nullable;

/**
 * What a primary needs to test the token for which a gateway has accepted a write.
 *
 * @param issuedMillis 0 for a token without {@code iat}
 * @param deadlineMillis the Unix time from which the write is refused
 */
public record WriteToken(String subject, long issuedMillis, long deadlineMillis) {
  /** Returns why the write must not take effect, or null. */
  public @Nullable String findDenial(TenantRules rules, long nowMillis) {
    if (nowMillis >= deadlineMillis) {
      return "the token of subject=" + subject + " expired while the write waited";
    }
    Revocation revocation = rules.findRule(Revocation.class, subject);
    return revocation != null && issuedMillis < revocation.issuedBeforeMillis()
        ? revocation.describeDenial()
        : null;
  }

  public int estimateBytes() {
    return Character.BYTES * subject.length();
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(subject).writeLong(issuedMillis).writeLong(deadlineMillis);
  }

  public static WriteToken readFrom(ByteReader reader) {
    return new WriteToken(reader.readString(), reader.readLong(), reader.readLong());
  }
}
