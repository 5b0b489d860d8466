package io.gemlog.http.stream;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.gemlog.http.transport.Offsets;
import java.io.ByteArrayOutputStream;
import java.util.Base64;

/** Encodes a page as server-sent events: a data event if it has entries, then a control event. */
final class EventEncoder {
  private static final byte[] LINE_BREAK = "\ndata:".getBytes(US_ASCII);

  private EventEncoder() {}

  static boolean usesBase64(Page page, EntryFormat format) {
    return format == EntryFormat.BYTES && !page.contentType.isText();
  }

  static byte[] encodeEvents(Offsets offsets, Page page, EntryFormat format, long cursor) {
    String offset = offsets.formatOffset(page.endEntryNumber);
    // A browser's EventSource reconnects with the last id, which makes it resume exactly.
    String ending = "\nid:" + offset + "\n\n";
    ByteArrayOutputStream output = new ByteArrayOutputStream(512);
    if (!page.entries.isEmpty()) {
      output.writeBytes("event: data\ndata:".getBytes(US_ASCII));
      byte[] body = page.encodeBody(format);
      if (usesBase64(page, format)) {
        output.writeBytes(Base64.getEncoder().encode(body));
      } else {
        writeLines(body, output);
      }
      output.writeBytes(ending.getBytes(US_ASCII));
    }
    String control =
        "event: control\ndata:{\"streamNextOffset\":\""
            + offset
            + "\""
            + (page.closed ? ",\"streamClosed\":true" : ",\"streamCursor\":\"" + cursor + "\"")
            + (page.upToDate ? ",\"upToDate\":true}" : "}")
            + ending;
    output.writeBytes(control.getBytes(US_ASCII));
    return output.toByteArray();
  }

  /** Turns each CR, LF or CRLF into a new data line, so that stored text cannot forge an event. */
  private static void writeLines(byte[] text, ByteArrayOutputStream output) {
    int start = 0;
    for (int index = 0; index <= text.length; index++) {
      if (index < text.length && text[index] != '\n' && text[index] != '\r') {
        continue;
      }
      if (start < index && text[start] == ' ') {
        output.write(' '); // The receiver drops one leading space.
      }
      output.write(text, start, index - start);
      if (index < text.length) {
        output.writeBytes(LINE_BREAK);
      }
      if (index + 1 < text.length && text[index] == '\r' && text[index + 1] == '\n') {
        index++;
      }
      start = index + 1;
    }
  }
}
