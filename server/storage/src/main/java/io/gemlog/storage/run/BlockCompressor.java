package io.gemlog.storage.run;

import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.storage.io.BackgroundPacer;
import io.gemlog.storage.io.ExtentWriter;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Compresses the blocks of one run with LZ4. The longer they stay incompressible, the fewer it
 * tries. Owned by one worker. See journal/block-format.md.
 */
final class BlockCompressor {
  /** A longer block is never compressed, so that no worker needs a second copy of it. */
  static final int MAX_BLOCK_BYTES = BackgroundPacer.STEP_BYTES;

  /** A block stays uncompressed unless it shrinks by this part. */
  private static final int MIN_SAVING_DIVISOR = 8;

  private static final int FAILURES_PER_SKIPPED_BLOCK = 2;
  private static final int MAX_SKIPPED_BLOCKS = 63;
  private static final LZ4Factory LZ4 = LZ4Factory.safeInstance();

  private byte[] compressed = new byte[0];
  private int consecutiveFailureCount;
  private int remainingSkipCount;

  /**
   * Replaces the current extent of {@code output} by its compressed form and its negated length, if
   * that saves enough.
   */
  void compressExtent(ExtentWriter output) {
    int length = output.getExtentSize();
    if (length > MAX_BLOCK_BYTES || remainingSkipCount-- > 0) {
      return;
    }
    LZ4Compressor compressor = LZ4.fastCompressor();
    if (compressed.length < compressor.maxCompressedLength(length)) {
      compressed = new byte[compressor.maxCompressedLength(length)];
    }
    int start = output.buffer.getSize() - length;
    int compressedLength =
        compressor.compress(output.buffer.getArray(), start, length, compressed, 0);
    if (compressedLength + Integer.BYTES <= length - length / MIN_SAVING_DIVISOR) {
      output.buffer.truncate(start);
      output.buffer.writeRawBytes(compressed, 0, compressedLength).writeInt(-length);
      consecutiveFailureCount = 0;
    } else {
      consecutiveFailureCount++;
    }
    remainingSkipCount =
        Math.min(consecutiveFailureCount / FAILURES_PER_SKIPPED_BLOCK, MAX_SKIPPED_BLOCKS);
  }

  /**
   * Fills the first {@code targetLength} bytes of {@code target}, or throws {@link
   * MalformedDataException}.
   */
  static void decompressBlock(
      byte[] source, int start, int length, byte[] target, int targetLength) {
    try {
      int actualLength =
          LZ4.safeDecompressor().decompress(source, start, length, target, 0, targetLength);
      if (actualLength != targetLength) {
        throw new MalformedDataException(
            "a block has length=" + actualLength + " instead of " + targetLength);
      }
    } catch (LZ4Exception | IndexOutOfBoundsException e) {
      throw new MalformedDataException("a compressed block is invalid: " + e.getMessage());
    }
  }
}
