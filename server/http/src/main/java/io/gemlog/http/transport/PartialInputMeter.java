package io.gemlog.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import org.jspecify.annotations.Nullable;

/**
 * Charges to {@link IncompleteHeads} what a WebSocket or an HTTP/2 connection without an open
 * request may retain: all input from the last read that completed a message. It precedes TLS and
 * the codecs, so it covers each of their buffers. Owned by the loop.
 */
final class PartialInputMeter extends ChannelInboundHandlerAdapter {
  /** About the most that the codecs retain. */
  private static final int MAX_CHARGE_BYTES = 96 << 10;

  private final IncompleteHeads incompleteHeads;

  /** Null under HTTP/1.1, whose decoder charges its own input. */
  private @Nullable HttpConnection connection;

  private long messageCount;
  private int readBytes;
  private int retainedBytes;

  PartialInputMeter(IncompleteHeads incompleteHeads) {
    this.incompleteHeads = incompleteHeads;
  }

  void setConnection(HttpConnection connection) {
    this.connection = connection;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) {
    readBytes = Math.min(readBytes + ((ByteBuf) input).readableBytes(), MAX_CHARGE_BYTES);
    context.fireChannelRead(input);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    context.fireChannelReadComplete();
    if (connection != null) {
      int earlierBytes = connection.getMessageCount() == messageCount ? retainedBytes : 0;
      messageCount = connection.getMessageCount();
      retainedBytes =
          connection.hasOpenRequest() ? 0 : Math.min(earlierBytes + readBytes, MAX_CHARGE_BYTES);
      incompleteHeads.updateHead(context.channel(), retainedBytes);
    }
    readBytes = 0;
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    incompleteHeads.releaseHead(context.channel());
  }
}
