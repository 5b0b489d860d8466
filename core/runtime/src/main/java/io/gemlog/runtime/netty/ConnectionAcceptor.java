package io.gemlog.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes on the channels that a listener accepts, and pauses it after an error. It runs on the
 * loop.
 */
final class ConnectionAcceptor extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionAcceptor.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LoopThread loop;
  private final Consumer<Channel> receiver;

  ConnectionAcceptor(LoopThread loop, Consumer<Channel> receiver) {
    this.loop = loop;
    this.receiver = receiver;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    receiver.accept((Channel) accepted);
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
