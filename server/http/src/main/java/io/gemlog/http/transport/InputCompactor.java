package io.gemlog.http.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.ByteToMessageDecoder;

/**
 * Makes a frame decoder retain only its incomplete frame between reads. By default it keeps the
 * whole buffer, which grows to a megabyte while reads end within frames.
 */
final class InputCompactor extends ChannelInboundHandlerAdapter {
  private InputCompactor() {}

  /** Installs a compactor before the last frame decoder of {@code pipeline}. */
  static void installCompactor(ChannelPipeline pipeline) {
    for (String name : pipeline.names().reversed()) {
      if (pipeline.get(name) instanceof ByteToMessageDecoder decoder) {
        decoder.setCumulator(InputCompactor::joinInput);
        pipeline.addBefore(name, null, new InputCompactor());
        return;
      }
    }
  }

  private static ByteBuf joinInput(ByteBufAllocator allocator, ByteBuf retained, ByteBuf input) {
    if (!retained.isReadable()) {
      retained.release();
      return input;
    }
    try {
      ByteBuf joined = allocator.directBuffer(retained.readableBytes() + input.readableBytes());
      joined.writeBytes(retained).writeBytes(input);
      retained.release();
      return joined;
    } finally {
      input.release();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    context.fireChannelRead(Unpooled.EMPTY_BUFFER).fireChannelReadComplete();
  }
}
