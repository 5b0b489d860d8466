package io.gemlog.storage.run;

import io.gemlog.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The arrays that a set of {@link RunCursor}s reads blocks into, reused by the next set. New arrays
 * were a quarter of all allocation under reads of old entries, and those of a scan survive
 * collections and lengthen them. Owned by one thread at a time.
 */
public final class BlockBuffers {
  /** Exceeds a block with the largest legal change, at the default block size. */
  private static final int MAX_BLOCK_BYTES = Limits.MAX_BATCH_BYTES + (3 << 19);

  /** Beyond this total, the cursors share one array for their large blocks. */
  private static final int MAX_EXCLUSIVE_BYTES = 4 << 20;

  /** Ends a query that needs more memory than it was admitted with. */
  public static final class LengthException extends RuntimeException {
    private static final long serialVersionUID = 1;

    LengthException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private final long maxRetainedBytes;
  private final List<byte[]> arrays = new ArrayList<>();
  private int usedCount;
  private int maxLength = Integer.MAX_VALUE;
  private byte[] sharedArray = new byte[0];
  private @Nullable RunCursor sharedArrayUser;

  /** Retains every array, for an instance that ends with its task. */
  public BlockBuffers() {
    this(Long.MAX_VALUE);
  }

  public BlockBuffers(long maxRetainedBytes) {
    this.maxRetainedBytes = maxRetainedBytes;
  }

  /**
   * Returns an array of at least {@code length} bytes, valid until {@link #releaseArrays}.
   *
   * @param previous the caller's array, which the result replaces, or an empty one
   */
  byte[] growArray(byte[] previous, int length) {
    int index = previous.length == 0 ? usedCount++ : arrays.indexOf(previous);
    if (index == arrays.size()) {
      arrays.add(new byte[length]);
    } else if (arrays.get(index).length < length) {
      arrays.set(index, new byte[length]);
    }
    return arrays.get(index);
  }

  public void setMaxLength(int maxLength) {
    this.maxLength = maxLength;
  }

  /**
   * Throws {@link LengthException} if the query may not hold a block or an entry of this length.
   */
  public void checkLength(int length) {
    if (length > maxLength) {
      throw new LengthException();
    }
  }

  /** Returns whether a cursor whose array is shorter than {@code length} must share one. */
  boolean mustShareArray(int length) {
    return length > RunCursor.MAX_READ_AHEAD_BYTES && getSizeBytes() + length > MAX_EXCLUSIVE_BYTES;
  }

  /** Takes the shared array from its previous user, with a length of at least {@code length}. */
  byte[] takeSharedArray(RunCursor cursor, int length) {
    if (sharedArrayUser != null) {
      sharedArrayUser.evictSharedArray();
    }
    sharedArrayUser = cursor;
    if (sharedArray.length < length) {
      // A waiting change may still reference the previous array, so few sizes must occur.
      sharedArray =
          new byte
              [length <= MAX_EXCLUSIVE_BYTES / 2
                  ? 2 * Integer.highestOneBit(length - 1)
                  : Math.max(length, MAX_BLOCK_BYTES)];
    }
    return sharedArray;
  }

  public long getSizeBytes() {
    long sizeBytes = sharedArray.length;
    for (byte[] array : arrays) {
      sizeBytes += array.length;
    }
    return sizeBytes;
  }

  /** Makes the arrays available again. No cursor that has used one may move afterwards. */
  public void releaseArrays() {
    usedCount = 0;
    if (sharedArrayUser != null) {
      sharedArrayUser = null;
      sharedArray = new byte[0];
    }
    long retainedBytes = getSizeBytes();
    while (retainedBytes > maxRetainedBytes) {
      retainedBytes -= arrays.removeLast().length;
    }
  }
}
