package io.gemlog.verification.history;

import io.gemlog.protocol.WriteCondition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One call of an append, and what has been learned about it. Each payload names its append. */
public final class Append {
  /** A payload starts with the append's id, the entry's index, {@link #TAG_MARKER} and the tag. */
  static final int HEADER_BYTES = 2 * Integer.BYTES + 2 * Long.BYTES;

  private static final long TAG_MARKER = 0xa7c3_51e9_0d6b_f284L;

  final int id;
  final int clientId;
  final int entryCount;
  final long expectedLastEntryNumber;
  final @Nullable Append predecessor;
  final long lastEntryNumberAtCall;
  private final int fillerBytes;
  private final long tag;

  /** Zero until some answer shows where the append took effect. */
  long firstEntryNumber;

  boolean acknowledged;

  /**
   * The appends of one client, or of one producer, must take effect in the order of this number.
   */
  long rank;

  /** The conflict or rejection that the client reported, if any. */
  @Nullable Throwable definiteFailure;

  Append(
      String logName,
      int id,
      int clientId,
      int entryCount,
      int fillerBytes,
      long expectedLastEntryNumber,
      @Nullable Append predecessor,
      long lastEntryNumberAtCall) {
    this.tag = ((long) logName.hashCode() << Integer.SIZE) | id;
    this.id = id;
    this.rank = id;
    this.clientId = clientId;
    this.entryCount = entryCount;
    this.fillerBytes = fillerBytes;
    this.expectedLastEntryNumber = expectedLastEntryNumber;
    this.predecessor = predecessor;
    this.lastEntryNumberAtCall = lastEntryNumberAtCall;
  }

  public int getId() {
    return id;
  }

  /** Returns the value that identifies this append among those of all logs. */
  public long getTag() {
    return tag;
  }

  /** Returns the tag of each payload that {@code bytes} contain, in whatever framing. */
  public static List<Long> findTags(byte[] bytes) {
    List<Long> tags = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    for (int offset = 0; offset + 2 * Long.BYTES <= bytes.length; offset++) {
      if (bytes[offset] == (byte) (TAG_MARKER >>> 56) && buffer.getLong(offset) == TAG_MARKER) {
        tags.add(buffer.getLong(offset + Long.BYTES));
      }
    }
    return tags;
  }

  public List<byte[]> createPayloads() {
    return IntStream.range(0, entryCount).mapToObj(this::createPayload).toList();
  }

  byte[] createPayload(int index) {
    byte[] payload = new byte[HEADER_BYTES + fillerBytes];
    new SplittableRandom(((long) id << 32) + index).nextBytes(payload);
    ByteBuffer.wrap(payload).putInt(id).putInt(index).putLong(TAG_MARKER).putLong(tag);
    return payload;
  }

  boolean isConditional() {
    return expectedLastEntryNumber != WriteCondition.ANY_ENTRY_NUMBER;
  }

  @Override
  public String toString() {
    return "append(id=%d, client=%d, entryCount=%d, expectedLast=%d, firstEntryNumber=%d)"
        .formatted(id, clientId, entryCount, expectedLastEntryNumber, firstEntryNumber);
  }
}
