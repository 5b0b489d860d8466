package io.gemlog.protocol;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * Names the logs in which a salvage stores the entries that it can neither prove nor refute. Such a
 * name is a <i>stem</i>, {@link #INFIX} and 16 hexadecimal digits. The stem is the name of the
 * original log, truncated if necessary. The digits place the name in that log's shard. This
 * function is part of the disk format. See journal/unconfirmed-records.md.
 */
public final class UnconfirmedLogNames {
  public static final String INFIX = ".unconfirmed-";

  private static final byte[] INFIX_BYTES = INFIX.getBytes(US_ASCII);
  private static final int DIGIT_COUNT = 2 * Long.BYTES;
  private static final int SUFFIX_BYTES = INFIX_BYTES.length + DIGIT_COUNT;

  private UnconfirmedLogNames() {}

  /**
   * Returns the name of one run of consecutive entries. It takes {@code shardCount} hashes on
   * average.
   *
   * @param salvageIndex the number of the shard's earlier salvages
   * @param partIndex the number of runs that this salvage has stored for {@code log} before
   */
  public static LogName createName(LogName log, int salvageIndex, int partIndex, int shardCount) {
    byte[] source = log.getBytes();
    int stemBytes = Math.min(getStemBytes(log), Limits.MAX_NAME_BYTES - SUFFIX_BYTES);
    while (stemBytes < source.length && isContinuationByte(source[stemBytes])) {
      stemBytes--;
    }
    byte[] bytes = Arrays.copyOf(source, stemBytes + SUFFIX_BYTES);
    System.arraycopy(INFIX_BYTES, 0, bytes, stemBytes, INFIX_BYTES.length);
    // The hash distinguishes logs with one truncated stem. No search reaches the next part's range.
    long number = log.getHash() + ((long) salvageIndex << 48) + ((long) partIndex << 24);
    while (true) {
      byte[] digits = HexFormat.of().toHexDigits(number++).getBytes(US_ASCII);
      System.arraycopy(digits, 0, bytes, bytes.length - DIGIT_COUNT, DIGIT_COUNT);
      LogName name = LogName.wrap(bytes);
      if (name.getShard(shardCount) == log.getShard(shardCount)) {
        return name;
      }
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

  public static boolean isUnconfirmedLog(LogName name) {
    return getStemBytes(name) < name.getBytes().length;
  }

  private static boolean isContinuationByte(byte value) {
    return (value & 0xc0) == 0x80;
  }
}
