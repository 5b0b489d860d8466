package io.gemlog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Iterates over encoded pairs of a key and a value. Keys are ordered by their UTF-8 bytes. */
final class PropertyCursor {
  private final byte[] pairs;
  private final ByteReader reader;
  private int pairStart;
  private int keyStart;
  private int keyEnd;
  private int valueStart;

  PropertyCursor(byte[] pairs) {
    this.pairs = pairs;
    this.reader = new ByteReader(pairs);
    skipPair();
  }

  /** Returns a cursor over one pair. */
  static PropertyCursor of(String key, String value) {
    Checks.checkWellFormed("property key", key);
    Checks.checkWellFormed("property value", value);
    return new PropertyCursor(
        ByteWriter.encode(writer -> writer.writeString(key).writeString(value)));
  }

  boolean hasPair() {
    return pairStart < pairs.length;
  }

  void skipPair() {
    pairStart = reader.getOffset();
    if (hasPair()) {
      keyStart = reader.skipBytes(reader.readVarInt());
      keyEnd = reader.getOffset();
      valueStart = reader.skipBytes(reader.readVarInt());
    }
  }

  /** Writes the current pair, and moves to the next. */
  void copyPair(ByteWriter writer) {
    writer.writeRawBytes(pairs, pairStart, getPairBytes());
    skipPair();
  }

  int compareKeys(PropertyCursor other) {
    return Arrays.compareUnsigned(
        pairs, keyStart, keyEnd, other.pairs, other.keyStart, other.keyEnd);
  }

  /** Returns whether there is a pair, with a key below that of {@code end} unless that is null. */
  boolean isBefore(@Nullable PropertyCursor end) {
    return hasPair() && (end == null || compareKeys(end) < 0);
  }

  boolean hasSameValue(PropertyCursor other) {
    return Arrays.equals(
        pairs, valueStart, getPairEnd(), other.pairs, other.valueStart, other.getPairEnd());
  }

  boolean isValidText() {
    return isUtf8(keyStart, keyEnd) && isUtf8(valueStart, getPairEnd());
  }

  int getPairBytes() {
    return getPairEnd() - pairStart;
  }

  int getValueBytes() {
    return getPairEnd() - valueStart;
  }

  String getKey() {
    return new String(pairs, keyStart, keyEnd - keyStart, UTF_8);
  }

  String getValue() {
    return new String(pairs, valueStart, getValueBytes(), UTF_8);
  }

  private int getPairEnd() {
    return reader.getOffset();
  }

  private boolean isUtf8(int start, int end) {
    for (int index = start; index < end; index++) {
      if (pairs[index] < 0) {
        byte[] encoded = new String(pairs, index, end - index, UTF_8).getBytes(UTF_8);
        return Arrays.equals(pairs, index, end, encoded, 0, encoded.length);
      }
    }
    return true;
  }
}
