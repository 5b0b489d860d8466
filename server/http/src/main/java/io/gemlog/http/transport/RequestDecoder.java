package io.gemlog.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.AsciiString;
import java.util.List;

/** Decodes requests within the header limits, and reports input before it forms a request. */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  private final Runnable inputListener;
  private int headerCount;

  /** The decoded bytes of the incomplete head. */
  private int headBytes;

  RequestDecoder(Runnable inputListener) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(HeaderLimits.MAX_LINE_BYTES)
            .setMaxHeaderSize(HeaderLimits.MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES));
    this.inputListener = inputListener;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    inputListener.run();
    int startIndex = input.readerIndex();
    super.decode(context, input, output);
    if (output.isEmpty()) {
      headBytes += input.readerIndex() - startIndex;
    } else {
      headBytes = 0;
    }
  }

  int getPartialInputBytes() {
    int fieldBytes = headBytes == 0 ? 0 : headerCount * HeadBudget.FIELD_OVERHEAD_BYTES;
    return internalBuffer().capacity() + headBytes + fieldBytes;
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    headerCount = 0;
    return super.createMessage(initialLine);
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headerCount > HeaderLimits.MAX_HEADER_COUNT) {
      throw new TooLongHttpHeaderException();
    }
    return super.splitHeaderName(line, start, length);
  }

  /** Returns the response to a request that failed to decode. */
  static HttpError translateFailure(Throwable cause) {
    return switch (cause) {
      case TooLongHttpLineException _ -> HeaderLimits.createLineRefusal();
      case TooLongHttpHeaderException _ -> HeaderLimits.createHeaderRefusal();
      default -> HttpError.ofInvalid("the HTTP/1.1 request is malformed: " + cause.getMessage());
    };
  }
}
