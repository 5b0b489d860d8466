package io.gemlog.http.transport;

import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_URI_TOO_LONG;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.List;

/** Decodes requests within the header limits, and reports input before it forms a request. */
final class RequestDecoder extends HttpRequestDecoder {
  private static final int MAX_LINE_BYTES = 4 << 10;
  private static final int MAX_HEADER_BYTES = 8 << 10;
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  private final Runnable inputListener;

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
              "header bytes exceed the limit of " + MAX_HEADER_BYTES);
      default -> HttpError.ofInvalid("the request is not valid HTTP/1.1: " + cause.getMessage());
    };
  }
}
