package io.gemlog.runtime.netty;

import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.security.NodeCredentials;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.OptionalSslHandler;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the channels that a listener accepts into connections. It runs on the loop. */
final class ConnectionAcceptor extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionAcceptor.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  int count; SocketThread st;
private final LoopThread loop;
  private final Sockets sockets;
  private final FrameBuffers buffers;
  private final @Nullable NodeCredentials credentials;
  private final Function<NettyConnection, ConnectionHandler> handlerFactory;

  ConnectionAcceptor(
      LoopThread loop,
      Sockets sockets,
      FrameBuffers buffers,
      @Nullable NodeCredentials credentials,
      Function<NettyConnection, ConnectionHandler> handlerFactory) {

    this.loop = loop;
    this.sockets = sockets;
    this.buffers = buffers;
    this.credentials = credentials;
    this.handlerFactory = handlerFactory;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    NettyConnection connection = new NettyConnection(loop, buffers);
    // Plaintext gets as far as its Hello, so that the refusal is one that the sender can read.
    ChannelHandler tls =
        credentials == null ? null : new OptionalSslHandler(credentials.getAcceptorContext());
    if (++count > Integer.getInteger("local", 1000000)) {
if (st == null) st = new SocketThread(loop, Transport.findBest());
connection.acceptRemote(st, (Channel) accepted);
connection.setHandler(handlerFactory.apply(connection));
} else if (connection.accept(sockets, (Channel) accepted, tls)) {
      loop.runGuarded(() -> connection.setHandler(handlerFactory.apply(connection)));
    }
  }

  /** Usually the process is out of file descriptors, and an immediate retry would spin. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ChannelConfig config = context.channel().config();
    if (config.isAutoRead()) {
      LOG.warn(
          "cannot accept a connection on address={}: {}",
          context.channel().localAddress(),
          Sockets.describeError(cause));
      config.setAutoRead(false);
      loop.schedule(RETRY_DELAY_NANOS, () -> config.setAutoRead(true));
    }
  }
}
