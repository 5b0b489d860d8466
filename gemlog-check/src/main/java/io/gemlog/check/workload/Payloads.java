package io.gemlog.check.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.gemlog.check.history.ObservedEntry;
import io.gemlog.check.history.Request.Append;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** Derives the bytes of an entry from its value, so that a reader can verify every byte. */
final class Payloads {
  private static final int HEADER_BYTES = EntrySizes.MIN_ENTRY_BYTES;

  private Payloads() {}

  static int getSizeBytes(long value) {
    return EntrySizes.ofValue(value).pickSize(new SplittableRandom(value));
  }

  static List<byte[]> encodeBatch(Append append) {
    return LongStream.range(append.firstValue(), append.firstValue() + append.entryCount())
        .mapToObj(Payloads::encodeValue)
        .toList();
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
