package io.gemlog.runtime.netty;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.message.Message;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Network;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ServerChannel;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * The production {@link EventLoop} and {@link Network}: one daemon thread, on epoll where it is
 * available and on NIO elsewhere.
 *
 * <p>Only the loop may call the methods of {@link Network}, so start a node or a client from {@link
 * #execute}.
 */
public final class NettyRuntime implements EventLoop, Network, AutoCloseable {
  private final long startNanos = System.nanoTime();
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final Transport transport;
  private final LoopThread loop;
  private final AddressResolver resolver;
  private final Sockets sockets;
  private final FrameBuffers buffers = new FrameBuffers();
  private final DatagramEndpoint datagrams;

  /**
   * Starts the loop.
   *
   * @param failureHandler gets the first exception that escapes a task or a handler. By then the
   *     sockets are closed, and no further task, timer or handler will run
   */
  public NettyRuntime(String threadName, Consumer<Throwable> failureHandler) {
    this(threadName, failureHandler, Transport.findBest());
  }

  NettyRuntime(String threadName, Consumer<Throwable> failureHandler, Transport transport) {
    this.transport = transport;
    loop = new LoopThread(threadName, transport, failureHandler);
    resolver = new AddressResolver(this, AddressResolver.SYSTEM_LOOKUP);
    sockets = new Sockets(loop, transport);
    datagrams = new DatagramEndpoint(loop, sockets, buffers);
    loop.start();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    loop.schedule(delayNanos, task);
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime() - startNanos;
  }

  @Override
  public long getClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  /** Returns whether the calling thread is the loop. */
  public boolean isLoopThread() {
    return loop.isCurrentThread();
  }

  @Override
  public Connection connect(Address address, ConnectionHandler handler) {
    loop.checkCurrentThread();
    NettyConnection connection = new NettyConnection(loop, buffers);
    connection.setHandler(handler);
    resolver.resolveAddress(
        address,
        socketAddress -> connection.connect(sockets, socketAddress),
        reason -> connection.abort(false, reason));
    return connection;
  }

  @Override
  public void listen(Address address, Function<Connection, ConnectionHandler> acceptor)
      throws IOException {
    loop.checkCurrentThread();
    sockets.bindListener(address, new ConnectionAcceptor(loop, sockets, buffers, acceptor));
  }

  @Override
  public void listenForDatagrams(Address address, Consumer<Message> receiver) throws IOException {
    loop.checkCurrentThread();
    datagrams.bind(address, receiver);
  }

  @Override
  public void sendDatagram(Address address, Message message) {
    loop.checkCurrentThread();
    var socketAddress = resolver.findResolvedAddress(address);
    if (socketAddress != null) {
      datagrams.send(socketAddress, message);
    }
  }

  /** Returns a bootstrap for a listener of another protocol, whose channels share this loop. */
  public ServerBootstrap createServerBootstrap() {
    ChannelFactory<ServerChannel> factory = transport::createListenerChannel;
    return loop.createServerBootstrap().channelFactory(factory);
  }

  /** Stops the loop as if {@code cause} had escaped a task. Any thread may call this. */
  public void fail(Throwable cause) {
    loop.fail(cause);
  }

  /**
   * Runs the tasks submitted so far, sends what the sockets accept at once, closes them and ends
   * the thread. Later tasks are dropped. From another thread, this waits until the ports are free.
   */
  @Override
  public void close() {
    loop.close();
  }
}
