package io.gemlog.runtime.netty;

import io.gemlog.protocol.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;

/** Creates, configures and registers the channels of one loop. Only the loop may call it. */
final class Sockets {
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;
  private static final int DATAGRAM_SOCKET_BUFFER_BYTES = 2 << 20;

  /** Bounds how long one busy connection delays the timers and the other connections. */
  private static final int MAX_STREAM_READS_PER_ITERATION = 1;

  /** High enough that the heartbeats queued during a pause are read before the timers run. */
  private static final int MAX_DATAGRAMS_PER_ITERATION = 4096;

  private final LoopThread loop;
  private final Transport transport;
  private final ByteBuf receiveBuffer =
      Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(FrameBuffers.MAX_READ_BYTES));
  private final RecvByteBufAllocator streamAllocator =
      new SharedBufferAllocator().maxMessagesPerRead(MAX_STREAM_READS_PER_ITERATION);

  Sockets(LoopThread loop, Transport transport) {
    this.loop = loop;
    this.transport = transport;
  }

  /** Throws {@link io.netty.channel.ChannelException} if the process is out of descriptors. */
  Channel createStreamChannel() {
    return transport.createStreamChannel();
  }

  /** Throws {@link io.netty.channel.ChannelException} if the socket is already unusable. */
  ChannelFuture registerStream(Channel channel, ChannelHandler handler) {
    ChannelConfig config = channel.config();
    config.setAllocator(PooledByteBufAllocator.DEFAULT).setRecvByteBufAllocator(streamAllocator);
    config.setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    config.setOption(ChannelOption.TCP_NODELAY, true);
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    channel.pipeline().addLast(handler);
    return loop.registerChannel(channel);
  }

  void bindListener(Address address, ChannelHandler handler) throws IOException {
    Channel channel = transport.createListenerChannel();
    // Lets a restarted node bind while its old connections are in TIME_WAIT.
    channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
    bindChannel(channel, "TCP", address, handler);
  }

  Channel bindDatagramChannel(Address address, ChannelHandler handler) throws IOException {
    Channel channel = transport.createDatagramChannel();
    ChannelConfig config = channel.config();
    config.setAllocator(PooledByteBufAllocator.DEFAULT);
    // NIO reads many datagrams before it delivers the first, so they cannot share a buffer.
    config.setRecvByteBufAllocator(
        new FixedRecvByteBufAllocator(DatagramEndpoint.MAX_DATAGRAM_BYTES)
            .maxMessagesPerRead(MAX_DATAGRAMS_PER_ITERATION));
    config.setOption(ChannelOption.SO_RCVBUF, DATAGRAM_SOCKET_BUFFER_BYTES);
    bindChannel(channel, "UDP", address, handler);
    return channel;
  }

  /** Binding is part of startup, so it may block on a host name lookup. */
  private void bindChannel(
      Channel channel, String protocol, Address address, ChannelHandler handler)
      throws IOException {
    InetSocketAddress socketAddress = new InetSocketAddress(address.host(), address.port());
    channel.pipeline().addLast(handler);
    Throwable cause = loop.registerChannel(channel).cause();
    if (cause == null) {
      cause =
          socketAddress.isUnresolved()
              ? new IOException("unknown host")
              : channel.bind(socketAddress).cause();
    }
    if (cause != null) {
      channel.close();
      throw new IOException(
          "cannot listen on %s address=%s: %s".formatted(protocol, address, describeError(cause)),
          cause);
    }
  }

  /** Returns the message of {@code cause} without the system call that epoll puts in front. */
  static String describeError(Throwable cause) {
    String message = cause.getMessage();
    return message == null
        ? cause.getClass().getSimpleName()
        : message.replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "");
  }

  /** Every read fills the same buffer, since each handler consumes its input before it returns. */
  private final class SharedBufferAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    @Override
    public MaxMessageHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
          return receiveBuffer.clear().retain();
        }

        @Override
        public int guess() {
          return receiveBuffer.capacity();
        }
      };
    }
  }
}
