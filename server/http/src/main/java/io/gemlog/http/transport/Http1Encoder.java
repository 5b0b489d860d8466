package io.gemlog.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.util.Arrays;

/**
 * Encodes a response or a chunk into one direct buffer of the exact size, which takes one {@code
 * send}. The text is first collected in an array, since each access to a direct buffer checks its
 * bounds and its lifetime. Owned by the loop.
 */
final class Http1Encoder {
  private static final AsciiString VERSION = AsciiString.cached("HTTP/1.1 ");
  private static final AsciiString SPACE = AsciiString.cached(" ");
  private static final AsciiString SEPARATOR = AsciiString.cached(": ");
  private static final AsciiString LINE_END = AsciiString.cached("\r\n");

  private byte[] text = new byte[1 << 10];
  private int textLength;

  ByteBuf encodeResponse(HttpResponseStatus status, ResponseHeaders headers, byte[] content) {
    textLength = 0;
    appendText(VERSION);
    appendText(status.codeAsText());
    appendText(SPACE);
    appendText(status.reasonPhrase());
    appendText(LINE_END);
    for (int index = 0; index < headers.getFieldCount(); index++) {
      appendText(headers.getName(index));
      appendText(SEPARATOR);
      appendText(headers.getValue(index));
      appendText(LINE_END);
    }
    appendText(LINE_END);
    return copyText(content.length).writeBytes(content);
  }

  /** An empty {@code content} ends the response. */
  ByteBuf encodeChunk(byte[] content) {
    textLength = 0;
    appendText(Integer.toHexString(content.length));
    appendText(LINE_END);
    return copyText(content.length + LINE_END.length())
        .writeBytes(content)
        .writeBytes(LINE_END.array());
  }

  private ByteBuf copyText(int followingBytes) {
    return PooledByteBufAllocator.DEFAULT
        .directBuffer(textLength + followingBytes)
        .writeBytes(text, 0, textLength);
  }

  private void appendText(CharSequence characters) {
    int length = characters.length();
    if (textLength + length > text.length) {
      text = Arrays.copyOf(text, 2 * (textLength + length));
    }
    if (characters instanceof AsciiString ascii) {
      ascii.copy(0, text, textLength, length);
    } else {
      for (int index = 0; index < length; index++) {
        text[textLength + index] = AsciiString.c2b(characters.charAt(index));
      }
    }
    textLength += length;
  }
}
