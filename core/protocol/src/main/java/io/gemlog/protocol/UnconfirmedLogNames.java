package io.gemlog.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Names the logs in which a salvage stores the entries that it can neither prove nor refute. Such a
 * name is a <i>stem</i>, {@link #INFIX} and 16 hexadecimal digits. The stem is the name of the
 * original log, truncated if necessary. The digits place the name in that log's shard, whatever is
 * split later. This function is part of the disk format. See journal/unconfirmed-records.md.
 */
public final class UnconfirmedLogNames {
  public static final String INFIX = ".unconfirmed-";

  private static final byte[] INFIX_BYTES = INFIX.getBytes(US_ASCII);
  private static final int DIGIT_COUNT = 2 * Long.BYTES;
  private static final int SUFFIX_BYTES = INFIX_BYTES.length + DIGIT_COUNT;
  private static final int MAX_CHARACTER_BYTES = 4;

  private UnconfirmedLogNames() {}

  /**
   * Returns the name of one run of consecutive entries. It takes {@code maxShardCount} hashes on
   * average.
   *
   * @param salvageIndex the number of the shard's earlier salvages
   * @param partIndex the number of runs that this salvage has stored for {@code log} before
   * @param maxShardCount the cluster's {@link io.gemlog.protocol.cluster.ShardMap#getMaxShardCount}
   */
  public static LogName createName(
      LogName log, int salvageIndex, int partIndex, int maxShardCount) {
    byte[] source = log.getBytes();
    int stemBytes = Math.min(getStemBytes(log), Limits.MAX_NAME_BYTES - SUFFIX_BYTES);
    while (stemBytes < source.length && isContinuationByte(source[stemBytes])) {
      stemBytes--;
    }
    byte[] bytes = Arrays.copyOf(source, stemBytes + SUFFIX_BYTES);
    System.arraycopy(INFIX_BYTES, 0, bytes, stemBytes, INFIX_BYTES.length);
    // The hash distinguishes logs with one truncated stem. No search reaches the next part's range.
    long number = log.getHash() + ((long) salvageIndex << 48) + ((long) partIndex << 24);
    int prefixBytes = (bytes.length - DIGIT_COUNT) / Long.BYTES * Long.BYTES;
    long prefixState = LogName.beginHash(bytes, prefixBytes);
    HashRange range = HashRange.ofIndex(log.getRangeIndex(maxShardCount), maxShardCount);
    writeDigits(bytes, number, /* changedBits= */ -1);
    while (!range.containsHash(
        LogName.finishHash(bytes, prefixBytes, prefixState) >>> Integer.SIZE)) {
      writeDigits(bytes, number + 1, number ^ (number + 1));
      number++;
    }
    return LogName.wrap(bytes);
  }

  /** Ends {@code bytes} with {@code number}, of which only {@code changedBits} are new. */
  private static void writeDigits(byte[] bytes, long number, long changedBits) {
    for (int index = 0; index < DIGIT_COUNT && changedBits >>> (4 * index) != 0; index++) {
      bytes[bytes.length - 1 - index] =
          (byte) Character.forDigit((int) (number >>> (4 * index)) & 0xf, 16);
    }
  }

  /** Returns the length of the stem of {@code name}, or its whole length if it has no such form. */
  public static int getStemBytes(LogName name) {
    byte[] bytes = name.getBytes();
    int stemBytes = bytes.length - SUFFIX_BYTES;
    int digitOffset = bytes.length - DIGIT_COUNT;
    if (stemBytes <= 0
        || !Arrays.equals(bytes, stemBytes, digitOffset, INFIX_BYTES, 0, INFIX_BYTES.length)) {
      return bytes.length;
    }
    for (int index = digitOffset; index < bytes.length; index++) {
      if (!HexFormat.isHexDigit(bytes[index])) {
        return bytes.length;
      }
    }
    return stemBytes;
  }

  /** Returns the original log of {@code name}, or null if it has none or a truncated stem. */
  public static @Nullable LogName findOriginal(LogName name) {
    int stemBytes = getStemBytes(name);
    return isUnconfirmedLog(name)
            && stemBytes + SUFFIX_BYTES <= Limits.MAX_NAME_BYTES - MAX_CHARACTER_BYTES
        ? LogName.wrap(Arrays.copyOf(name.getBytes(), stemBytes))
        : null;
  }

  public static boolean isUnconfirmedLog(LogName name) {
    return getStemBytes(name) < name.getBytes().length;
  }

  private static boolean isContinuationByte(byte value) {
    return (value & 0xc0) == 0x80;
  }
}
