package io.gemlog.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import org.slf4j.LoggerFactory;

/** The Netty socket implementations. */
enum Transport {
  EPOLL,
  NIO;

  private static final Transport BEST = selectTransport();

  static Transport findBest() {
    return BEST;
  }

  private static Transport selectTransport() {
    if (Epoll.isAvailable()) {
      return EPOLL;
    }
    if (System.getProperty("os.name", "").equals("Linux")) {
      LoggerFactory.getLogger(Transport.class)
          .warn(
              "Using NIO, which is slower and cannot limit a socket's unsent bytes, because epoll is unavailable: {}",
              Epoll.unavailabilityCause().toString());
    }
    return NIO;
  }

  IoHandlerFactory createIoHandlerFactory() {
    return this == EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /** Does what the selector does for a readable {@code channel}, which may be empty. */
  void readChannel(Channel channel) {
    if (this == EPOLL) {
      ((IoHandle) channel.unsafe()).handle(null, (EpollIoEvent) () -> EpollIoOps.EPOLLIN);
    } else {
      ((AbstractNioChannel.NioUnsafe) channel.unsafe()).read();
    }
  }

  Channel createStreamChannel() {
    return this == EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
  }

  ServerChannel createListenerChannel() {
    return this == EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  Channel createDatagramChannel() {
    return this == EPOLL ? new EpollDatagramChannel() : new NioDatagramChannel();
  }
}
