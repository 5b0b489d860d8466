package io.gemlog.http.operations;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.http.transport.Authorization;
import io.gemlog.http.transport.HttpError;
import io.gemlog.runtime.security.NodeCredentials;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@code /health}, {@code /ready} and {@code /metrics} on a controller's only port, once
 * for each connection. Such a connection never sends a {@code Hello}, so the limits on the number
 * and the age of those apply to it. Owned by the controller's loop.
 */
public final class ControllerEndpoint {
  /** As the start of a frame, it would be a length far above the limit. */
  private static final String REQUEST_START = "GET ";

  private static final String TEXT = "text/plain; charset=utf-8";

  private final @Nullable NodeCredentials credentials;
  private final BooleanSupplier readiness;
  private final Supplier<Consumer<MetricsPage>> measurement;

  /** Concurrent scrapes share one. */
  private @Nullable CompletableFuture<FullHttpResponse> scrape;

  /** Both suppliers run on the loop, and the result of {@code measurement} on another thread. */
  public ControllerEndpoint(
      @Nullable NodeCredentials credentials,
      BooleanSupplier readiness,
      Supplier<Consumer<MetricsPage>> measurement) {
    this.readiness = readiness;
    this.credentials = credentials;
    this.measurement = measurement;
  }

  /** Returns the handler for the first plaintext of a connection. */
  public ChannelHandler createDetector() {
    return new Detector();
  }

  private CompletableFuture<FullHttpResponse> handleRequest(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      return completeWithText(HttpResponseStatus.BAD_REQUEST, "the HTTP/1.1 request is malformed");
    }
    return switch (new QueryStringDecoder(request.uri()).rawPath()) {
      case "/health" -> completeWithText(HttpResponseStatus.OK, "ok");
      case "/ready" ->
          readiness.getAsBoolean()
              ? completeWithText(HttpResponseStatus.OK, "ok")
              : completeWithText(
                  HttpResponseStatus.SERVICE_UNAVAILABLE,
                  "the controller is not a voter with the log of a leader");
      case "/metrics" -> serveMetrics(request.headers().get(HttpHeaderNames.AUTHORIZATION));
      default ->
          completeWithText(
              HttpResponseStatus.NOT_FOUND,
              "a controller serves only /health, /ready and /metrics");
    };
  }

  private CompletableFuture<FullHttpResponse> serveMetrics(@Nullable String authorizationHeader) {
    try {
      Authorization.verifyHeader(credentials, authorizationHeader).checkAdministration();
    } catch (HttpError e) {
      return completeWithText(e.getStatus(), String.valueOf(e.getMessage()));
    }
    if (scrape == null || scrape.isDone()) {
      Consumer<MetricsPage> writer = measurement.get();
      scrape = CompletableFuture.supplyAsync(() -> createMetricsResponse(writer));
    }
    return scrape.thenApply(FullHttpResponse::retainedDuplicate);
  }

  private FullHttpResponse createMetricsResponse(Consumer<MetricsPage> writer) {
    MetricsPage page =
        new MetricsPage(credentials == null ? null : credentials.getCertificateExpiry());
    writer.accept(page);
    return createResponse(HttpResponseStatus.OK, MetricsPage.CONTENT_TYPE, page.encodeText());
  }

  private static CompletableFuture<FullHttpResponse> completeWithText(
      HttpResponseStatus status, String text) {
    return CompletableFuture.completedFuture(
        createResponse(status, TEXT, (text + "\n").getBytes(UTF_8)));
  }

  private static FullHttpResponse createResponse(
      HttpResponseStatus status, String contentType, byte[] content) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(content));
    response
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, contentType)
        .set(HttpHeaderNames.CONTENT_LENGTH, content.length)
        .set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    return response;
  }

  /**
   * Leaves the pipeline unless the input is HTTP. It copies the input, since a decoder keeps an
   * incomplete message in the buffer that it was given, which the loop's next read overwrites.
   */
  private final class Detector extends ByteToMessageDecoder {
    private boolean isHttp;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
      ByteBuf input = (ByteBuf) message;
      ByteBuf copy = context.alloc().buffer(input.readableBytes()).writeBytes(input);
      input.release();
      super.channelRead(context, copy);
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
      if (!isHttp) {
        if (input.readableBytes() < REQUEST_START.length()) {
          return;
        }
        if (!input
            .toString(input.readerIndex(), REQUEST_START.length(), US_ASCII)
            .equals(REQUEST_START)) {
          context.pipeline().remove(this);
          return;
        }
        isHttp = true;
        context.pipeline().addAfter(context.name(), null, new Responder());
        context.pipeline().addAfter(context.name(), null, new HttpServerCodec());
      }
      output.add(input.readBytes(input.readableBytes()));
    }
  }

  /** Consumes all input, so that none reaches the handler of frames. */
  private final class Responder extends SimpleChannelInboundHandler<Object> {
    private boolean answered;

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
      if (!answered && message instanceof HttpRequest request) {
        answered = true;
        var _ =
            handleRequest(request)
                .whenComplete(
                    (response, failure) -> {
                      if (failure == null) {
                        context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
                      } else {
                        context.fireExceptionCaught(failure);
                      }
                    });
      }
    }
  }
}
