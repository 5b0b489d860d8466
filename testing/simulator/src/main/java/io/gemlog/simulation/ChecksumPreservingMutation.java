package io.gemlog.simulation;

import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;

/**
 * Changes a few bytes of a file so that every CRC32C over a range that contains them stays valid.
 * It lets a fuzzer reach the parsers behind the checksums without knowing any format.
 *
 * <p>A CRC is linear, so adding a codeword changes none. Any bytes followed by their raw remainder
 * are a codeword.
 */
public final class ChecksumPreservingMutation {
  private static final int MAX_CHOSEN_BYTES = 3;

  /** The most bytes that one mutation changes. */
  public static final int MAX_LENGTH = MAX_CHOSEN_BYTES + Integer.BYTES;

  private ChecksumPreservingMutation() {}

  /** Changes at most {@link #MAX_LENGTH} bytes of the file {@code name} from {@code offset}. */
  public static void mutateFile(
      SimulatedDisk disk, String name, long offset, RandomGenerator random) {
    byte[] delta = new byte[random.nextInt(1, MAX_CHOSEN_BYTES + 1)];
    random.nextBytes(delta);
    long remainder = computeChecksum(delta) ^ computeChecksum(new byte[delta.length]);
    for (int bit = 0; bit < (delta.length + Integer.BYTES) * Byte.SIZE; bit++) {
      int index = bit / Byte.SIZE;
      long value =
          index < delta.length ? delta[index] : remainder >>> ((index - delta.length) * Byte.SIZE);
      if (((value >>> (bit % Byte.SIZE)) & 1) != 0) {
        disk.flipBit(name, offset * Byte.SIZE + bit);
      }
    }
  }

  private static long computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return checksum.getValue();
  }
}
