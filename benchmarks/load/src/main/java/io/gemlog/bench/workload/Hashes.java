package io.gemlog.bench.workload;

/** Non-cryptographic hashing of numbers. */
public final class Hashes {
  private Hashes() {}

  /** Returns a well-mixed hash that is a bijection of either argument when the other is fixed. */
  public static long hashPair(long first, long second) {
    return scramble(scramble(first) + second);
  }

  /** The MurmurHash3 finalizer. */
  private static long scramble(long value) {
    long hash = (value ^ value >>> 33) * 0xff51afd7ed558ccdL;
    hash = (hash ^ hash >>> 33) * 0xc4ceb9fe1a85ec53L;
    return hash ^ hash >>> 33;
  }
}
