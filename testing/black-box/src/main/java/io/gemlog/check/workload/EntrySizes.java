package io.gemlog.check.workload;

import java.util.random.RandomGenerator;

/** A distribution of entry sizes. Each has its own range of values, so a value tells its size. */
enum EntrySizes {
  /** Small entries, and 1 in 2,000 medium ones. */
  USUAL(0),
  /** Up to 100 kB. */
  MEDIUM(1),
  /** From 100 kB to 1 MiB. A third is exactly that size, and a third just below. */
  LARGE(2),
  /** Small entries, and 1 in 5 large ones. */
  MIXED(3);

  static final int MAX_ENTRY_BYTES = 1 << 20;

  static final int MIN_ENTRY_BYTES = 16;
  static final int MIN_LARGE_BYTES = MIN_ENTRY_BYTES + 100_000;

  private static final int MIN_MEDIUM_BYTES = MIN_ENTRY_BYTES + 200;
  private static final int NEAR_LIMIT_BYTES = 4096;
  private static final int ENTRIES_PER_MEDIUM_ENTRY = 2000;
  private static final int ENTRIES_PER_LARGE_ENTRY = 5;
  private static final long VALUES_PER_RANGE = 1L << 48;

  final long firstValue;

  EntrySizes(int rangeIndex) {
    firstValue = rangeIndex * VALUES_PER_RANGE;
  }

  /** Throws {@link IllegalArgumentException} if no range has {@code value}. */
  static EntrySizes ofValue(long value) {
    for (EntrySizes sizes : values()) {
      if (value >= sizes.firstValue && value < sizes.firstValue + VALUES_PER_RANGE) {
        return sizes;
      }
    }
    throw new IllegalArgumentException("value=" + value + " is in no range of EntrySizes");
  }

  int pickSize(RandomGenerator random) {
    return switch (this) {
      case USUAL -> pickSmallSizeOr(MEDIUM, ENTRIES_PER_MEDIUM_ENTRY, random);
      case MIXED -> pickSmallSizeOr(LARGE, ENTRIES_PER_LARGE_ENTRY, random);
      case MEDIUM -> random.nextInt(MIN_ENTRY_BYTES, MIN_LARGE_BYTES);
      case LARGE ->
          switch (random.nextInt(3)) {
            case 0 -> MAX_ENTRY_BYTES;
            case 1 -> MAX_ENTRY_BYTES - random.nextInt(NEAR_LIMIT_BYTES);
            default -> random.nextInt(MIN_LARGE_BYTES, MAX_ENTRY_BYTES);
          };
    };
  }

  private static int pickSmallSizeOr(EntrySizes rare, int period, RandomGenerator random) {
    return random.nextInt(period) == 0
        ? rare.pickSize(random)
        : random.nextInt(MIN_ENTRY_BYTES, MIN_MEDIUM_BYTES);
  }
}
