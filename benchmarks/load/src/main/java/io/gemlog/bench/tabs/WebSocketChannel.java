package io.gemlog.bench.tabs;

import io.gemlog.runtime.netty.NettyRuntime;
import io.gemlog.runtime.security.ClientTls;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshaker;
import io.netty.handler.codec.http.websocketx.WebSocketClientHandshakerFactory;
import io.netty.handler.codec.http.websocketx.WebSocketVersion;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.function.Consumer;

/** A WebSocket to {@code /v1/socket}, as a browser provides it. Owned by the loop. */
final class WebSocketChannel extends SimpleChannelInboundHandler<Object> {
  private static final int MAX_FRAME_BYTES = 64 << 10;

  private final WebSocketClientHandshaker handshaker;
  private final Consumer<ByteBuf> messageHandler;
  private final Consumer<String> closeHandler;
  private final Channel channel;

  /** Starts to connect. The handlers run in later tasks, {@code closeHandler} at least once. */
  WebSocketChannel(
      NettyRuntime runtime,
      Endpoints endpoints,
      Endpoints.Server server,
      Consumer<ByteBuf> messageHandler,
      Consumer<String> closeHandler) {
    this.messageHandler = messageHandler;
    this.closeHandler = closeHandler;
    URI url = server.url();
    handshaker =
        WebSocketClientHandshakerFactory.newHandshaker(
            URI.create(url.toString().replaceFirst("http", "ws") + "/v1/socket"),
            WebSocketVersion.V13,
            /* subprotocol= */ null,
            /* allowExtensions= */ false,
            EmptyHttpHeaders.INSTANCE,
            MAX_FRAME_BYTES,
            /* performMasking= */ true,
            /* allowMaskMismatch= */ false,
            /* forceCloseTimeoutMillis= */ -1,
            /* absoluteUpgradeUrl= */ false,
            /* generateOriginHeader= */ false);
    ClientTls tls = url.getScheme().equals("https") ? endpoints.credentials().tls() : null;
    List<InetSocketAddress> localAddresses = endpoints.localAddresses();
    ChannelFuture connection =
        runtime
            .createBootstrap()
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel created) {
                    // Otherwise bind searches for a port that is free towards every server.
                    created.config().setOption(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true);
                    if (tls != null) {
                      created
                          .pipeline()
                          .addLast(
                              tls.getContext()
                                  .newHandler(created.alloc(), url.getHost(), url.getPort()));
                    }
                    created
                        .pipeline()
                        .addLast(
                            new HttpClientCodec(),
                            new HttpObjectAggregator(MAX_FRAME_BYTES),
                            WebSocketChannel.this);
                  }
                })
            .connect(
                server.address(),
                localAddresses.isEmpty()
                    ? null
                    : localAddresses.get(runtime.getRandom().nextInt(localAddresses.size())));
    channel = connection.channel();
    runtime.execute(
        () -> {
          if (connection.cause() != null) {
            closeHandler.accept(connection.cause().toString());
          } else {
            var _ = channel.closeFuture().addListener(_ -> closeHandler.accept("socket closed"));
          }
        });
  }

  ByteBuf allocateBuffer(int capacityBytes) {
    return channel.alloc().ioBuffer(capacityBytes);
  }

  void sendMessage(ByteBuf message) {
    var _ = channel.writeAndFlush(new BinaryWebSocketFrame(message), channel.voidPromise());
  }

  void close() {
    if (channel.isRegistered()) {
      var _ = channel.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    var _ = handshaker.handshake(context.channel());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Object input) {
    switch (input) {
      case BinaryWebSocketFrame frame -> messageHandler.accept(frame.content());
      case PingWebSocketFrame ping -> {
        var _ = channel.writeAndFlush(new PongWebSocketFrame(ping.content().retain()));
      }
      case FullHttpResponse response -> handshaker.finishHandshake(context.channel(), response);
      default -> close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeHandler.accept(cause.toString());
    close();
  }
}
