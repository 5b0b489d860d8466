package io.gemlog.runtime.netty;

import io.gemlog.protocol.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.util.concurrent.FastThreadLocal;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.NoRouteToHostException;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Creates, configures and registers the channels of one loop. Only the loop may call it. */
final class Sockets {
  static final String TLS_ERROR_PREFIX = "TLS failed: ";

  private static final String EPOLL_ECONNREFUSED = "failed with error(-111)";
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;
  private static final int DATAGRAM_SOCKET_BUFFER_BYTES = 2 << 20;

  /** The kernel would otherwise hide megabytes of backlog from a sender that paces itself. */
  private static final long MAX_UNSENT_SOCKET_BYTES = 256 << 10;

  /** Bounds how long one busy connection delays the timers and the other connections. */
  private static final int MAX_STREAM_READS_PER_ITERATION = 1;

  /** High enough that the heartbeats queued during a pause are read before the timers run. */
  private static final int MAX_DATAGRAMS_PER_ITERATION = 4096;

  /** One for each loop. A channel keeps its allocator when it moves to another loop. */
  private static final FastThreadLocal<ByteBuf> RECEIVE_BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected ByteBuf initialValue() {
          return Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(FrameBuffers.MAX_READ_BYTES));
        }
      };

  private final LoopThread loop;
  private final Transport transport;

  private final RecvByteBufAllocator streamAllocator =
      new SharedBufferAllocator().maxMessagesPerRead(MAX_STREAM_READS_PER_ITERATION);

  /** TLS keeps an incomplete record in the buffer that it was read into, so it cannot share one. */
  private final RecvByteBufAllocator tlsAllocator =
      new AdaptiveRecvByteBufAllocator(2 << 10, 4 << 10, FrameBuffers.MAX_READ_BYTES / 4)
          .maxMessagesPerRead(4 * MAX_STREAM_READS_PER_ITERATION);

  Sockets(LoopThread loop, Transport transport) {
    this.loop = loop;
    this.transport = transport;
  }

  /** Throws {@link io.netty.channel.ChannelException} if the process is out of descriptors. */
  Channel createStreamChannel() {
    return transport.createStreamChannel();
  }

  /** Throws {@link io.netty.channel.ChannelException} if the socket is already unusable. */
  ChannelFuture registerStream(
      Channel channel, @Nullable ChannelHandler tls, ChannelHandler handler) {
    ChannelConfig config = channel.config();
    config.setAllocator(PooledByteBufAllocator.DEFAULT);
    config.setRecvByteBufAllocator(tls == null ? streamAllocator : tlsAllocator);
    config.setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    config.setOption(ChannelOption.TCP_NODELAY, true);
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    config.setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_SOCKET_BYTES); // Not in NIO.
    // Until then, a channel from another loop would add the handlers on that one.
    ChannelFuture registration = loop.registerChannel(channel);
    if (registration.isSuccess()) {
      if (tls != null) {
        channel.pipeline().addLast(tls);
      }
      channel.pipeline().addLast(handler);
    }
    return registration;
  }

  Channel bindListener(Address address, int maxAcceptsPerIteration, ChannelHandler handler)
      throws IOException {
    Channel channel = transport.createListenerChannel();
    // Lets a restarted node bind while its old connections are in TIME_WAIT.
    channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
    // With epoll, Netty would otherwise take each accept for a short read, and stop after it.
    channel
        .config()
        .setRecvByteBufAllocator(
            new ServerChannelRecvByteBufAllocator()
                .respectMaybeMoreData(false)
                .maxMessagesPerRead(maxAcceptsPerIteration));
    bindChannel(channel, "TCP", address, handler);
    return channel;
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
    loop.nodeConnections.setDatagramChannel(channel);
    int bufferBytes = config.getOption(ChannelOption.SO_RCVBUF);
    if (bufferBytes < DATAGRAM_SOCKET_BUFFER_BYTES) {
      LoggerFactory.getLogger(Sockets.class)
          .warn(
              "The UDP receive buffer has bytes={}, so a pause may lose the heartbeats of many peers: raise net.core.rmem_max to {}",
              bufferBytes,
              DATAGRAM_SOCKET_BUFFER_BYTES);
    }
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
    if (findCause(cause, NotSslRecordException.class) != null) {
      return TLS_ERROR_PREFIX + "the other side does not use TLS";
    }
    Throwable tlsCause = findCause(cause, SSLException.class);
    if (tlsCause != null) {
      Throwable certificateCause = findCause(cause, CertificateException.class);
      return TLS_ERROR_PREFIX
          + (certificateCause == null ? tlsCause : certificateCause).getMessage();
    }
    if (cause instanceof NoRouteToHostException) {
      return "No route to host"; // With epoll, its message is "null" and the address.
    }
    String message = cause.getMessage();
    return message == null
        ? cause.getClass().getSimpleName()
        : message.replaceFirst("^\\w+\\(\\.\\.\\) failed[^:]*: ", "");
  }

  /** Returns whether a connection failed because nothing listens at its address. */
  static boolean isRefusal(Throwable cause) {
    // Other errors are a ConnectException too. Its text is translated, but epoll adds the errno.
    String message = String.valueOf(cause.getMessage());
    return cause instanceof ConnectException
        && (message.contains("refused") || message.contains(EPOLL_ECONNREFUSED));
  }

  /** Returns whether a handshake failed because of the configuration of either side. */
  static boolean isTlsMismatch(Throwable cause) {
    return findCause(cause, NotSslRecordException.class) != null
        || findCause(cause, CertificateException.class) != null;
  }

  private static @Nullable Throwable findCause(@Nullable Throwable cause, Class<?> type) {
    return cause == null || type.isInstance(cause) ? cause : findCause(cause.getCause(), type);
  }

  /** Every read fills the same buffer, since each handler consumes its input before it returns. */
  private static final class SharedBufferAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    @Override
    public MaxMessageHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public ByteBuf allocate(ByteBufAllocator allocator) {
          return RECEIVE_BUFFER.get().clear().retain();
        }

        @Override
        public int guess() {
          return FrameBuffers.MAX_READ_BYTES;
        }
      };
    }
  }
}
