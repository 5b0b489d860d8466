package io.gemlog.protocol;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;

/**
 * The names whose {@linkplain LogName#getRoutingHash routing hash} is in {@code [start, end)}. They
 * are consecutive in the order of {@link LogName}.
 */
public record HashRange(long start, long end) {
  public static final HashRange ALL = new HashRange(0, 1L << Integer.SIZE);

  /** Returns the range at {@code index} of {@code rangeCount} equal ones. */
  public static HashRange ofIndex(int index, int rangeCount) {
    return new HashRange(computeStart(index, rangeCount), computeStart(index + 1, rangeCount));
  }

  /** Returns the index of the one of {@code rangeCount} equal ranges with {@code routingHash}. */
  public static int computeIndex(long routingHash, int rangeCount) {
    return (int) ((routingHash * rangeCount) >>> Integer.SIZE);
  }

  private static long computeStart(long index, int rangeCount) {
    return ((index << Integer.SIZE) + rangeCount - 1) / rangeCount;
  }

  public boolean containsHash(long routingHash) {
    return routingHash >= start && routingHash < end;
  }

  public boolean containsName(LogName name) {
    return containsHash(name.getRoutingHash());
  }

  public boolean overlaps(HashRange other) {
    return start < other.end && other.start < end;
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(start).writeVarLong(end);
  }

  public static HashRange readFrom(ByteReader reader) {
    return new HashRange(reader.readVarLong(), reader.readVarLong());
  }
}
