package io.gemlog.check.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.gemlog.check.history.ObservedEntry;
import io.gemlog.check.history.Request.Append;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;

/** Derives the bytes of an entry from its value, so that a reader can verify every byte. */
final class Payloads {
  private static final int HEADER_BYTES = EntrySizes.MIN_ENTRY_BYTES;

  private Payloads() {}

  static int getSizeBytes(long value) {
    return EntrySizes.ofValue(value).pickSize(new SplittableRandom(value));
  }

  /** Encodes each entry on access, so that a batch with too many costs nothing. */
  static List<byte[]> encodeBatch(Append append) {
    return new AbstractList<>() {
      @Override
      public byte[] get(int index) {
        return encodeValue(append.firstValue() + Objects.checkIndex(index, size()));
      }

      @Override
      public int size() {
        return append.entryCount();
      }
    };
  }

  /** Returns the value that {@code data} encodes, or {@link ObservedEntry#CORRUPT}. */
  static long decodeValue(byte[] data) {
    try {
      long value = HexFormat.fromHexDigitsToLong(new String(data, 0, HEADER_BYTES, US_ASCII));
      return Arrays.equals(data, encodeValue(value)) ? value : ObservedEntry.CORRUPT;
    } catch (IllegalArgumentException | IndexOutOfBoundsException malformedHeader) {
      return ObservedEntry.CORRUPT;
    }
  }

  static byte[] encodeValue(long value) {
    byte[] data = new byte[getSizeBytes(value)];
    new SplittableRandom(~value).nextBytes(data);
    byte[] header = HexFormat.of().toHexDigits(value).getBytes(US_ASCII);
    System.arraycopy(header, 0, data, 0, HEADER_BYTES);
    return data;
  }
}
