package io.gemlog.http.stream.format;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.gemlog.protocol.codec.ByteWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;

/** Encodes the entries of a page as one server-sent data event, in one or more parts. */
final class EventEncoder implements Iterator<byte[]> {
  private static final byte[] LINE_BREAK = "\ndata:".getBytes(US_ASCII);

  /** The stock client rescans an incomplete line whenever input arrives, in quadratic time. */
  private static final int MAX_SINGLE_LINE_BYTES = 2 << 20;

  /** Exceeds everything but the data lines. */
  private static final int FRAMING_BYTES = 100;

  private final BodyEncoder body;
  private final EventEncoding encoding;
  private final boolean splitsBase64;
  private final String offset;

  /** That of {@link SplitText}, or the bytes of an incomplete group of base64. */
  private byte[] carry;

  private boolean started;
  private boolean atLineStart = true;

  /** {@code offset} is that of the position after {@code page}. */
  EventEncoder(Page page, EventEncoding encoding, byte[] textCarry, String offset) {
    this.body = new BodyEncoder(page, BodyEncoder.Section.ofWholeBody(encoding.format));
    this.encoding = encoding;
    this.splitsBase64 = page.dataBytes > MAX_SINGLE_LINE_BYTES;
    this.carry = encoding == EventEncoding.TEXT ? textCarry : SplitText.NO_CARRY;
    this.offset = offset;
  }

  /** Returns the control event with {@code offset}, which is the position after {@code page}. */
  static byte[] encodeControlEvent(Page page, String offset, long cursor) {
    long createdAfter = page.identity.maxCreatedAfter();
    String event =
        "event: control\ndata:{\"streamNextOffset\":\""
            + offset
            + "\""
            + (page.closed ? ",\"streamClosed\":true" : ",\"streamCursor\":\"" + cursor + "\"")
            + (createdAfter == 0 ? "" : ",\"createdAfter\":" + createdAfter)
            + (page.upToDate ? ",\"upToDate\":true}" : "}")
            + formatEnding(offset);
    return event.getBytes(US_ASCII);
  }

  /** A browser's EventSource reconnects with the last id, which makes it resume exactly. */
  private static String formatEnding(String offset) {
    return "\nid:" + offset + "\n\n";
  }

  @Override
  public boolean hasNext() {
    return body.hasNext();
  }

  @Override
  public byte[] next() {
    byte[] bytes = body.next();
    ByteWriter part = new ByteWriter(bytes.length / 3 * 4 + FRAMING_BYTES);
    if (!started) {
      BodyEncoder.writeText("event: data\ndata:", part);
    }
    if (encoding == EventEncoding.BASE64) {
      writeBase64(SplitText.concatenateBytes(carry, bytes), part);
    } else {
      writeLines(SplitText.completeText(carry, bytes), part);
      carry = SplitText.advanceCarry(carry, bytes);
    }
    if (!hasNext()) {
      BodyEncoder.writeText(formatEnding(offset), part);
    }
    started = true;
    return BodyEncoder.toArray(part);
  }

  private void writeBase64(byte[] bytes, ByteWriter part) {
    if (started && splitsBase64) {
      part.writeRawBytes(LINE_BREAK, 0, LINE_BREAK.length);
    }
    int length = bytes.length - (hasNext() ? bytes.length % 3 : 0);
    BodyEncoder.writeBase64(ByteBuffer.wrap(bytes, 0, length), part);
    carry = Arrays.copyOfRange(bytes, length, bytes.length);
  }

  /** Turns each CR, LF or CRLF into a new data line, so that stored text cannot forge an event. */
  private void writeLines(byte[] text, ByteWriter part) {
    for (int start = 0; start < text.length; ) {
      int end = start;
      while (end < text.length && text[end] != '\n' && text[end] != '\r') {
        end++;
      }
      if (atLineStart && text[start] == ' ') {
        part.writeByte(' '); // The receiver drops one leading space.
      }
      part.writeRawBytes(text, start, end - start);
      atLineStart = end < text.length;
      if (atLineStart) {
        part.writeRawBytes(LINE_BREAK, 0, LINE_BREAK.length);
      }
      start = end + (end + 1 < text.length && text[end] == '\r' && text[end + 1] == '\n' ? 2 : 1);
    }
  }
}
