package io.gemlog.http.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** Decodes strictly. Netty and the JDK replace malformed bytes, which would merge log names. */
public final class PercentEncoding {
  private PercentEncoding() {}

  /** Returns null unless every escape in {@code encoded} is complete and the result is UTF-8. */
  public static @Nullable String tryDecode(byte[] encoded) {
    byte[] bytes = new byte[encoded.length];
    int length = 0;
    for (int index = 0; index < encoded.length; index++) {
      if (encoded[index] != '%') {
        bytes[length++] = encoded[index];
      } else if (index + 2 < encoded.length
          && HexFormat.isHexDigit(encoded[index + 1])
          && HexFormat.isHexDigit(encoded[index + 2])) {
        int highBits = HexFormat.fromHexDigit(encoded[++index]) << 4;
        bytes[length++] = (byte) (highBits | HexFormat.fromHexDigit(encoded[++index]));
      } else {
        return null;
      }
    }
    ByteBuf decoded = Unpooled.wrappedBuffer(bytes).writerIndex(length);
    return ByteBufUtil.isText(decoded, UTF_8) ? decoded.toString(UTF_8) : null;
  }
}
