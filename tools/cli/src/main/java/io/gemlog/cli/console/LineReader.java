package io.gemlog.cli.console;

import io.gemlog.protocol.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Splits bytes into lines without decoding them, in bounded memory. Not thread-safe. */
public final class LineReader {
  /** The longest legal line with its CRLF. */
  private static final int BUFFER_BYTES = Limits.MAX_ENTRY_BYTES + 2;

  private final InputStream input;
  private final boolean keepCarriageReturn;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int start;
  private int end;
  private long lineNumber;

  public LineReader(InputStream input, boolean keepCarriageReturn) {
    this.input = input;
    this.keepCarriageReturn = keepCarriageReturn;
  }

  /**
   * Returns the next line without its terminator, or null at the end of the input. The last line
   * needs no terminator.
   *
   * @throws IOException if the line is longer than an entry may be
   */
  public byte @Nullable [] readLine() throws IOException {
    lineNumber++;
    int length = 0;
    do {
      for (; start + length < end; length++) {
        if (buffer[start + length] == '\n') {
          boolean crlf = !keepCarriageReturn && length > 0 && buffer[start + length - 1] == '\r';
          return crlf ? takeLine(length - 1, 2) : takeLine(length, 1);
        }
      }
    } while (length < BUFFER_BYTES && fillBuffer());
    return length == 0 ? null : takeLine(length, 0);
  }

  private byte[] takeLine(int length, int terminatorLength) throws IOException {
    if (length > Limits.MAX_ENTRY_BYTES) {
      throw new IOException(
          "input line %d has %s%d bytes, which exceeds the entry limit of %d"
              .formatted(
                  lineNumber,
                  length == BUFFER_BYTES ? "at least " : "",
                  length,
                  Limits.MAX_ENTRY_BYTES));
    }
    byte[] line = Arrays.copyOfRange(buffer, start, start + length);
    start += length + terminatorLength;
    return line;
  }

  /** Reads more input behind the incomplete line, and returns false at the end of the input. */
  private boolean fillBuffer() throws IOException {
    if (end == buffer.length) {
      System.arraycopy(buffer, start, buffer, 0, end - start);
      end -= start;
      start = 0;
    }
    int byteCount = input.read(buffer, end, buffer.length - end);
    end += Math.max(byteCount, 0);
    return byteCount >= 0;
  }
}
