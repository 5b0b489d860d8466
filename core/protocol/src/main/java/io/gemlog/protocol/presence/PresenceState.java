package io.gemlog.protocol.presence;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The presence of one connection in one log.
 *
 * @param connectionId derived from a secret that only its owner knows
 * @param epoch rises each time the owner moves to another gateway or socket
 * @param subject of the owner's token, or empty on a cluster without credentials
 * @param value null if the connection has left. Nobody may modify it
 * @param sequence orders the values of one epoch, from 1 on. It needs version 4, and is 0 without
 */
public record PresenceState(
    long connectionId, long epoch, String subject, byte @Nullable [] value, long sequence) {
  public static final int MAX_VALUE_BYTES = 4 << 10;

  /** Covers the id, the epoch, the sequence and the lengths. */
  private static final int FIELD_BYTES = 16;

  /** The state's objects and table entries, and those of one removal that is retained with it. */
  private static final int HEAP_OVERHEAD_BYTES = 512;

  public PresenceState(long connectionId, long epoch, String subject, byte @Nullable [] value) {
    this(connectionId, epoch, subject, value, /* sequence= */ 0);
  }

  public PresenceState toRemoval() {
    return new PresenceState(connectionId, epoch, "", null, sequence);
  }

  /** Returns about the size of the encoding. */
  public int getCostBytes() {
    return FIELD_BYTES + subject.length() + (value == null ? 0 : value.length);
  }

  /** Returns what a server charges for holding the state, which is 0 for a removal. */
  public int getHeapBytes() {
    return value == null ? 0 : HEAP_OVERHEAD_BYTES + getCostBytes();
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(connectionId).writeVarLong(epoch).writeString(subject);
    writer.writeNullable(value, (bytes, output) -> output.writeBytes(bytes));
    if (writer.getVersion() >= 4) {
      writer.writeVarLong(sequence);
    }
  }

  static PresenceState readFrom(ByteReader reader) {
    return new PresenceState(
        reader.readLong(),
        reader.readVarLong(),
        reader.readString(),
        reader.readNullable(ByteReader::readBytes),
        reader.getVersion() >= 4 ? reader.readVarLong() : 0);
  }
}
