package io.gemlog.http.stream.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.http.transport.HttpError;
import io.gemlog.protocol.Limits;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.text.ParseException;
import java.util.Arrays;
import java.util.List;

/** Validates and splits JSON without re-encoding it, so an entry holds the bytes that were sent. */
final class JsonMessages {
  /** Applies to an append. Many readers fail on a deeper message. */
  private static final int MAX_MESSAGE_DEPTH = 1000;

  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

  private JsonMessages() {}

  /** Returns the elements of an array, or any other value as one message. */
  static List<byte[]> splitMessages(byte[] body) {
    if (!isUtf8(body)) {
      throw HttpError.ofInvalid("the body is not valid JSON: it is not UTF-8");
    }
    BodySlices messages = new BodySlices(body);
    JsonScanner scanner = new JsonScanner(body, MAX_MESSAGE_DEPTH);
    try {
      if (!scanner.skipToken('[')) {
        addValue(scanner, messages);
      } else if (!scanner.skipToken(']')) {
        do {
          addValue(scanner, messages);
        } while (scanner.skipToken(','));
        scanner.expectToken(']');
      }
      scanner.expectEnd();
    } catch (ParseException e) {
      throw HttpError.ofInvalid("the body is not valid JSON: " + describeError(e, body));
    }
    return messages;
  }

  /** Returns whether {@code data} is exactly one JSON value, of any depth. */
  static boolean isValue(byte[] data) {
    JsonScanner scanner = new JsonScanner(data, Integer.MAX_VALUE);
    try {
      scanner.skipValue();
      scanner.expectEnd();
      return isUtf8(data);
    } catch (ParseException e) {
      return false;
    }
  }

  private static boolean isUtf8(byte[] bytes) {
    int combinedBits = 0;
    for (byte value : bytes) {
      combinedBits |= value;
    }
    boolean isAscii = combinedBits >= 0;
    return isAscii || ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), UTF_8);
  }

  private static String describeError(ParseException error, byte[] body) {
    return Arrays.mismatch(body, BYTE_ORDER_MARK) == BYTE_ORDER_MARK.length
        ? "it starts with a byte order mark"
        : String.valueOf(error.getMessage());
  }

  private static void addValue(JsonScanner scanner, BodySlices messages) throws ParseException {
    if (messages.size() == Limits.MAX_BATCH_ENTRIES) {
      throw HttpError.ofTooLarge("batch entries", messages.size() + 1L, Limits.MAX_BATCH_ENTRIES);
    }
    int start = scanner.skipWhitespace();
    scanner.skipValue();
    messages.addSlice(start, scanner.getIndex());
  }
}
