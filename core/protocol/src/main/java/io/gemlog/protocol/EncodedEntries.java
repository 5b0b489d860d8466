package io.gemlog.protocol;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An immutable list of entries in the encoding of {@link Entry#writeTo}, so that a server passes a
 * page from the storage to a connection without an object per entry. {@link #get} decodes a copy.
 */
public final class EncodedEntries extends AbstractList<Entry> implements RandomAccess {
  private static final int MAX_HEADER_BYTES = 22;

  private final byte[] array;

  /** For each entry of the array, and for its end: the offset, above the cost of all before it. */
  private final long[] bounds;

  private final int fromIndex;
  private final int toIndex;

  /** Each delivery of a list tests this several times. It is 0 in an empty list. */
  private final long firstNumber;

  private EncodedEntries(
      byte[] array, long[] bounds, int fromIndex, int toIndex, long firstNumber) {
    this.array = array;
    this.bounds = bounds;
    this.fromIndex = fromIndex;
    this.toIndex = toIndex;
    this.firstNumber = firstNumber;
  }

  /** Returns one entry whose data is {@code length} bytes of {@code data} from {@code offset}. */
  public static EncodedEntries ofEntry(
      long number, long timestampMillis, byte[] data, int offset, int length) {
    ByteWriter writer = new ByteWriter(length + MAX_HEADER_BYTES);
    writeEntry(number, timestampMillis, data, offset, length, writer);
    long[] bounds = {0, encodeBound(writer.getSize(), length + Entry.OVERHEAD_BYTES)};
    return new EncodedEntries(writer.getArray(), bounds, 0, 1, number);
  }

  private static void writeEntry(
      long number, long timestampMillis, byte[] data, int offset, int length, ByteWriter writer) {
    writer.writeVarLong(number).writeLong(timestampMillis);
    writer.writeVarLong(length).writeRawBytes(data, offset, length);
  }

  private static long encodeBound(int offset, int costBytes) {
    return (long) offset << Integer.SIZE | costBytes;
  }

  /** Returns {@code entries} in arrays that take no more memory than their cost. */
  public static EncodedEntries copyOf(List<Entry> entries) {
    Builder builder = new Builder((int) Entry.getCostBytes(entries));
    for (Entry entry : entries) {
      builder.addEntry(
          entry.number(), entry.timestampMillis(), entry.data(), 0, entry.data().length);
    }
    EncodedEntries built = builder.build();
    return new EncodedEntries(
        Arrays.copyOf(built.array, built.getLengthBytes()),
        Arrays.copyOf(built.bounds, built.size() + 1),
        0,
        built.size(),
        built.firstNumber);
  }

  /** Writes any list of entries, as {@link ByteWriter#writeList} does. */
  public static void writeList(List<Entry> entries, ByteWriter writer) {
    if (entries instanceof EncodedEntries encoded) {
      writer
          .writeVarLong(encoded.size())
          .writeRawBytes(encoded.array, encoded.getOffset(0), encoded.getLengthBytes());
    } else {
      writer.writeList(entries, Entry::writeTo);
    }
  }

  @Override
  public int size() {
    return toIndex - fromIndex;
  }

  @Override
  public Entry get(int index) {
    int start = getOffset(Objects.checkIndex(index, size()));
    return Entry.readFrom(new ByteReader(array, start, getOffset(index + 1) - start));
  }

  /** Returns a view, which shares the array. */
  @Override
  public EncodedEntries subList(int from, int to) {
    Objects.checkFromToIndex(from, to, size());
    long number =
        from == to
            ? 0
            : new ByteReader(array, getOffset(from), getOffset(to) - getOffset(from)).readVarLong();
    return new EncodedEntries(array, bounds, fromIndex + from, fromIndex + to, number);
  }

  long getFirstNumber() {
    Objects.checkIndex(0, size());
    return firstNumber;
  }

  private int getLengthBytes() {
    return getOffset(size()) - getOffset(0);
  }

  int getCostBytes() {
    return (int) bounds[toIndex] - (int) bounds[fromIndex];
  }

  private int getOffset(int index) {
    return (int) (bounds[fromIndex + index] >>> Integer.SIZE);
  }

  /** Collects entries whose cost is below 2 GiB. */
  public static final class Builder {
    private final ByteWriter writer;
    private long[] bounds = new long[2];
    private int count;
    private long firstNumber;

    public Builder(int initialCapacityBytes) {
      writer = new ByteWriter(initialCapacityBytes);
    }

    /** Adds an entry whose data is {@code length} bytes of {@code data} from {@code offset}. */
    public void addEntry(long number, long timestampMillis, byte[] data, int offset, int length) {
      writeEntry(number, timestampMillis, data, offset, length, writer);
      firstNumber = count == 0 ? number : firstNumber;
      if (count + 1 == bounds.length) {
        bounds = Arrays.copyOf(bounds, 4 * bounds.length);
      }
      int costBytes = Math.addExact(getCostBytes(), length + Entry.OVERHEAD_BYTES);
      bounds[++count] = encodeBound(writer.getSize(), costBytes);
    }

    public int getCostBytes() {
      return (int) bounds[count];
    }

    public EncodedEntries build() {
      return new EncodedEntries(writer.getArray(), bounds, 0, count, firstNumber);
    }
  }
}
