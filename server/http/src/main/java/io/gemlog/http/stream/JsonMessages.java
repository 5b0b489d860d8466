package io.gemlog.http.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.gemlog.http.transport.HttpError;
import io.gemlog.protocol.Limits;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Validates and splits JSON without re-encoding it, so an entry holds the bytes that were sent. */
final class JsonMessages {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .build();

  /** A factory retains thousands of the keys that it has parsed, so longer input gets its own. */
  private static final int MAX_SHARED_PARSER_BYTES = 512;

  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};

  /** Jackson's advice about its own options, which a client cannot change. */
  private static final Pattern PARSER_HINT =
      Pattern.compile(": enable `.*|, from `[^`]*`| \\(not recognized as one since.*");

  private JsonMessages() {}

  /** Returns the elements of an array, or any other value as one message. */
  static List<byte[]> splitMessages(byte[] body) {
    if (!isUtf8(body)) {
      throw HttpError.ofInvalid("the body is not valid JSON: it is not UTF-8");
    }
    BodySlices messages = new BodySlices(body);
    try (JsonParser parser = createParser(body)) {
      if (parser.nextToken() == JsonToken.START_ARRAY) {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          if (messages.size() == Limits.MAX_BATCH_ENTRIES) {
            throw HttpError.ofTooLarge(
                "batch entries", messages.size() + 1L, Limits.MAX_BATCH_ENTRIES);
          }
          addValue(parser, body, messages);
        }
      } else {
        addValue(parser, body, messages);
      }
      checkEnd(parser);
    } catch (JsonProcessingException e) {
      throw HttpError.ofInvalid("the body is not valid JSON: " + describeError(e, body));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return messages;
  }

  /** Returns whether {@code data} is exactly one JSON value. */
  static boolean isValue(byte[] data) {
    try (JsonParser parser = createParser(data)) {
      parser.nextToken();
      skipValue(parser);
      checkEnd(parser);
      return isUtf8(data);
    } catch (IOException e) {
      return false;
    }
  }

  private static JsonParser createParser(byte[] json) throws IOException {
    return (json.length > MAX_SHARED_PARSER_BYTES ? FACTORY.copy() : FACTORY).createParser(json);
  }

  /** Jackson accepts overlong forms and encoded surrogates, which a reader would replace. */
  private static boolean isUtf8(byte[] bytes) {
    int combinedBits = 0;
    for (byte value : bytes) {
      combinedBits |= value;
    }
    boolean isAscii = combinedBits >= 0;
    return isAscii || ByteBufUtil.isText(Unpooled.wrappedBuffer(bytes), UTF_8);
  }

  private static String describeError(JsonProcessingException error, byte[] body) {
    return Arrays.mismatch(body, BYTE_ORDER_MARK) == BYTE_ORDER_MARK.length
        ? "it starts with a byte order mark"
        : PARSER_HINT.matcher(error.getOriginalMessage()).replaceAll("");
  }

  private static void addValue(JsonParser parser, byte[] body, BodySlices messages)
      throws IOException {
    int start = (int) parser.currentTokenLocation().getByteOffset();
    skipValue(parser);
    int end = (int) parser.currentLocation().getByteOffset();
    // The parser consumes the separator after a number at the top level.
    while (body[end - 1] >= 0 && body[end - 1] <= ' ') {
      end--;
    }
    messages.addSlice(start, end);
  }

  private static void skipValue(JsonParser parser) throws IOException {
    if (!parser.hasCurrentToken()) {
      throw new JsonParseException(parser, "expected a value");
    }
    parser.skipChildren().finishToken();
  }

  private static void checkEnd(JsonParser parser) throws IOException {
    if (parser.nextToken() != null) {
      throw new JsonParseException(parser, "expected the end after the first value");
    }
  }
}
