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
  private static final int HEADER_BYTES = 16;
  private static final int MAX_SMALL_BYTES = 200;
  private static final int MAX_LARGE_BYTES = 100_000;
  private static final int ENTRIES_PER_LARGE_ENTRY = 2000;
  private static final long FIRST_BULK_VALUE = 1L << 48;

  private Payloads() {}

  /** Returns a value as unique as {@code value}, whose entry is always a large one. */
  static long toBulkValue(long value) {
    return FIRST_BULK_VALUE + value;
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
    SplittableRandom random = new SplittableRandom(value);
    boolean large = random.nextInt(ENTRIES_PER_LARGE_ENTRY) == 0 || value >= FIRST_BULK_VALUE;
    byte[] data =
        new byte[HEADER_BYTES + random.nextInt(large ? MAX_LARGE_BYTES : MAX_SMALL_BYTES)];
    random.nextBytes(data);
    byte[] header = HexFormat.of().toHexDigits(value).getBytes(US_ASCII);
    System.arraycopy(header, 0, data, 0, HEADER_BYTES);
    return data;
  }
}
