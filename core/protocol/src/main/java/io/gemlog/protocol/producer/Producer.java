package io.gemlog.protocol.producer;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * The writer of an append, and the position of the append in its output. A log stores each position
 * at most once, in order, and refuses an epoch below the producer's latest.
 *
 * @param key the log property that holds its position
 * @param sharedKey the property that applies until {@code key} exists, or the empty string. Servers
 *     without tokens, and those of release 0.1.0, store a producer under its id alone
 * @param announcedBytes the size of the producer's next append, or 0. An empty append that creates
 *     its log is refused unless those fit the quotas too. It needs version 4
 */
public record Producer(
    String key, String sharedKey, long epoch, long sequence, long announcedBytes) {
  /** The largest integer that JavaScript represents exactly. */
  public static final long MAX_NUMBER = (1L << 53) - 1;

  private static final String SUBJECT_PREFIX = "producer:";
  private static final String SHARED_PREFIX = "producer/";
  private static final int DIGEST_BYTES = 16;

  /** The shared key holds a digest of a longer id. */
  private static final int MAX_PLAIN_ID_LENGTH = 600;

  /** Creates a producer that belongs to {@code subject}. Its id is independent in each subject. */
  public static Producer of(@Nullable String subject, String id, long epoch, long sequence) {
    String sharedKey =
        SHARED_PREFIX + (id.length() <= MAX_PLAIN_ID_LENGTH ? id : computeSubjectKey("", id));
    return subject == null
        ? new Producer(sharedKey, "", epoch, sequence, 0)
        : new Producer(computeSubjectKey(subject, id), sharedKey, epoch, sequence, 0);
  }

  public Producer withAnnouncedBytes(long bytes) {
    return new Producer(key, sharedKey, epoch, sequence, bytes);
  }

  /** Returns the first 128 bits of a SHA-256 digest, in URL-safe base64. */
  public static String computeDigest(String subject, String id) {
    try {
      byte[] digest =
          MessageDigest.getInstance("SHA-256")
              .digest(ByteWriter.encode(writer -> writer.writeString(subject).writeString(id)));
      return Base64.getUrlEncoder()
          .withoutPadding()
          .encodeToString(Arrays.copyOf(digest, DIGEST_BYTES));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }

  private static String computeSubjectKey(String subject, String id) {
    return SUBJECT_PREFIX + computeDigest(subject, id);
  }

  /** Throws {@link IllegalArgumentException} if a component is out of range. */
  void validate() {
    checkArgument(
        (key.startsWith(SUBJECT_PREFIX) || key.startsWith(SHARED_PREFIX))
            && (sharedKey.isEmpty() || sharedKey.startsWith(SHARED_PREFIX)),
        "a producer's keys must come from Producer.of");
    Limits.checkLimit(
        "producer key length",
        Math.max(key.length(), sharedKey.length()),
        SHARED_PREFIX.length() + MAX_PLAIN_ID_LENGTH);
    checkArgument(
        Math.min(epoch, sequence) >= 0 && Math.max(epoch, sequence) <= MAX_NUMBER,
        "producer epoch=%d and sequence=%d are not both from 0 to %d",
        epoch,
        sequence,
        MAX_NUMBER);
    Limits.checkMinimum("announcedBytes", announcedBytes, 0);
    Limits.checkLimit("announcedBytes", announcedBytes, MAX_NUMBER);
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(key).writeString(sharedKey).writeVarLong(epoch).writeVarLong(sequence);
    if (writer.getVersion() >= 4) {
      writer.writeVarLong(announcedBytes);
    }
  }

  static Producer readFrom(ByteReader reader) {
    return new Producer(
        reader.readString(),
        reader.readString(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.getVersion() >= 4 ? reader.readVarLong() : 0);
  }
}
