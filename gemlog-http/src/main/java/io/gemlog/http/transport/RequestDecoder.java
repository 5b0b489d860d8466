package io.gemlog.http.transport;

import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_URI_TOO_LONG;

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
  private static final int MAX_LINE_BYTES = 4 << 10;
  private static final int MAX_HEADER_BYTES = 8 << 10;
  private static final int MAX_HEADER_COUNT = 100;
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  private final Runnable inputListener;
  private int headerCount;

  RequestDecoder(Runnable inputListener) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_LINE_BYTES)
            .setMaxHeaderSize(MAX_HEADER_BYTES)
            .setMaxChunkSize(MAX_CHUNK_BYTES));
    this.inputListener = inputListener;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws Exception {
    inputListener.run();
    super.decode(context, input, output);
  }

  @Override
  protected HttpMessage createMessage(String[] initialLine) throws Exception {
    headerCount = 0;
    return super.createMessage(initialLine);
  }

  /** Counts the headers, since a decoded header takes far more memory than its bytes. */
  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    if (++headerCount > MAX_HEADER_COUNT) {
      throw new TooLongHttpHeaderException();
    }
    return super.splitHeaderName(line, start, length);
  }

  /** Returns the response to a request that failed to decode. */
  static HttpError translateFailure(Throwable cause) {
    return switch (cause) {
      case TooLongHttpLineException _ ->
          new HttpError(
              REQUEST_URI_TOO_LONG,
              "too-large",
              "request line bytes exceed the limit of " + MAX_LINE_BYTES);
      case TooLongHttpHeaderException _ ->
          new HttpError(
              REQUEST_HEADER_FIELDS_TOO_LARGE,
              "too-large",
              "the headers exceed the limit of %d bytes or of %d fields"
                  .formatted(MAX_HEADER_BYTES, MAX_HEADER_COUNT));
      default -> HttpError.ofInvalid("the request is not valid HTTP/1.1: " + cause.getMessage());
    };
  }
}
