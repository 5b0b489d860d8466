package io.gemlog.http.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/**
 * While it is last in a pipeline, any end of the connection is a reset, also by a crash. In
 * HTTP/1.0, which nginx uses by default, an orderly end would present a truncated response as
 * complete.
 */
final class AbortiveClose extends ChannelOutboundHandlerAdapter {
  private static final int LINGER_DISABLED = -1;

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    setLinger(context.channel(), 0);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    setLinger(context.channel(), LINGER_DISABLED);
  }

  /** Skips the TLS handler, which would announce an orderly end. */
  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    context.pipeline().firstContext().close(promise);
  }

  private static void setLinger(Channel channel, int seconds) {
    if (channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, seconds);
    }
  }
}
