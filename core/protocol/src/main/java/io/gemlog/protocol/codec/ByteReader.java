package io.gemlog.protocol.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link ByteWriter} wrote. Every method throws {@link MalformedDataException} on
 * invalid input, and none allocates more than the remaining input justifies.
 */
public final class ByteReader {
  private final byte[] array;
  private final int limit;
  private int offset;
  private int version = 1;
  private int remainingListElements = Integer.MAX_VALUE;

  public ByteReader(byte[] array) {
    this(array, 0, array.length);
  }

  public ByteReader(byte[] array, int offset, int length) {
    this.array = array;
    this.offset = offset;
    this.limit = offset + length;
  }

  /** Returns the index in the backing array of the next byte. */
  public int getOffset() {
    return offset;
  }

  /** Returns the protocol version whose fields a decoder must read, initially 1. */
  public int getVersion() {
    return version;
  }

  public ByteReader setVersion(int version) {
    this.version = version;
    return this;
  }

  /**
   * Limits the total size of the lists that follow, whose objects take far more than their bytes.
   */
  public ByteReader limitListElements(int count) {
    remainingListElements = count;
    return this;
  }

  public int getRemainingBytes() {
    return limit - offset;
  }

  public boolean hasRemaining() {
    return offset < limit;
  }

  public byte[] readRemainingBytes() {
    return Arrays.copyOfRange(array, skipBytes(limit - offset), limit);
  }

  public byte[] peekRemainingBytes() {
    return Arrays.copyOfRange(array, offset, limit);
  }

  /** Verifies that all input has been read. */
  public void checkEnd() {
    if (hasRemaining()) {
      throw new MalformedDataException("unexpected trailing bytes: count=" + (limit - offset));
    }
  }

  /** Advances by {@code length} bytes and returns the offset of the first. */
  public int skipBytes(int length) {
    checkRemaining(length);
    int start = offset;
    offset += length;
    return start;
  }

  /** Returns the next byte, unsigned. */
  public int readByte() {
    return array[skipBytes(1)] & 0xff;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public <E extends Enum<E>> E readEnum(E[] constants) {
    int ordinal = readByte();
    if (ordinal >= constants.length) {
      throw new MalformedDataException(
          "unknown " + constants[0].getDeclaringClass().getSimpleName() + " ordinal=" + ordinal);
    }
    return constants[ordinal];
  }

  public int readInt() {
    return (int) ByteWriter.INTS.get(array, skipBytes(Integer.BYTES));
  }

  public long readLong() {
    return (long) ByteWriter.LONGS.get(array, skipBytes(Long.BYTES));
  }

  /** Reads a non-negative variable-length integer. */
  public long readVarLong() {
    int start = offset;
    if (start < limit && array[start] >= 0) {
      offset = start + 1;
      return array[start];
    }
    return readLongerVarLong();
  }

  /** It is separate so that the compiler inlines the case of one byte everywhere. */
  private long readLongerVarLong() {
    if (limit - offset >= Long.BYTES) {
      long word = (long) ByteWriter.LONGS.get(array, offset);
      long lastByteFlags = ~word & ByteWriter.CONTINUATION_BITS;
      if (lastByteFlags != 0) {
        offset += Long.numberOfTrailingZeros(lastByteFlags) / Byte.SIZE + 1;
        return joinGroups(word & (lastByteFlags ^ (lastByteFlags - 1)));
      }
    }
    long value = 0;
    for (int shift = 0; shift < Long.SIZE - 1; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7f) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("variable-length integer exceeds 63 bits");
  }

  /** Concatenates the low 7 bits of each byte, without a branch that depends on their number. */
  private static long joinGroups(long word) {
    long pairs = (word & 0x007f007f007f007fL) | (word & 0x7f007f007f007f00L) >>> 1;
    long quads = (pairs & 0x00003fff00003fffL) | (pairs & 0x3fff00003fff0000L) >>> 2;
    return (quads & 0x000000000fffffffL) | (quads & 0x0fffffff00000000L) >>> 4;
  }

  public int readVarInt() {
    long value = readVarLong();
    if (value > Integer.MAX_VALUE) {
      throw new MalformedDataException("value=" + value + " exceeds 31 bits");
    }
    return (int) value;
  }

  /** Reads the number of elements that follow, each of at least one byte. */
  public int readCount() {
    int count = readVarInt();
    checkRemaining(count);
    return count;
  }

  public byte[] readBytes() {
    int start = skipBytes(readVarInt());
    return Arrays.copyOfRange(array, start, offset);
  }

  /** Returns the bytes that {@code decoder} consumes. */
  public byte[] readEncoding(Consumer<ByteReader> decoder) {
    int start = offset;
    decoder.accept(this);
    return Arrays.copyOfRange(array, start, offset);
  }

  /** Skips what {@link #readBytes} would return and returns true, if it equals {@code expected}. */
  public boolean skipIfEqual(byte[] expected) {
    int originalOffset = offset;
    int start = skipBytes(readVarInt());
    boolean equal = Arrays.equals(array, start, offset, expected, 0, expected.length);
    offset = equal ? offset : originalOffset;
    return equal;
  }

  public String readString() {
    int start = skipBytes(readVarInt());
    return new String(array, start, offset - start, UTF_8);
  }

  public <T> List<T> readList(Function<ByteReader, T> decoder) {
    int count = readCount();
    if (count > remainingListElements) {
      throw new MalformedDataException(
          "list elements=" + count + " exceeds the limit of " + remainingListElements);
    }
    remainingListElements -= count;
    List<T> elements = new ArrayList<>(count);
    for (int index = 0; index < count; index++) {
      elements.add(decoder.apply(this));
    }
    return elements;
  }

  public <T> @Nullable T readNullable(Function<ByteReader, T> decoder) {
    return readBoolean() ? decoder.apply(this) : null;
  }

  private void checkRemaining(int length) {
    if (length > limit - offset) {
      throw createTruncationException(length);
    }
  }

  private MalformedDataException createTruncationException(int length) {
    return new MalformedDataException(
        "truncated input: length=" + length + " exceeds remainingBytes=" + (limit - offset));
  }
}
