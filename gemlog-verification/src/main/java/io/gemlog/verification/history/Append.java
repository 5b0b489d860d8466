package io.gemlog.verification.history;

import io.gemlog.protocol.WriteCondition;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One call of an append, and what has been learned about it. Each payload names its append. */
public final class Append {
  static final int HEADER_BYTES = 2 * Integer.BYTES;

  final int id;
  final int clientId;
  final int entryCount;
  final long expectedLastEntryNumber;
  final @Nullable Append predecessor;
  final long lastEntryNumberAtCall;
  private final int fillerBytes;

  /** Zero until some answer shows where the append took effect. */
  long firstEntryNumber;

  boolean complete;
  boolean acknowledged;

  /** The conflict or rejection that the client reported, if any. */
  @Nullable Throwable definiteFailure;

  Append(
      int id,
      int clientId,
      int entryCount,
      int fillerBytes,
      long expectedLastEntryNumber,
      @Nullable Append predecessor,
      long lastEntryNumberAtCall) {
    this.id = id;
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

  public List<byte[]> createPayloads() {
    return IntStream.range(0, entryCount).mapToObj(this::createPayload).toList();
  }

  byte[] createPayload(int index) {
    byte[] payload = new byte[HEADER_BYTES + fillerBytes];
    new SplittableRandom(((long) id << 32) + index).nextBytes(payload);
    ByteBuffer.wrap(payload).putInt(id).putInt(index);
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
