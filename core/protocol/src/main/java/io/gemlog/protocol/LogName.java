package io.gemlog.protocol;

import static io.gemlog.protocol.Checks.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The name of a log: 1 to 512 bytes of UTF-8 without control characters.
 *
 * <p>Names are ordered by unsigned hash, then by bytes, which makes a shard a contiguous range.
 */
public final class LogName implements Comparable<LogName> {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Starts the name of a slot, followed by its index in hexadecimal and the name of its log. */
  private static final byte SLOT_MARKER = 1;

  private static final int SLOT_PREFIX_BYTES = 5;

  private final byte[] bytes;
  private final long hash;

  /** Threads may race to set this, which is safe because it is immutable and names its key. */
  private @Nullable KeyedHash keyedHash;

  /** A hash of a name under a secret {@code key}. */
  public record KeyedHash(Object key, long high, int low) {}

  private LogName(byte[] bytes) {
    this.bytes = bytes;
    long ownHash = computeHash(bytes);
    this.hash = isSlot() ? computeHash(getOwnerBytes()) >>> 32 << 32 | ownHash >>> 32 : ownHash;
  }

  /** Returns the name for {@code text}, or throws {@link IllegalArgumentException}. */
  public static LogName of(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    LogName name = new LogName(bytes);
    name.validate();
    Checks.checkWellFormed("log name", text);
    return name;
  }

  /** Wraps {@code bytes} without copying or validating them. */
  public static LogName wrap(byte[] bytes) {
    return new LogName(bytes);
  }

  /** Throws {@link IllegalArgumentException} unless the bytes form a legal name. */
  public void validate() {
    checkArgument(bytes.length > 0, "log name is empty");
    Limits.checkLimit("log name bytes", bytes.length, Limits.MAX_NAME_BYTES);
    boolean ascii = true;
    for (byte value : bytes) {
      ascii &= value >= 0;
      if ((value >= 0 && value < ' ') || value == 0x7f) {
        throw new IllegalArgumentException(
            String.format("log name contains control character U+%04X", value));
      }
    }
    checkArgument(
        ascii || Arrays.equals(bytes, toString().getBytes(UTF_8)), "log name is not valid UTF-8");
  }

  /** Returns the UTF-8 bytes, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  public boolean startsWith(byte[] prefix) {
    return prefix.length <= bytes.length
        && Arrays.equals(bytes, 0, prefix.length, prefix, 0, prefix.length);
  }

  public long getHash() {
    return hash;
  }

  /**
   * Returns the name of a hidden log that holds one snapshot of this log. No client can use it. Its
   * hash has the same upper 32 bits, so it is in this log's shard at every shard count.
   */
  public LogName getSlotName(int slotIndex) {
    return new LogName(
        ByteBuffer.allocate(SLOT_PREFIX_BYTES + bytes.length)
            .put(SLOT_MARKER)
            .put(HexFormat.of().toHexDigits((short) slotIndex).getBytes(UTF_8))
            .put(bytes)
            .array());
  }

  public boolean isSlot() {
    return bytes.length > SLOT_PREFIX_BYTES && bytes[0] == SLOT_MARKER;
  }

  /** Returns the index of this slot. */
  public int getSlotIndex() {
    return HexFormat.fromHexDigits(new String(bytes, 1, SLOT_PREFIX_BYTES - 1, UTF_8));
  }

  /** Returns the log that this slot belongs to, or this name if it is not a slot. */
  public LogName getOwner() {
    return isSlot() ? new LogName(getOwnerBytes()) : this;
  }

  private byte[] getOwnerBytes() {
    return Arrays.copyOfRange(bytes, SLOT_PREFIX_BYTES, bytes.length);
  }

  /** Returns the upper 32 bits of the hash, which select the shard. */
  public long getRoutingHash() {
    return hash >>> Integer.SIZE;
  }

  /**
   * Returns which of {@code rangeCount} equal ranges of the routing hash has this name. That is its
   * shard only until a split.
   */
  public int getRangeIndex(int rangeCount) {
    return HashRange.computeIndex(getRoutingHash(), rangeCount);
  }

  /** Returns the latest argument of {@link #cacheKeyedHash} if it has {@code key}, or null. */
  @SuppressWarnings("ReferenceEquality")
  public @Nullable KeyedHash findKeyedHash(Object key) {
    KeyedHash cached = keyedHash;
    return cached != null && cached.key == key ? cached : null;
  }

  /** Spares the later steps of a request the hashing, and the cache miss of the bytes. */
  public void cacheKeyedHash(KeyedHash value) {
    keyedHash = value;
  }

  /** Returns a hash in which a client cannot cause collisions without knowing {@code seed}. */
  public long computeSeededHash(long seed) {
    return finishHash(bytes, 0, mixBits(seed) ^ beginHash(bytes, 0));
  }

  /** This function is part of the wire and disk formats: it decides the shard and the key order. */
  private static long computeHash(byte[] bytes) {
    return finishHash(bytes, 0, beginHash(bytes, 0));
  }

  /** Returns the state of the hash after {@code prefixBytes}, which is a multiple of 8. */
  static long beginHash(byte[] bytes, int prefixBytes) {
    return mixWords(bytes.length * 0x9e3779b97f4a7c15L, bytes, 0, prefixBytes);
  }

  private static long mixWords(long state, byte[] bytes, int startOffset, int endOffset) {
    long hash = state;
    for (int offset = startOffset; offset + Long.BYTES <= endOffset; offset += Long.BYTES) {
      hash = mixBits(hash ^ (long) LONGS.get(bytes, offset));
    }
    return hash;
  }

  /** Returns the hash of {@code bytes}, given the result of {@link #beginHash}. */
  static long finishHash(byte[] bytes, int prefixBytes, long state) {
    long hash = mixWords(state, bytes, prefixBytes, bytes.length);
    int remainderBits = Byte.SIZE * (bytes.length % Long.BYTES);
    return mixBits(
        hash ^ Long.rotateLeft(Long.reverseBytes(readTrailingBytes(bytes)), remainderBits));
  }

  /** Returns the 0 to 7 bytes after the last multiple of 8, as a little-endian number. */
  public long getTrailingBytes() {
    return readTrailingBytes(bytes);
  }

  private static long readTrailingBytes(byte[] bytes) {
    if (bytes.length >= Long.BYTES) {
      long lastWord = (long) LONGS.get(bytes, bytes.length - Long.BYTES);
      return lastWord >>> Byte.SIZE >>> (Byte.SIZE * (Long.BYTES - 1 - bytes.length % Long.BYTES));
    }
    long word = 0;
    for (int index = 0; index < bytes.length; index++) {
      word |= (bytes[index] & 0xffL) << (Byte.SIZE * index);
    }
    return word;
  }

  /** The SplitMix64 finalizer. */
  private static long mixBits(long value) {
    value = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    value = (value ^ (value >>> 27)) * 0x94d049bb133111ebL;
    return value ^ (value >>> 31);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeBytes(bytes);
  }

  public static LogName readFrom(ByteReader reader) {
    return new LogName(reader.readBytes());
  }

  @Override
  public int compareTo(LogName other) {
    int order = Long.compareUnsigned(hash, other.hash);
    return order != 0 ? order : Arrays.compareUnsigned(bytes, other.bytes);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LogName name && hash == name.hash && Arrays.equals(bytes, name.bytes);
  }

  @Override
  public int hashCode() {
    return (int) hash;
  }

  @Override
  public String toString() {
    return new String(bytes, UTF_8);
  }
}
