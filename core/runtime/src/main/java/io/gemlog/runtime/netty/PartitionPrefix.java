package io.gemlog.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/**
 * The four bytes that start a connection or a datagram for a partition other than 0: "GLP" and its
 * index. They precede TLS, so that each event loop does its own handshakes. No frame and no TLS
 * record starts with them.
 */
final class PartitionPrefix {
  static final int BYTES = Integer.BYTES;

  private static final int MAGIC = 'G' << 16 | 'L' << 8 | 'P';

  private PartitionPrefix() {}

  static ByteBuf writePrefix(int partition, ByteBuf output) {
    return output.writeMedium(MAGIC).writeByte(partition);
  }

  /** Consumes the prefix of {@code input} and returns its partition, or returns 0 without one. */
  static int readPartition(ByteBuf input) {
    return input.readableBytes() >= BYTES && input.getMedium(input.readerIndex()) == MAGIC
        ? input.readInt() & 0xff
        : 0;
  }

  /** Returns the first handler of an outbound channel, which writes the prefix once it is open. */
  static ChannelHandler createWriter(int partition) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelActive(ChannelHandlerContext context) {
        context.writeAndFlush(writePrefix(partition, context.alloc().directBuffer(BYTES)));
        context.fireChannelActive();
        context.pipeline().remove(this);
      }
    };
  }
}
