package io.gemlog.bench.tabs;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.gemlog.protocol.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One chunk of a live read with {@code format=entries}: a data event if it has entries, and then a
 * control event.
 *
 * @param nextOffset opaque
 */
record LivePage(List<Entry> entries, String nextOffset, boolean upToDate) {
  private static final JsonFactory FACTORY = new JsonFactory();
  private static final byte[] DATA_PREFIX = "data:".getBytes(US_ASCII);

  static LivePage parse(byte[] chunk) throws IOException {
    List<Entry> entries = new ArrayList<>(1);
    for (int start = 0, end; start < chunk.length; start = end + 1) {
      end = start;
      while (end < chunk.length && chunk[end] != '\n') {
        end++;
      }
      int valueStart = Math.min(start + DATA_PREFIX.length, end);
      if (Arrays.equals(chunk, start, valueStart, DATA_PREFIX, 0, DATA_PREFIX.length)) {
        try (JsonParser parser = FACTORY.createParser(chunk, valueStart, end - valueStart)) {
          if (parser.nextToken() == JsonToken.START_OBJECT) {
            return parseControlEvent(parser, entries);
          }
          while (parser.nextToken() == JsonToken.START_OBJECT) {
            entries.add(parseEntry(parser));
          }
        }
      }
    }
    throw new IOException("a chunk of bytes=" + chunk.length + " has no control event");
  }

  private static Entry parseEntry(JsonParser parser) throws IOException {
    long number = 0;
    long timestampMillis = 0;
    byte[] data = {};
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      switch (name) {
        case "number" -> number = parser.getLongValue();
        case "timestampMillis" -> timestampMillis = parser.getLongValue();
        case "base64" -> data = parser.getBinaryValue();
        default -> parser.skipChildren();
      }
    }
    return new Entry(number, timestampMillis, data);
  }

  private static LivePage parseControlEvent(JsonParser parser, List<Entry> entries)
      throws IOException {
    String nextOffset = "";
    boolean upToDate = false;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      switch (name) {
        case "streamNextOffset" -> nextOffset = parser.getText();
        case "upToDate" -> upToDate = true;
        default -> parser.skipChildren();
      }
    }
    return new LivePage(entries, nextOffset, upToDate);
  }
}
