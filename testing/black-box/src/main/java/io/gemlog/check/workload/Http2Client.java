package io.gemlog.check.workload;

import static java.util.stream.Collectors.toMap;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.SubmissionPublisher;
import java.util.concurrent.TimeUnit;

/**
 * Sends requests in plaintext HTTP/2 with prior knowledge, which the JDK's client lacks. All
 * requests to a server share one connection. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends the stream.
final class Http2Client implements AutoCloseable {
  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Map<String, ChannelFuture> connections = new ConcurrentHashMap<>();
  private final Duration timeout;

  /** The {@code timeout} applies to connecting and to opening a stream. */
  Http2Client(Duration timeout) {
    this.timeout = timeout;
  }

  /**
   * Throws {@link ConnectException} only if the request was not sent. Cancelling the returned
   * future closes the stream.
   */
  <T> CompletableFuture<HttpAnswer<T>> sendRequest(
      HttpRequest request, byte[] body, BodySubscriber<T> subscriber)
      throws ConnectException, InterruptedException {
    Channel stream = openStream(request.uri());
    ResponseReader<T> reader = new ResponseReader<>(subscriber);
    stream.pipeline().addLast(new Http2StreamFrameToHttpObjectCodec(false), reader);
    stream
        .writeAndFlush(convertRequest(request, body))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    CompletableFuture<HttpAnswer<T>> answer = reader.getAnswer();
    answer.whenComplete(
        (_, failure) -> {
          if (failure != null) {
            stream.close();
          }
        });
    return answer;
  }

  @Override
  public void close() {
    eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  private Channel openStream(URI uri) throws ConnectException, InterruptedException {
    if (!eventLoop.isShuttingDown()) {
      ChannelFuture connection =
          connections.compute(
              uri.getAuthority(),
              (_, known) -> known != null && known.channel().isOpen() ? known : connect(uri));
      if (connection.await(timeout.toMillis()) && connection.isSuccess()) {
        Future<Http2StreamChannel> stream =
            new Http2StreamChannelBootstrap(connection.channel()).open();
        if (stream.await(timeout.toMillis()) && stream.isSuccess()) {
          return stream.getNow();
        }
      }
    }
    throw new ConnectException("no HTTP/2 connection to server=" + uri.getAuthority());
  }

  private ChannelFuture connect(URI uri) {
    return new Bootstrap()
        .group(eventLoop)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, Math.toIntExact(timeout.toMillis()))
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel
                    .pipeline()
                    .addLast(
                        Http2FrameCodecBuilder.forClient().gracefulShutdownTimeoutMillis(0).build(),
                        new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()),
                        new CloseOnError());
              }
            })
        .connect(uri.getHost(), uri.getPort());
  }

  private static FullHttpRequest convertRequest(HttpRequest request, byte[] body) {
    // The codec takes the authority, the path and the query from an absolute URI.
    FullHttpRequest converted =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.valueOf(request.method()),
            request.uri().toString(),
            Unpooled.wrappedBuffer(body));
    request.headers().map().forEach(converted.headers()::add);
    return converted;
  }

  /** Discards messages. An error closes the channel, which fails its requests. */
  private static class CloseOnError extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {}

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
      context.close();
    }
  }

  /** Passes the response on one stream to a body subscriber of the JDK. */
  private static final class ResponseReader<T> extends CloseOnError {
    private final CompletableFuture<HttpResponse> head = new CompletableFuture<>();
    private final SubmissionPublisher<List<ByteBuffer>> chunks =
        new SubmissionPublisher<>(ForkJoinPool.commonPool(), Integer.MAX_VALUE);
    private final BodySubscriber<T> subscriber;

    ResponseReader(BodySubscriber<T> subscriber) {
      this.subscriber = subscriber;
      chunks.subscribe(subscriber);
    }

    CompletableFuture<HttpAnswer<T>> getAnswer() {
      return head.thenCombine(
          subscriber.getBody(),
          (response, body) ->
              new HttpAnswer<>(response.status().code(), convertHeaders(response), body));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {
      if (message instanceof HttpResponse response) {
        head.complete(response);
      }
      if (message instanceof HttpContent content) {
        chunks.submit(List.of(ByteBuffer.wrap(ByteBufUtil.getBytes(content.content()))));
      }
      if (message instanceof LastHttpContent) {
        chunks.close();
      } else if (!chunks.hasSubscribers()) {
        context.close();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      IOException failure = new IOException("the HTTP/2 stream closed before its end");
      head.completeExceptionally(failure);
      chunks.closeExceptionally(failure);
    }

    private static HttpHeaders convertHeaders(HttpResponse response) {
      return HttpHeaders.of(
          response.headers().names().stream()
              .collect(toMap(name -> name, response.headers()::getAll)),
          (_, _) -> true);
    }
  }
}
