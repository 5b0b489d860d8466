package io.gemlog.protocol.presence;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/**
 * Sets or removes the state of the connection that {@code secret} identifies, unless that state has
 * a higher epoch or another subject.
 *
 * @param subject only a node may choose it. For any other client, it is that of the token
 * @param value null to remove the state
 * @param lingers whether a removal waits briefly, because the owner may return on another socket
 * @param sequence as in {@link PresenceState}
 */
public record PresenceChange(
    long secret,
    long epoch,
    String subject,
    byte @Nullable [] value,
    boolean lingers,
    long sequence) {
  /** No token is longer. */
  private static final int MAX_SUBJECT_CHARACTERS = 8 << 10;

  public PresenceChange(
      long secret, long epoch, String subject, byte @Nullable [] value, boolean lingers) {
    this(secret, epoch, subject, value, lingers, /* sequence= */ 0);
  }

  /** Everybody sees the result, and nobody can find {@code secret} from it. */
  public static long deriveConnectionId(long secret) {
    try {
      byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(secret).array();
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(bytes)).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Throws {@link IllegalArgumentException} if {@code value} is too large. */
  public static void checkValue(byte @Nullable [] value) {
    Limits.checkLimit(
        "presence value bytes", value == null ? 0 : value.length, PresenceState.MAX_VALUE_BYTES);
  }

  /** Throws {@link IllegalArgumentException} if a field exceeds its limit. */
  public void validate() {
    checkValue(value);
    Limits.checkLimit("subject characters", subject.length(), MAX_SUBJECT_CHARACTERS);
  }

  public PresenceChange withSubject(String newSubject) {
    return new PresenceChange(secret, epoch, newSubject, value, lingers, sequence);
  }

  public PresenceChange withoutValue() {
    return new PresenceChange(secret, epoch, subject, null, /* lingers= */ false, sequence);
  }

  public PresenceState toState() {
    return new PresenceState(deriveConnectionId(secret), epoch, subject, value, sequence);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeLong(secret).writeVarLong(epoch).writeString(subject);
    writer.writeNullable(value, (bytes, output) -> output.writeBytes(bytes)).writeBoolean(lingers);
    if (writer.getVersion() >= 4) {
      writer.writeVarLong(sequence);
    }
  }

  public static PresenceChange readFrom(ByteReader reader) {
    return new PresenceChange(
        reader.readLong(),
        reader.readVarLong(),
        reader.readString(),
        reader.readNullable(ByteReader::readBytes),
        reader.readBoolean(),
        reader.getVersion() >= 4 ? reader.readVarLong() : 0);
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    return "PresenceChange[epoch=%d, subject=%s, lingers=%b]".formatted(epoch, subject, lingers);
  }
}
