package io.gemlog.http.transport;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/**
 * The head of a {@link SocketMessage}: a JSON object of strings, with the headers and the
 * pseudo-headers of HTTP/2.
 */
final class SocketHeads {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  record Request(HttpMethod method, String target, Map<String, String> headers) {}

  private SocketHeads() {}

  /** Throws if {@code head} is malformed. */
  static Request decodeRequest(ByteBuf head) {
    Map<String, String> fields;
    try (JsonParser parser = FACTORY.createParser(ByteBufUtil.getBytes(head))) {
      fields = parseFields(parser);
    } catch (IOException e) {
      throw new DecoderException(e);
    }
    String method = fields.remove(":method");
    String target = fields.remove(":path");
    if (method == null || target == null) {
      throw new DecoderException("a head needs :method and :path");
    }
    return new Request(HttpMethod.valueOf(method), target, fields);
  }

  private static Map<String, String> parseFields(JsonParser parser) throws IOException {
    Map<String, String> fields = new HashMap<>();
    parser.nextToken();
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String name = parser.currentName().toLowerCase(Locale.ROOT);
      String value = parser.nextTextValue();
      if (value == null || fields.size() >= HeaderLimits.MAX_HEADER_COUNT) {
        throw new DecoderException("field=" + name + " is not a string, or is one too many");
      }
      fields.put(name, value);
    }
    return fields;
  }

  static byte[] encodeResponse(HttpResponseStatus status, ResponseHeaders headers) {
    return Json.encodeValue(
        json -> {
          json.writeStartObject();
          json.writeStringField(":status", status.codeAsText().toString());
          for (int index = 0; index < headers.getFieldCount(); index++) {
            json.writeStringField(
                headers.getName(index).toString(), headers.getValue(index).toString());
          }
          json.writeEndObject();
        });
  }
}
