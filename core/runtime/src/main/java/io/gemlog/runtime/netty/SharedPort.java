package io.gemlog.runtime.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The TCP and UDP port that the partitions of a server share. The loop of partition 0 owns both
 * sockets, and passes on what starts with a {@link PartitionPrefix}. A connection then belongs to
 * the other loop for good. Thread-safe.
 */
final class SharedPort {
  private final Map<Integer, BiConsumer<Channel, ByteBuf>> streamReceivers =
      new ConcurrentHashMap<>();
  private final Map<Integer, DatagramEndpoint> datagramEndpoints = new ConcurrentHashMap<>();

  /** {@code receiver} gets each channel, which belongs to no loop, and the input read so far. */
  void addStreamReceiver(int partition, BiConsumer<Channel, ByteBuf> receiver) {
    streamReceivers.put(partition, receiver);
  }

  void addDatagramEndpoint(int partition, DatagramEndpoint endpoint) {
    datagramEndpoints.put(partition, endpoint);
  }

  @Nullable DatagramEndpoint findDatagramEndpoint(int partition) {
    return datagramEndpoints.get(partition);
  }

  /** Returns the first handler of {@code connection}, which partition 0 has just accepted. */
  ChannelHandler createSelector(NettyConnection connection) {
    return new Selector(connection);
  }

  /** Holds the input back until its first bytes have shown the partition. */
  private final class Selector extends ChannelInboundHandlerAdapter {
    private final NettyConnection connection;
    private final ByteBuf input = Unpooled.buffer();
    private boolean selected;

    Selector(NettyConnection connection) {
      this.connection = connection;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object data) {
      input.writeBytes((ByteBuf) data);
      ((ByteBuf) data).release();
      if (selected || input.readableBytes() < PartitionPrefix.BYTES) {
        return;
      }
      selected = true;
      int partition = PartitionPrefix.readPartition(input);
      BiConsumer<Channel, ByteBuf> receiver = streamReceivers.get(partition);
      if (partition == 0) {
        context.pipeline().remove(this);
        context.fireChannelRead(input);
      } else if (receiver == null) {
        connection.abort(false, "partition=" + partition + " is not running");
      } else {
        moveChannel(context.channel(), receiver);
      }
    }

    private void moveChannel(Channel channel, BiConsumer<Channel, ByteBuf> receiver) {
      connection.abandonChannel();
      while (!equals(channel.pipeline().last())) {
        channel.pipeline().removeLast();
      }
      channel
          .deregister()
          .addListener(
              result -> {
                if (result.isSuccess() && channel.isOpen()) {
                  channel.pipeline().remove(this);
                  receiver.accept(channel, input);
                } else {
                  channel.close();
                }
              });
    }

    /** Only a failure during the move has no later handler. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (selected) {
        context.close();
      } else {
        context.fireExceptionCaught(cause);
      }
    }
  }
}
