package io.gemlog.protocol.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A growable output buffer. Fixed-width integers are little-endian; variable-length are LEB128. */
public final class ByteWriter {
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Receives consecutive ranges of an encoding, each valid only during the call. */
  public interface Sink {
    void writeBytes(byte[] array, int offset, int length);
  }

  /** Supplies the arrays of a growing writer. */
  public interface Allocator {
    /**
     * Returns an array of at least {@code length} bytes, with any contents. The writer copies
     * {@code previous} into it at once, and does not use {@code previous} afterwards.
     */
    byte[] replaceArray(byte[] previous, int length);
  }

  /** The bit of each byte that says that a variable-length integer continues. */
  static final long CONTINUATION_BITS = 0x8080808080808080L;

  private static final int STREAM_BUFFER_BYTES = 256;

  private final Allocator allocator;
  private @Nullable Sink sink;
  private byte[] array;
  private int size;
  private int version = 1;

  public ByteWriter(int initialCapacity) {
    this(new byte[initialCapacity], (previous, length) -> new byte[length]);
  }

  /** Starts empty, and overwrites {@code array}. */
  public ByteWriter(byte[] array, Allocator allocator) {
    this.array = array;
    this.allocator = allocator;
  }

  /** Returns the bytes that {@code encoder} writes, in version 1 unless it sets another. */
  public static byte[] encode(Consumer<ByteWriter> encoder) {
    return encode(1, encoder);
  }

  /** Returns the bytes that {@code encoder} writes in {@code version}. */
  public static byte[] encode(int version, Consumer<ByteWriter> encoder) {
    ByteWriter writer = new ByteWriter(128).setVersion(version);
    encoder.accept(writer);
    return Arrays.copyOf(writer.array, writer.size);
  }

  /**
   * Passes the bytes that {@code encoder} writes to {@code sink}, in constant memory. The encoder
   * may only call the methods that append a value.
   */
  public static void stream(Consumer<ByteWriter> encoder, Sink sink) {
    ByteWriter writer = new ByteWriter(STREAM_BUFFER_BYTES);
    writer.sink = sink;
    encoder.accept(writer);
    writer.drainTo(sink);
  }

  /** Returns the number of bytes that {@link #writeVarLong} writes for {@code value}. */
  public static int getVarLongSize(long value) {
    return (Long.SIZE + 6 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }

  /** Returns the backing array, valid up to {@link #getSize} and until the next write. */
  public byte[] getArray() {
    return array;
  }

  /** Returns the protocol version whose fields an encoder must write, initially 1. */
  public int getVersion() {
    return version;
  }

  public ByteWriter setVersion(int version) {
    this.version = version;
    return this;
  }

  public int getSize() {
    return size;
  }

  /** Discards everything after the first {@code newSize} bytes. */
  public void truncate(int newSize) {
    size = Objects.checkIndex(newSize, size + 1);
  }

  /** Advances by {@code length} bytes, which keep the contents of the backing array. */
  public void skipBytes(int length) {
    ensureCapacity(length);
    size += length;
  }

  public ByteWriter writeByte(int value) {
    ensureCapacity(1);
    array[size++] = (byte) value;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  /** Writes the ordinal, so the order of the enum's constants is part of the format. */
  @SuppressWarnings("EnumOrdinal")
  public ByteWriter writeEnum(Enum<?> value) {
    return writeByte(value.ordinal());
  }

  public ByteWriter writeInt(int value) {
    ensureCapacity(Integer.BYTES);
    setInt(size, value);
    size += Integer.BYTES;
    return this;
  }

  /** Overwrites the four bytes at {@code offset}. */
  public void setInt(int offset, int value) {
    INTS.set(array, offset, value);
  }

  public ByteWriter writeLong(long value) {
    ensureCapacity(Long.BYTES);
    LONGS.set(array, size, value);
    size += Long.BYTES;
    return this;
  }

  /** Writes a non-negative {@code value} in 1 to 9 bytes. It may overwrite 7 bytes after those. */
  public ByteWriter writeVarLong(long value) {
    if (value >>> 7 == 0 && size < array.length) {
      array[size++] = (byte) value;
      return this;
    }
    return writeLongerVarLong(value);
  }

  /** It is separate so that the compiler inlines the case of one byte everywhere. */
  private ByteWriter writeLongerVarLong(long value) {
    if (value >>> (7 * Long.BYTES) == 0 && array.length - size >= Long.BYTES) {
      long groups = splitGroups(value);
      int lastByteIndex = (Long.SIZE - 1 - Long.numberOfLeadingZeros(groups | 1)) / Byte.SIZE;
      LONGS.set(array, size, groups | (CONTINUATION_BITS & ~(-1L << (Byte.SIZE * lastByteIndex))));
      size += lastByteIndex + 1;
      return this;
    }
    ensureCapacity(getVarLongSize(value));
    byte[] target = array;
    int offset = size;
    for (; (value & ~0x7fL) != 0; value >>>= 7) {
      target[offset++] = (byte) (value | 0x80);
    }
    target[offset] = (byte) value;
    size = offset + 1;
    return this;
  }

  /** Puts 7 bits of {@code value} in each byte, without a branch that depends on their number. */
  private static long splitGroups(long value) {
    long quads = (value & 0x000000000fffffffL) | (value & 0x00fffffff0000000L) << 4;
    long pairs = (quads & 0x00003fff00003fffL) | (quads & 0x0fffc0000fffc000L) << 2;
    return (pairs & 0x007f007f007f007fL) | (pairs & 0x3f803f803f803f80L) << 1;
  }

  /** Writes the length of {@code bytes}, then the bytes. */
  public ByteWriter writeBytes(byte[] bytes) {
    return writeVarLong(bytes.length).writeRawBytes(bytes, 0, bytes.length);
  }

  public ByteWriter writeRawBytes(byte[] bytes, int offset, int length) {
    if (sink != null && length > array.length - size) {
      drainTo(sink);
      sink.writeBytes(bytes, offset, length);
      return this;
    }
    ensureCapacity(length);
    System.arraycopy(bytes, offset, array, size, length);
    size += length;
    return this;
  }

  public ByteWriter writeString(String text) {
    return writeBytes(text.getBytes(UTF_8));
  }

  public <T> ByteWriter writeList(Collection<T> elements, BiConsumer<T, ByteWriter> encoder) {
    writeVarLong(elements.size());
    for (T element : elements) {
      encoder.accept(element, this);
    }
    return this;
  }

  public <T> ByteWriter writeNullable(@Nullable T value, BiConsumer<T, ByteWriter> encoder) {
    writeBoolean(value != null);
    if (value != null) {
      encoder.accept(value, this);
    }
    return this;
  }

  private void ensureCapacity(int additionalBytes) {
    if (additionalBytes > array.length - size) {
      if (sink == null) {
        growArray(additionalBytes);
      } else {
        drainTo(sink);
      }
    }
  }

  private void drainTo(Sink target) {
    target.writeBytes(array, 0, size);
    size = 0;
  }

  private void growArray(int additionalBytes) {
    // Without the eighth, the field after a long value would double the array again.
    int capacity = Math.max(size + additionalBytes + additionalBytes / 8, array.length * 2);
    byte[] larger = allocator.replaceArray(array, capacity);
    System.arraycopy(array, 0, larger, 0, size);
    array = larger;
  }
}
