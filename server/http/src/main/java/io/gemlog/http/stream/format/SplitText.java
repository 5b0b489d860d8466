package io.gemlog.http.stream.format;

import io.gemlog.protocol.Entry;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * Joins UTF-8 text that entry boundaries split within a character or a CRLF, since each server-sent
 * event is decoded by itself. The <i>carry</i> of a position is the incomplete character or the CR
 * that directly precedes it, and is otherwise empty.
 */
public final class SplitText {
  public static final byte[] NO_CARRY = new byte[0];

  private static final int MAX_CARRY_BYTES = 3;

  private SplitText() {}

  /** Reads the carry of the position after {@code entryNumber}. */
  public static CompletableFuture<byte[]> readCarry(
      LongFunction<CompletableFuture<List<Entry>>> entryReader, long entryNumber) {
    return readSuffix(entryReader, entryNumber, MAX_CARRY_BYTES)
        .thenApply(suffix -> advanceCarry(NO_CARRY, suffix));
  }

  /** Reads up to {@code maxBytes} that end with {@code entryNumber}, from as many entries. */
  private static CompletableFuture<byte[]> readSuffix(
      LongFunction<CompletableFuture<List<Entry>>> entryReader, long entryNumber, int maxBytes) {
    if (entryNumber < 1 || maxBytes <= 0) {
      return CompletableFuture.completedFuture(NO_CARRY);
    }
    return entryReader
        .apply(entryNumber)
        .thenCompose(
            entries -> {
              if (entries.isEmpty() || entries.getFirst().number() != entryNumber) {
                return CompletableFuture.completedFuture(NO_CARRY);
              }
              byte[] suffix = copySuffix(entries.getFirst().data(), maxBytes);
              return readSuffix(entryReader, entryNumber - 1, maxBytes - Math.max(1, suffix.length))
                  .thenApply(earlier -> concatenateBytes(earlier, suffix));
            });
  }

  public static boolean isIncompleteCharacter(byte[] carry) {
    return countIncompleteBytes(carry) > 0;
  }

  /** Returns the carry after {@code entries}, which follow {@code carry}. */
  public static byte[] advanceCarry(byte[] carry, List<Entry> entries) {
    byte[] suffix = NO_CARRY;
    for (int index = entries.size() - 1; index >= 0 && suffix.length < MAX_CARRY_BYTES; index--) {
      suffix = concatenateBytes(copySuffix(entries.get(index).data(), MAX_CARRY_BYTES), suffix);
    }
    return advanceCarry(carry, suffix);
  }

  /** Returns the carry after {@code bytes}, which follow {@code carry}. */
  static byte[] advanceCarry(byte[] carry, byte[] bytes) {
    byte[] end = concatenateBytes(carry, copySuffix(bytes, MAX_CARRY_BYTES));
    boolean endsWithReturn = end.length > 0 && end[end.length - 1] == '\r';
    return copySuffix(end, endsWithReturn ? 1 : countIncompleteBytes(end));
  }

  /** Returns the characters that {@code bytes} complete. */
  static byte[] completeText(byte[] carry, byte[] bytes) {
    byte[] text = joinCarry(carry, bytes);
    int end = text.length - countIncompleteBytes(text);
    return end == text.length ? text : Arrays.copyOf(text, end);
  }

  /** A carried CR has already been sent as a line break, so its LF is dropped. */
  static byte[] joinCarry(byte[] carry, byte[] bytes) {
    if (!isReturn(carry)) {
      return concatenateBytes(carry, bytes);
    }
    return bytes.length > 0 && bytes[0] == '\n' ? copySuffix(bytes, bytes.length - 1) : bytes;
  }

  public static boolean isReturn(byte[] carry) {
    return carry.length == 1 && carry[0] == '\r';
  }

  private static int countIncompleteBytes(byte[] text) {
    for (int count = 1; count <= Math.min(MAX_CARRY_BYTES, text.length); count++) {
      // The leading one bits are 1 in a continuation byte, and the length in a character's first.
      int leadingOnes = Integer.numberOfLeadingZeros(~(text[text.length - count] << 24));
      if (leadingOnes != 1) {
        return count < leadingOnes && leadingOnes <= MAX_CARRY_BYTES + 1 ? count : 0;
      }
    }
    return 0;
  }

  private static byte[] copySuffix(byte[] bytes, int maxBytes) {
    return Arrays.copyOfRange(bytes, Math.max(0, bytes.length - maxBytes), bytes.length);
  }

  static byte[] concatenateBytes(byte[] first, byte[] second) {
    if (first.length == 0) {
      return second;
    }
    byte[] result = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, result, first.length, second.length);
    return result;
  }
}
