package io.gemlog.runtime.netty;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.HeapSize;
import io.gemlog.protocol.Limits;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.protocol.message.VersionNegotiation;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.gemlog.runtime.FairExecutor.Priority;
import io.gemlog.runtime.PrefetchingHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection, owned by the loop. Messages are encoded straight into an open frame, so Netty
 * sees one buffer and one promise per frame, and nothing per message.
 */
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
  /**
   * A frame is finished at this size, so that both sides encode and decode within the CPU cache.
   */
  static final int TARGET_FRAME_BYTES = 64 << 10;

  /** Handling this much input costs about as much as holding it for a later quantum. */
  private static final int MAX_UNHELD_BYTES = 256;

  /** What a {@link PrefetchingHandler} loads for this many stays in the CPU's first cache. */
  private static final int MAX_PREFETCHED_MESSAGES = 32;

  /** Beyond this, a larger batch saves little of the cost of a write to the socket. */
  private static final int MAX_BATCHED_BYTES = 16 << 10;

  /** More arrives in one iteration only from a closed socket, which epoll would read to its end. */
  private static final int MAX_HELD_READ_BYTES = FrameBuffers.MAX_READ_BYTES / 2 * 3;

  /** Well below the time for which a client waits for the answer to a ping. */
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private enum State {
    CONNECTING,
    OPEN,
    CLOSED
  }

  /** Follows the memory and the lifetime of a connection. */
  interface Observer {
    /** The observer may close any connection. */
    void onBufferChange(long bufferedBytes);

    boolean hasBufferCapacity(long bytes);

    LargeFrameGate getFrameGate();

    void onRelease();
  }

  /** The rest of a frame, and the bytes that were read after it. */
  private record HeldInput(ByteReader payload, ByteBuf following, int sizeBytes) {}

  private final LoopThread loop;
  private final FrameBuffers buffers;
  private final LargeFrameGate frameGate;
  private final FrameParser parser;
  private final VersionNegotiation negotiation = new VersionNegotiation();
  private final Runnable flushTask = this::flushOutput;
  private final Runnable batchedFlushTask = this::flushBatch;
  private final List<ByteBuf> finishedFrames = new ArrayList<>();
  private State state = State.CONNECTING;
  private boolean readEnabled = true;
  private boolean flushRequested;
  private boolean batchedFlushRequested;
  private boolean drainEventDue;
  private @Nullable Channel channel;

  /** The socket of an epoll channel without TLS, or null. */
  private @Nullable Socket plainSocket;

  private @Nullable ByteWriter openFrame;
  private long finishedBytes;

  /** A moving average, in which a long frame counts as {@link #TARGET_FRAME_BYTES}. */
  private int meanFrameBytes;

  /** The bytes of the frames that the channel holds and the socket has not yet accepted whole. */
  private long channelBytes;

  /** Null once the handler must get no further call. */
  private @Nullable ConnectionHandler handler;

  private boolean closedByOwner;
  private int maxListElements = Integer.MAX_VALUE;
  private @Nullable Observer observer;
  private boolean fromClient;
  private boolean hasSentWrites;
  private @Nullable HeldInput heldInput;

  // The client of chargeBuffersTo, and the next in the list of the connections charged to it.
  private NettyConnection chargedConnection = this;
  private @Nullable NettyConnection dependentConnection;

  // Calls of countStalledTick since the last whole frame in each direction.
  private int inputStalledTicks;
  private int outputStalledTicks;
  private long sentBytes;
  private long receivedBytes;

  // The client's frame whose progress is being reported, and when the next report is due.
  private long progressFrameCount = -1;
  private long nextProgressNanos;

  private LargeFrameGate.@Nullable Ticket frameTicket;
  private long ticketFrameCount;

  NettyConnection(LoopThread loop, FrameBuffers buffers, LargeFrameGate frameGate) {
    this.loop = loop;
    this.buffers = buffers;
    this.frameGate = frameGate;
    this.parser = new FrameParser(buffers);
  }

  void setHandler(ConnectionHandler handler) {
    this.handler = closedByOwner ? null : handler;
  }

  void setObserver(@Nullable Observer observer) {
    this.observer = observer;
  }

  /**
   * Makes this connection share the time of the {@link FairScheduler}, and flush after those of
   * nodes.
   */
  void markAsClient() {
    fromClient = true;
  }

  /** Makes the loop also read this connection between its tasks for clients. */
  void markAsNode() {
    loop.nodeConnections.addConnection(this);
  }

  /** Handles the input that has arrived, without waiting for the selector to report it. */
  void readInput(Transport transport) {
    if (state == State.OPEN && channel != null && channel.config().isAutoRead()) {
      transport.readChannel(channel);
    }
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  /** Limits the frames that the other side may send. */
  void setMaxFrameBytes(int maxFrameBytes) {
    parser.setMaxFrameBytes(maxFrameBytes);
  }

  /** Limits the elements of the lists in each received message. */
  void setMaxListElements(int maxListElements) {
    this.maxListElements = maxListElements;
  }

  boolean isOpen() {
    return state == State.OPEN;
  }

  /** Adds {@code handler} before TLS. */
  void prependHandler(ChannelHandler handler) {
    requireNonNull(channel).pipeline().addFirst(handler);
  }

  @Nullable SSLSession findTlsSession() {
    SslHandler tls = requireNonNull(channel).pipeline().get(SslHandler.class);
    return tls == null ? null : tls.engine().getSession();
  }

  /** Returns for how many consecutive calls the same frame has been partly received or sent. */
  int countStalledTick() {
    boolean awaitsInput = readEnabled && parser.isWithinFrame() && !isFrameWaiting();
    inputStalledTicks = awaitsInput ? inputStalledTicks + 1 : 0;
    outputStalledTicks = channelBytes > 0 ? outputStalledTicks + 1 : 0;
    return Math.max(inputStalledTicks, outputStalledTicks);
  }

  /** Returns the bytes received, plus those that the socket has accepted. */
  long getTransferredBytes() {
    ChannelOutboundBuffer output = requireNonNull(channel).unsafe().outboundBuffer();
    return receivedBytes
        + sentBytes
        + (output == null
            ? 0
            : channelBytes - output.totalPendingWriteBytes() + output.currentProgress());
  }

  void connect(
      Sockets sockets, InetSocketAddress address, int partition, @Nullable OutboundTls tls) {
    if (state == State.CLOSED) {
      return;
    }
    try {
      Channel newChannel = sockets.createStreamChannel();
      if (attachChannel(sockets, newChannel, tls == null ? null : tls.createHandler())) {
        if (partition != 0) {
          newChannel.pipeline().addFirst(PartitionPrefix.createWriter(partition));
        }
        newChannel
            .connect(address)
            .addListener(result -> loop.runGuarded(() -> completeConnect(result.cause(), tls)));
      }
    } catch (ChannelException e) {
      abort(false, Sockets.describeError(e));
    }
  }

  /** Takes over an accepted channel, and returns false if it has already failed. */
  boolean accept(Sockets sockets, Channel accepted, @Nullable ChannelHandler tls) {
    state = State.OPEN;
    return attachChannel(sockets, accepted, tls);
  }

  private boolean attachChannel(Sockets sockets, Channel newChannel, @Nullable ChannelHandler tls) {
    Throwable cause;
    try {
      newChannel.config().setAutoRead(readEnabled);
      cause = sockets.registerStream(newChannel, tls, this).cause();
    } catch (ChannelException e) {
      cause = e;
    }
    if (cause != null) {
      newChannel.unsafe().closeForcibly();
      abort(false, Sockets.describeError(cause));
      return false;
    }
    channel = newChannel;
    if (tls == null
        && newChannel instanceof UnixChannel unix
        && unix.fd() instanceof Socket socket) {
      plainSocket = socket;
    }
    return true;
  }

  private void completeConnect(@Nullable Throwable cause, @Nullable OutboundTls tls) {
    if (state == State.CLOSED) {
      return;
    }
    Channel connected = requireNonNull(channel);
    if (cause != null) {
      abort(Sockets.isRefusal(cause), Sockets.describeError(cause));
    } else if (connected.isActive() && connected.localAddress().equals(connected.remoteAddress())) {
      // The kernel chose the unused target port as the source port, and connected it to itself.
      abort(true, "Connection refused");
    } else if (tls == null) {
      startSending();
    } else {
      connected
          .pipeline()
          .get(SslHandler.class)
          .handshakeFuture()
          .addListener(result -> loop.runGuarded(() -> completeHandshake(result.cause(), tls)));
    }
  }

  private void completeHandshake(@Nullable Throwable cause, OutboundTls tls) {
    if (state == State.CLOSED) {
      return;
    }
    if (cause != null && Sockets.isTlsMismatch(cause) && !tls.anyPeerVerified().get()) {
      abortPermanently(Sockets.describeError(cause));
    } else if (cause != null) {
      abort(false, Sockets.describeError(cause));
    } else if (tls.acceptsPeer(requireNonNull(findTlsSession()))) {
      tls.anyPeerVerified().set(true);
      startSending();
      tls.monitorPeer(this);
    } else {
      abortPermanently("the certificate does not have the cluster id as its OU");
    }
  }

  /** Aborts, and tells the handler with a Goodbye that reconnecting will not help. */
  private void abortPermanently(String reason) {
    loop.execute(
        () -> {
          if (handler != null) {
            handler.onMessage(new SessionMessage.Goodbye(reason));
          }
        });
    abort(false, reason);
  }

  private void startSending() {
    state = State.OPEN;
    drainEventDue = getQueuedBytes() > 0;
    requestFlush();
  }

  @Override
  public void send(Message message) {
    if (state != State.CLOSED) {
      requestFlush();
      addMessage(message);
    }
  }

  @Override
  public void sendBatched(Message message) {
    if (state == State.CLOSED) {
      return;
    }
    long bufferedBytes = getBufferedBytes();
    addMessage(message);
    if (getQueuedBytes() > MAX_BATCHED_BYTES) {
      requestFlush();
    } else if (!batchedFlushRequested) {
      batchedFlushRequested = true;
      loop.batchedFlushes.addStep(batchedFlushTask);
    }
    if (getBufferedBytes() != bufferedBytes) {
      reportBufferChange();
    }
  }

  private void flushBatch() {
    batchedFlushRequested = false;
    if (openFrame != null) {
      requestFlush();
    }
  }

  private void addMessage(Message message) {
    ByteWriter frame = openFrame;
    if (frame == null) {
      frame = buffers.acquireFrame(meanFrameBytes * 3 / 2);
      openFrame = frame;
    }
    int messageOffset = frame.getSize();
    int version = negotiation.recordSent(message);
    try {
      encodeMessage(message, version, frame);
    } catch (FrameBuffers.LargeMessageException e) {
      frame.truncate(messageOffset);
      finishOpenFrame();
      sendLargeMessage(message, version);
      return;
    }
    if (frame.getSize() >= TARGET_FRAME_BYTES) {
      drainEventDue = true;
      finishOpenFrame();
      reportBufferChange();
    } else if (message instanceof SessionMessage.Hello) {
      finishOpenFrame(); // A node accepts only small frames until it has seen the Hello.
    }
  }

  private static void encodeMessage(Message message, int version, ByteWriter frame) {
    MessageCodec.selectVersion(version, frame);
    MessageCodec.writeMessage(message, frame);
  }

  private void sendLargeMessage(Message message, int version) {
    Consumer<ByteWriter> encoder = frame -> encodeMessage(message, version, frame);
    int payloadBytes = Frames.countPayloadBytes(encoder);
    if (payloadBytes > Limits.MAX_FRAME_BYTES) {
      refuse(
          "%s message bytes=%d exceeds the limit of %d"
              .formatted(message.getClass().getSimpleName(), payloadBytes, Limits.MAX_FRAME_BYTES));
      return;
    }
    finishedFrames.add(Frames.encodeLargeFrame(encoder, payloadBytes));
    finishedBytes += Frames.HEADER_BYTES + payloadBytes;
    drainEventDue = true;
    reportBufferChange();
  }

  private void finishOpenFrame() {
    if (openFrame != null) {
      if (openFrame.getSize() > Frames.HEADER_BYTES) {
        finishedBytes += openFrame.getSize();
        finishedFrames.add(Frames.finishFrame(openFrame));
      }
      releaseOpenFrame(openFrame);
    }
  }

  private void releaseOpenFrame(ByteWriter frame) {
    meanFrameBytes += (Math.min(frame.getSize(), TARGET_FRAME_BYTES) - meanFrameBytes) / 4;
    buffers.releaseFrame(frame);
    openFrame = null;
  }

  private void requestFlush() {
    if (!flushRequested) {
      loop.checkCurrentThread();
      flushRequested = true;
      loop.requestFlush(flushTask, fromClient);
    }
  }

  /** While the socket is full, output stays here, where small messages still share a frame. */
  private void flushOutput() {
    flushRequested = false;
    if (state == State.OPEN && channelBytes == 0) {
      writeFrames();
      if (channelBytes > 0) {
        drainEventDue = true;
      } else if (drainEventDue) {
        drainEventDue = false;
        loop.execute(this::reportDrain);
      }
    }
    reportBufferChange();
  }

  private void reportBufferChange() {
    if (chargedConnection.observer != null) {
      chargedConnection.observer.onBufferChange(chargedConnection.getBufferedBytes());
    }
  }

  /**
   * A pooled array may be far longer than its frame, which matters only while the socket is full.
   */
  private long getOpenFrameBytes() {
    if (openFrame == null) {
      return 0;
    }
    return channelBytes > 0 ? openFrame.getArray().length : openFrame.getSize();
  }

  private long getBufferedBytes() {
    return channelBytes
        + finishedBytes
        + getOpenFrameBytes()
        + parser.getBufferedBytes()
        + (heldInput == null ? 0 : heldInput.sizeBytes())
        + (dependentConnection == null ? 0 : dependentConnection.getBufferedBytes());
  }

  @Override
  public boolean hasBufferCapacity(long bytes) {
    return observer == null || observer.hasBufferCapacity(bytes);
  }

  @Override
  public void chargeBuffersTo(Connection client) {
    if (client instanceof NettyConnection charged) {
      chargedConnection = charged;
      dependentConnection = charged.dependentConnection;
      charged.dependentConnection = this;
    }
  }

  private void writeFrames() {
    int acceptedBytes = trySendOpenFrame();
    if (acceptedBytes > 0 && openFrame == null) {
      return;
    }
    Channel target = requireNonNull(channel);
    finishOpenFrame();
    if (acceptedBytes > 0) {
      finishedFrames.get(0).skipBytes(acceptedBytes);
      finishedBytes -= acceptedBytes;
    }
    channelBytes += finishedBytes;
    finishedBytes = 0;
    for (ByteBuf frame : finishedFrames) {
      int frameBytes = frame.readableBytes();
      target.write(frame).addListener(result -> completeWrite(frameBytes, result.cause()));
    }
    finishedFrames.clear();
    target.flush();
  }

  /**
   * Offers the only queued frame straight to the socket, without Netty's buffer, promise and
   * pipeline. Returns the accepted bytes, and releases the frame if that is all of it.
   */
  private int trySendOpenFrame() {
    ByteWriter frame = openFrame;
    if (frame == null
        || frame.getSize() == Frames.HEADER_BYTES
        || channelBytes + finishedBytes > 0
        || plainSocket == null
        // Netty reports its own close later, when another file may have the descriptor.
        || !plainSocket.isOpen()) {
      return 0;
    }
    int acceptedBytes = buffers.trySendFrame(frame, plainSocket);
    sentBytes += acceptedBytes;
    if (acceptedBytes == frame.getSize()) {
      outputStalledTicks = 0;
      releaseOpenFrame(frame);
    }
    return acceptedBytes;
  }

  private void completeWrite(int frameBytes, @Nullable Throwable cause) {
    channelBytes -= frameBytes;
    sentBytes += frameBytes;
    outputStalledTicks = 0;
    if (cause != null) {
      // Deferred, since Netty may call this from within writeFrames.
      loop.execute(() -> abort(false, Sockets.describeError(cause)));
    } else if (channelBytes == 0 && drainEventDue) {
      requestFlush();
    }
  }

  private void reportDrain() {
    if (handler != null && state == State.OPEN) {
      handler.onDrained();
    }
  }

  @Override
  public int getVersion() {
    return negotiation.getVersion();
  }

  @Override
  public long getQueuedBytes() {
    return channelBytes + finishedBytes + (openFrame == null ? 0 : openFrame.getSize());
  }

  @Override
  public long getReceivedBytes() {
    return receivedBytes;
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    readEnabled = enabled;
    updateAutoRead();
  }

  private boolean isFrameWaiting() {
    return frameTicket != null && !frameTicket.isAdmitted();
  }

  private void updateAutoRead() {
    if (channel != null && state != State.CLOSED) {
      channel.config().setAutoRead(readEnabled && heldInput == null && !isFrameWaiting());
    }
  }

  /** A frame queues only once enough of it has arrived, so headers alone cannot fill the queue. */
  private void updateFrameTicket() {
    if (frameTicket != null && ticketFrameCount != parser.getFrameCount()) {
      frameTicket.release();
      frameTicket = null;
      updateAutoRead();
    }
    int frameBytes = parser.getIncompletePayloadLength();
    if (frameBytes > HeapSize.MAX_UNROUNDED_BYTES
        && frameTicket == null
        && parser.getBufferedBytes() >= FrameBuffers.MAX_READ_BYTES) {
      ticketFrameCount = parser.getFrameCount();
      LargeFrameGate gate = observer == null ? frameGate : observer.getFrameGate();
      frameTicket = gate.addFrame(frameBytes, this::updateAutoRead);
      updateAutoRead();
    }
  }

  @Override
  public void close() {
    closedByOwner = true;
    handler = null;
    flushAndClose();
  }

  /** Tells the other side and the handler why the connection cannot continue, and closes it. */
  private void refuse(String reason) {
    closeWith(new SessionMessage.Goodbye(reason), reason);
  }

  /** Sends {@code lastMessage} if the socket accepts it at once, closes, and tells the handler. */
  void closeWith(Message lastMessage, String reason) {
    send(lastMessage);
    flushAndClose();
    reportClose(false, reason);
  }

  /** Ends like {@link #abort}, but leaves the channel open for another loop. */
  void abandonChannel() {
    channel = null;
    abort(false, "the connection is for another partition");
  }

  /** Closes without sending, and tells the handler. */
  void abort(boolean refused, String reason) {
    if (state != State.CLOSED) {
      releaseResources();
      reportClose(refused, reason);
    }
  }

  private void flushAndClose() {
    if (state == State.OPEN) {
      writeFrames();
    }
    releaseResources();
  }

  private void releaseResources() {
    state = State.CLOSED;
    openFrame = null;
    finishedFrames.forEach(ByteBuf::release);
    finishedFrames.clear();
    finishedBytes = 0;
    parser.discardFrame();
    updateFrameTicket();
    heldInput = null;
    if (observer != null) {
      observer.onRelease();
    }
    if (channel != null && channel.isOpen()) {
      // Closes below TLS, whose closing alert would wait behind the unsent output.
      channel.pipeline().firstContext().close();
    }
  }

  private void reportClose(boolean refused, String reason) {
    loop.execute(
        () -> {
          ConnectionHandler finalHandler = handler;
          handler = null;
          if (finalHandler != null) {
            finalHandler.onClose(refused, reason);
          }
        });
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object data) {
    ByteBuf input = (ByteBuf) data;
    receivedBytes += input.readableBytes();
    if (fromClient) {
      loop.fairScheduler.startInput();
      if (frameTicket != null) {
        frameTicket.recordProgress(input.readableBytes());
      }
    }
    loop.runGuarded(() -> receiveInput(input));
    input.release();
    if (fromClient && parser.getIncompletePayloadLength() >= TARGET_FRAME_BYTES) {
      loop.runGuarded(this::reportFrameProgress);
    }
    if (heldInput != null && heldInput.following().readableBytes() > MAX_HELD_READ_BYTES) {
      abort(false, "connection closed by the other side");
    }
    loop.runGuarded(this::reportBufferChange);
    updateFrameTicket();
  }

  /** The input of thousands of clients would otherwise make this node silent to the others. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (fromClient && loop.shouldYield()) {
      loop.serveNodesBetweenSockets();
    }
  }

  /**
   * Shows a client that its large frame is arriving. Its ping waits behind that frame, so on a slow
   * link it would otherwise time out, reconnect and send the frame again.
   */
  private void reportFrameProgress() {
    long nowNanos = System.nanoTime();
    if (progressFrameCount != parser.getFrameCount()) {
      progressFrameCount = parser.getFrameCount();
      nextProgressNanos = nowNanos + PROGRESS_INTERVAL_NANOS;
    } else if (nowNanos - nextProgressNanos >= 0) {
      nextProgressNanos = nowNanos + PROGRESS_INTERVAL_NANOS;
      send(new SessionMessage.Pong(/* viewIndex= */ 0));
    }
  }

  /**
   * Shows a client that its input awaits its turn, which can take seconds among thousands. It would
   * otherwise reconnect, and put its writes in doubt. An operator's client, which sends no writes,
   * would take this for the response to its ping.
   */
  void reportHeldInput() {
    if (heldInput != null && hasSentWrites) {
      send(new SessionMessage.Pong(/* viewIndex= */ 0));
    }
  }

  private void receiveInput(ByteBuf input) {
    if (heldInput != null) {
      // TLS delivers all records of a read, and epoll all input before the end of the stream.
      heldInput =
          new HeldInput(
              heldInput.payload(),
              heldInput.following(),
              heldInput.sizeBytes() + input.readableBytes());
      heldInput.following().writeBytes(input);
      return;
    }
    ByteReader rest = deliverMessages(null, input);
    if (rest != null) {
      // Other connections reuse both buffers.
      byte[] payload = rest.readRemainingBytes();
      holdInput(
          new HeldInput(
              new ByteReader(payload).setVersion(rest.getVersion()),
              Unpooled.buffer(input.readableBytes()).writeBytes(input.slice()),
              payload.length + input.readableBytes()));
    }
  }

  private void holdInput(HeldInput input) {
    heldInput = input;
    updateAutoRead();
    loop.executeFairly(Priority.WRITE, this::resumeInput);
  }

  private void resumeInput() {
    HeldInput held = heldInput;
    if (held == null) {
      return;
    }
    if (deliverMessages(held.payload(), Unpooled.EMPTY_BUFFER) != null) {
      holdInput(held);
      return;
    }
    heldInput = null;
    receiveInput(held.following());
    updateAutoRead();
    reportBufferChange();
  }

  /**
   * Returns the rest of a frame that must wait for a quantum, or null after all of {@code input}.
   */
  private @Nullable ByteReader deliverMessages(@Nullable ByteReader startedPayload, ByteBuf input) {
    ByteReader payload = startedPayload;
    while (isDelivering()) {
      Message message;
      List<Message> batch = null;
      try {
        while (payload == null || !payload.hasRemaining()) {
          payload = parser.readPayload(input);
          if (payload == null) {
            return null;
          }
          inputStalledTicks = 0;
        }
        if (fromClient
            && payload.getRemainingBytes() + input.readableBytes() > MAX_UNHELD_BYTES
            && loop.shouldYield()) {
          return payload;
        }
        message = MessageCodec.readMessage(payload.limitListElements(maxListElements));
        if (!fromClient
            && payload.hasRemaining()
            && handler instanceof PrefetchingHandler prefetching) {
          batch = readBatch(message, payload);
          prefetching.prefetchMessages(batch);
        }
      } catch (MalformedDataException e) {
        refuse(SessionMessage.Goodbye.MALFORMED_INPUT + e.getMessage());
        return null;
      }
      payload = payload.hasRemaining() ? payload : null; // A large frame is garbage from here on.
      deliverMessage(message);
      for (int index = 1; batch != null && index < batch.size() && isDelivering(); index++) {
        deliverMessage(batch.get(index));
      }
    }
    return null;
  }

  /** A malformed message ends the connection, so those before it in the batch may be lost too. */
  private List<Message> readBatch(Message first, ByteReader payload) {
    List<Message> messages = new ArrayList<>(MAX_PREFETCHED_MESSAGES);
    messages.add(first);
    while (messages.size() < MAX_PREFETCHED_MESSAGES && payload.hasRemaining()) {
      messages.add(MessageCodec.readMessage(payload.limitListElements(maxListElements)));
    }
    return messages;
  }

  private boolean isDelivering() {
    return state == State.OPEN && !loop.isStopped();
  }

  private void deliverMessage(Message message) {
    negotiation.recordReceived(message);
    hasSentWrites |= message instanceof ClientMessage.Write;
    requireNonNull(handler).onMessage(message);
  }

  @Override
  public String toString() {
    return channel == null ? "unconnected" : String.valueOf(channel.remoteAddress());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    abort(false, "connection closed by the other side");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    abort(false, Sockets.describeError(cause));
  }
}
