package io.gemlog.runtime.netty;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.message.Message;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Network;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.security.ClientTls;
import io.gemlog.runtime.security.DatagramAuthenticator;
import io.gemlog.runtime.security.ExpiryProofs;
import io.gemlog.runtime.security.NodeCredentials;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.OptionalSslHandler;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The production {@link EventLoop} and {@link Network}: one daemon thread, on epoll where it is
 * available and on NIO elsewhere.
 *
 * <p>Only the loop may call the methods of {@link Network}, so start a node or a client from {@link
 * #execute}.
 */
public final class NettyRuntime implements EventLoop, Network, AutoCloseable {
  /** The TLS handshakes of more clients would keep a node from answering its peers. */
  private static final int MAX_TLS_ACCEPTS_PER_ITERATION = 1;

  /** With fewer, a busy loop accepts a connection only after its client has given it up. */
  private static final int MAX_ACCEPTS_PER_ITERATION = 16;

  private static final int TCP_ESTABLISHED = 1;

  private final long startNanos = System.nanoTime();
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final Transport transport;
  private final LoopThread loop;

  private final AddressResolver resolver;
  private final Map<Address, Address> redirectedAddresses = new ConcurrentHashMap<>();
  private final AtomicBoolean anyPeerVerified = new AtomicBoolean();
  private final Sockets sockets;
  private final FrameBuffers buffers = new FrameBuffers();
  private final LargeFrameGate frameGate;
  private final SharedPort port;
  private final int partitionCount;
  private final DatagramEndpoint datagrams;
  private final @Nullable NodeCredentials credentials;

  /** Null unless this is a node's runtime. */
  private final @Nullable Settings nodeSettings;

  private @Nullable Supplier<ChannelHandler> inputFilterFactory;

  /** Null in a client, which need not load the management classes. */
  private @Nullable CollectionForecast collectionForecast;

  /**
   * Starts the loop.
   *
   * @param failureHandler gets the first exception that escapes a task or a handler. By then the
   *     sockets are closed, and no further task, timer or handler will run
   */
  public NettyRuntime(String threadName, Consumer<Throwable> failureHandler) {
    this(threadName, failureHandler, Transport.findBest());
  }

  /** Starts a further loop of a node. Its connections present {@code credentials}, if any. */
  public NettyRuntime(
      String threadName,
      Consumer<Throwable> failureHandler,
      @Nullable NodeCredentials credentials) {
    this(threadName, failureHandler, credentials, Settings.DEFAULTS);
  }

  /**
   * Starts the loop of a node, whose listener enforces {@link ConnectionSettings}. With {@code
   * credentials}, all connections use TLS, and the node gets only authorized messages.
   */
  public NettyRuntime(
      String threadName,
      Consumer<Throwable> failureHandler,
      @Nullable NodeCredentials credentials,
      Settings nodeSettings) {
    this(
        threadName,
        failureHandler,
        Transport.findBest(),
        credentials,
        nodeSettings,
        new SharedPort());
  }

  NettyRuntime(String threadName, Consumer<Throwable> failureHandler, Transport transport) {
    this(threadName, failureHandler, transport, null, null, new SharedPort());
  }

  NettyRuntime(
      String threadName,
      Consumer<Throwable> failureHandler,
      Transport transport,
      @Nullable NodeCredentials credentials,
      @Nullable Settings nodeSettings,
      SharedPort port) {
    this.port = port;
    partitionCount = nodeSettings == null ? 1 : nodeSettings.get(NodeSettings.PARTITIONS);
    frameGate = new LargeFrameGate(this, LargeFrameGate.DEFAULT_LIMIT_BYTES / partitionCount);
    this.credentials = credentials;
    this.nodeSettings = nodeSettings;
    this.transport = transport;
    loop = new LoopThread(threadName, transport, failureHandler);
    resolver = new AddressResolver(this, AddressResolver.SYSTEM_LOOKUP);
    sockets = new Sockets(loop, transport);
    datagrams = new DatagramEndpoint(loop, sockets, buffers, port);
    loop.start();
  }

  /**
   * Starts the loop of a further partition, which listens on the ports that this loop has bound.
   */
  public NettyRuntime startSibling(
      String threadName, Consumer<Throwable> failureHandler, Settings partitionSettings) {
    return new NettyRuntime(
        threadName, failureHandler, transport, credentials, partitionSettings, port);
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void executeFairly(Priority priority, Runnable task) {
    loop.executeFairly(priority, task);
  }

  @Override
  public void recordLongLivedObject() {
    if (collectionForecast != null) {
      collectionForecast.recordLongLivedObject();
    }
  }

  @Override
  public long getExpectedPauseNanos() {
    if (collectionForecast == null) {
      collectionForecast = CollectionForecast.ofThisProcess();
    }
    return collectionForecast.predictPauseNanos(getNanoTime());
  }

  @Override
  public boolean shouldYield() {
    return loop.shouldYield();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    loop.schedule(delayNanos, task);
  }

  @Override
  public void extendIteration(long nanos) {
    loop.extendIteration(nanos);
  }

  /** Extends each further iteration that leaves no task to {@code nanos}. Call it on the loop. */
  public void setIterationInterval(long nanos) {
    loop.setIterationInterval(nanos);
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

  /**
   * Runs {@code flush}, a write to a client's socket, at the end of this iteration. Its expected
   * time counts against the quantum of the running fair task. Only the loop may call this.
   */
  public void requestClientFlush(Runnable flush) {
    loop.requestFlush(flush, /* toClient= */ true);
  }

  /** Returns whether the calling thread is the loop. */
  public boolean isLoopThread() {
    return loop.isCurrentThread();
  }

  public @Nullable NodeCredentials getCredentials() {
    return credentials;
  }

  @Override
  public String createExpiryProof(LogProperties properties) {
    return credentials == null
        ? ""
        : new ExpiryProofs(credentials.getTokenKeys()).createProof(properties);
  }

  @Override
  public Connection connect(Address address, ConnectionHandler handler) {
    return openConnection(
        address,
        credentials == null
            ? null
            : new OutboundTls(
                this, credentials.getConnectorContext(), address, credentials, anyPeerVerified),
        handler);
  }

  @Override
  public Connection connect(Address address, @Nullable ClientTls tls, ConnectionHandler handler) {
    return tls == null
        ? connect(address, handler)
        : openConnection(
            address,
            new OutboundTls(this, tls.getContext(), address, null, anyPeerVerified),
            handler);
  }

  /**
   * Opens the connections to any partition of {@code address} at {@code target}. TLS still verifies
   * the host of {@code address}. Any thread may call this.
   */
  public void redirectAddress(Address address, Address target) {
    redirectedAddresses.put(address.withPartition(0), target);
  }

  private Connection openConnection(
      Address address, @Nullable OutboundTls tls, ConnectionHandler handler) {
    loop.checkCurrentThread();
    NettyConnection connection = new NettyConnection(loop, buffers, frameGate);
    connection.setHandler(handler);
    if (nodeSettings != null) {
      connection.markAsNode();
    }
    resolver.resolveAddress(
        redirectedAddresses.getOrDefault(address.withPartition(0), address),
        socketAddress -> connection.connect(sockets, socketAddress, address.partition(), tls),
        reason -> connection.abort(false, reason));
    return connection;
  }

  @Override
  public void listen(Address address, Function<Connection, ConnectionHandler> acceptor)
      throws IOException {
    loop.checkCurrentThread();
    if (nodeSettings == null) {
      listenForChannels(
          address,
          MAX_TLS_ACCEPTS_PER_ITERATION,
          channel -> acceptConnection(channel, acceptor::apply));
      return;
    }
    AcceptedConnections connections = new AcceptedConnections(this, nodeSettings, credentials);
    Function<NettyConnection, ConnectionHandler> handlerFactory =
        connection -> connections.addConnection(connection, acceptor);
    if (address.partition() == 0) {
      listenForChannels(
          address,
          credentials == null ? MAX_ACCEPTS_PER_ITERATION : MAX_TLS_ACCEPTS_PER_ITERATION,
          channel -> {
            NettyConnection connection = acceptConnection(channel, handlerFactory);
            if (inputFilterFactory != null && connection.isOpen()) {
              String name = channel.pipeline().context(connection).name();
              channel.pipeline().addBefore(name, null, inputFilterFactory.get());
            }
            if (partitionCount > 1 && connection.isOpen()) {
              channel.pipeline().addFirst(port.createSelector(connection));
            }
          });
    } else {
      port.addStreamReceiver(
          address.partition(),
          (channel, input) ->
              execute(
                  () -> {
                    if (acceptConnection(channel, handlerFactory).isOpen()) {
                      channel.pipeline().fireChannelRead(input).fireChannelReadComplete();
                    }
                  }));
    }
  }

  private NettyConnection acceptConnection(
      Channel channel, Function<NettyConnection, ConnectionHandler> handlerFactory) {
    NettyConnection connection = new NettyConnection(loop, buffers, frameGate);
    // Plaintext gets as far as its Hello, so that the refusal is one that the sender can read.
    ChannelHandler tls =
        credentials == null ? null : new OptionalSslHandler(credentials.getAcceptorContext());
    if (connection.accept(sockets, channel, tls)) {
      loop.runGuarded(() -> connection.setHandler(handlerFactory.apply(connection)));
    }
    return connection;
  }

  @Override
  public void listenForDatagrams(Address address, Consumer<Message> receiver) throws IOException {
    loop.checkCurrentThread();
    DatagramAuthenticator authenticator =
        credentials == null
            ? null
            : new DatagramAuthenticator(
                credentials::getTokenKeys, NodeSettings.getAddress(requireNonNull(nodeSettings)));
    datagrams.bind(address, authenticator, receiver);
  }

  @Override
  public void refreshAddress(Address address) {
    resolver.refreshAddress(address);
  }

  @Override
  public void rotateAddress(Address address) {
    resolver.rotateAddress(address);
  }

  @Override
  public void sendDatagram(Address address, Message message) {
    loop.checkCurrentThread();
    var socketAddress = resolver.findResolvedAddress(address);
    if (socketAddress != null) {
      datagrams.send(address, socketAddress, message);
    }
  }

  /**
   * Listens for any protocol, and returns the listener. {@code receiver} gets each channel before
   * it belongs to a loop.
   */
  public Channel listenForChannels(
      Address address, int maxAcceptsPerIteration, Consumer<Channel> receiver) throws IOException {
    loop.checkCurrentThread();
    return sockets.bindListener(
        address, maxAcceptsPerIteration, new ConnectionAcceptor(loop, receiver));
  }

  /**
   * Registers an accepted channel of another protocol with this loop, or closes it and returns
   * false if it has already failed. Its first input arrives in a later iteration.
   */
  public boolean adoptChannel(Channel channel) {
    loop.checkCurrentThread();
    // Netty enables TCP_NODELAY on every socket.
    channel.config().setAllocator(PooledByteBufAllocator.DEFAULT);

    return loop.registerChannel(channel).isSuccess();
  }

  /**
   * Lets a handler of {@code factory} see the plaintext of each connection that the node accepts
   * from now on, and keep that of another protocol. Only the loop may call this.
   */
  public void setInputFilter(Supplier<ChannelHandler> factory) {
    loop.checkCurrentThread();
    inputFilterFactory = factory;
  }

  /** Returns the time since the kernel last sent data of {@code channel}; with NIO, the maximum. */
  public static long getSendIdleNanos(Channel channel) {
    return channel instanceof EpollSocketChannel socket && socket.isOpen()
        ? TimeUnit.MILLISECONDS.toNanos(socket.tcpInfo().lastDataSent())
        : Long.MAX_VALUE;
  }

  /** Returns whether the peer has closed or reset the open {@code channel}; with NIO, false. */
  public static boolean isClosedByPeer(Channel channel) {
    return channel instanceof EpollSocketChannel socket
        && socket.tcpInfo().state() != TCP_ESTABLISHED;
  }

  /** Returns a bootstrap for connections of another protocol, which share this loop. */
  public Bootstrap createBootstrap() {
    ChannelFactory<Channel> factory = transport::createStreamChannel;
    return new Bootstrap()
        .group(loop.getNettyLoop())
        .channelFactory(factory)
        .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT);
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
    loop.close(Long.MAX_VALUE);
  }

  /**
   * Closes like {@link #close}, but stops waiting after a second. It is for a loop that runs the
   * callbacks of an application, which may be waiting for the caller.
   */
  public void closeWithTimeout() {
    loop.close(TimeUnit.SECONDS.toNanos(1));
  }
}
