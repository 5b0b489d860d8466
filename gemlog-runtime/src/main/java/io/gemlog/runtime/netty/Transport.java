package io.gemlog.runtime.netty;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.uring.IoUring;
import io.netty.channel.uring.IoUringBufferRingConfig;
import io.netty.channel.uring.IoUringChannelOption;
import io.netty.channel.uring.IoUringDatagramChannel;
import io.netty.channel.uring.IoUringFixedBufferRingAllocator;
import io.netty.channel.uring.IoUringIoHandler;
import io.netty.channel.uring.IoUringIoHandlerConfig;
import io.netty.channel.uring.IoUringServerSocketChannel;
import io.netty.channel.uring.IoUringSocketChannel;

/** The Netty socket implementations. */
enum Transport {
  EPOLL,
  /** Receives with one multishot operation per connection, into a ring of buffers per loop. */
  IO_URING,
  NIO;

  private static final int SUBMISSION_QUEUE_ENTRIES = 1024;
  private static final int COMPLETION_QUEUE_ENTRIES = 16_384;
  private static final short BUFFER_GROUP_ID = 1;
  private static final short RECEIVE_BUFFER_COUNT = 64;
  private static final int RECEIVE_BUFFER_BYTES = 128 << 10;

  static Transport findBest() {
    if (Boolean.getBoolean("gemlog.ioUring")) {
      IoUring.ensureAvailability();
      return IO_URING;
    }
    return Epoll.isAvailable() ? EPOLL : NIO;
  }

  IoHandlerFactory createIoHandlerFactory() {
    return switch (this) {
      case EPOLL -> EpollIoHandler.newFactory();
      case IO_URING -> IoUringIoHandler.newFactory(createRingConfig());
      case NIO -> NioIoHandler.newFactory();
    };
  }

  private static IoUringIoHandlerConfig createRingConfig() {
    return new IoUringIoHandlerConfig()
        .setRingSize(SUBMISSION_QUEUE_ENTRIES)
        .setCqSize(COMPLETION_QUEUE_ENTRIES)
        .setBufferRingConfig(
            IoUringBufferRingConfig.builder()
                .bufferGroupId(BUFFER_GROUP_ID)
                .bufferRingSize(RECEIVE_BUFFER_COUNT)
                .batchSize(RECEIVE_BUFFER_COUNT / 8)
                .allocator(
                    new IoUringFixedBufferRingAllocator(
                        PooledByteBufAllocator.DEFAULT, RECEIVE_BUFFER_BYTES))
                .build());
  }

  Channel createStreamChannel() {
    return switch (this) {
      case EPOLL -> new EpollSocketChannel();
      case IO_URING -> new IoUringSocketChannel();
      case NIO -> new NioSocketChannel();
    };
  }

  /** Precedes the registration of each TCP connection. */
  void configureStream(Channel channel) {
    if (this == IO_URING) {
      channel.config().setOption(IoUringChannelOption.IO_URING_BUFFER_GROUP_ID, BUFFER_GROUP_ID);
    }
  }

  void configureAcceptedStreams(ServerBootstrap bootstrap) {
    if (this == IO_URING) {
      bootstrap.childOption(IoUringChannelOption.IO_URING_BUFFER_GROUP_ID, BUFFER_GROUP_ID);
    }
  }

  ServerChannel createListenerChannel() {
    return switch (this) {
      case EPOLL -> new EpollServerSocketChannel();
      case IO_URING -> new IoUringServerSocketChannel();
      case NIO -> new NioServerSocketChannel();
    };
  }

  Channel createDatagramChannel() {
    return switch (this) {
      case EPOLL -> new EpollDatagramChannel();
      case IO_URING -> new IoUringDatagramChannel();
      case NIO -> new NioDatagramChannel();
    };
  }
}
