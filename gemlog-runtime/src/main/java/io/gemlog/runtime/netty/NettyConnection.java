package io.gemlog.runtime.netty;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Limits;
import io.gemlog.protocol.codec.ByteReader;
import io.gemlog.protocol.codec.ByteWriter;
import io.gemlog.protocol.codec.MalformedDataException;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.MessageCodec;
import io.gemlog.protocol.message.SessionMessage;
import io.gemlog.runtime.Connection;
import io.gemlog.runtime.ConnectionHandler;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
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

  private enum State {
    CONNECTING,
    OPEN,
    CLOSED
  }

  /** Follows the memory and the lifetime of a connection. */
  interface Observer {
    /** The observer may close any connection. */
    void onBufferChange(long bufferedBytes);

    void onRelease();
  }

  private final LoopThread loop;
  private final FrameBuffers buffers;
  private final FrameParser parser;
  private final Runnable flushTask = this::flushOutput;
  private final List<ByteBuf> finishedFrames = new ArrayList<>();
  private State state = State.CONNECTING;
  private boolean readEnabled = true;
  private boolean flushRequested;
  private boolean drainEventDue;
  private @Nullable Channel channel;
  private @Nullable ByteWriter openFrame;
  private long finishedBytes;

  /** The bytes of the frames that the channel holds and the socket has not yet accepted whole. */
  private long channelBytes;

  /** Null once the handler must get no further call. */
  private @Nullable ConnectionHandler handler;

  private boolean closedByOwner;
  private @Nullable Observer observer;

  // Calls of countStalledTick since the last whole frame in each direction.
  private int inputStalledTicks;
  private int outputStalledTicks;

  NettyConnection(LoopThread loop, FrameBuffers buffers) {
    this.loop = loop;
    this.buffers = buffers;
    this.parser = new FrameParser(buffers);
  }

  void setHandler(ConnectionHandler handler) {
    this.handler = closedByOwner ? null : handler;
  }

  void setObserver(@Nullable Observer observer) {
    this.observer = observer;
  }

  /** Limits the frames that the other side may send. */
  void setMaxFrameBytes(int maxFrameBytes) {
    parser.setMaxFrameBytes(maxFrameBytes);
  }

  boolean isOpen() {
    return state == State.OPEN;
  }

  @Nullable SSLSession findTlsSession() {
    SslHandler tls = requireNonNull(channel).pipeline().get(SslHandler.class);
    return tls == null ? null : tls.engine().getSession();
  }

  /** Returns for how many consecutive calls the same frame has been partly received or sent. */
  int countStalledTick() {
    inputStalledTicks = readEnabled && parser.isWithinFrame() ? inputStalledTicks + 1 : 0;
    outputStalledTicks = channelBytes > 0 ? outputStalledTicks + 1 : 0;
    return Math.max(inputStalledTicks, outputStalledTicks);
  }

  void connect(Sockets sockets, InetSocketAddress address, @Nullable OutboundTls tls) {
    if (state == State.CLOSED) {
      return;
    }
    try {
      Channel newChannel = sockets.createStreamChannel();
      if (attachChannel(sockets, newChannel, tls == null ? null : tls.createHandler())) {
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
    if (cause != null && Sockets.isTlsMismatch(cause)) {
      abortPermanently(Sockets.describeError(cause));
    } else if (cause != null) {
      abort(false, Sockets.describeError(cause));
    } else if (tls.acceptsPeer(requireNonNull(findTlsSession()))) {
      startSending();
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
    if (state == State.CLOSED) {
      return;
    }
    ByteWriter frame = openFrame;
    if (frame == null) {
      frame = buffers.acquireFrame();
      openFrame = frame;
      requestFlush();
    }
    int messageOffset = frame.getSize();
    MessageCodec.writeMessage(message, frame);
    if (frame.getSize() >= TARGET_FRAME_BYTES) {
      finishFullFrame(frame, message, messageOffset);
      reportBufferChange();
    } else if (message instanceof SessionMessage.Hello) {
      finishOpenFrame(); // A node accepts only small frames until it has seen the Hello.
    }
  }

  private void finishFullFrame(ByteWriter frame, Message lastMessage, int lastMessageOffset) {
    int payloadBytes = frame.getSize() - Frames.HEADER_BYTES;
    drainEventDue = true;
    if (payloadBytes <= Limits.MAX_FRAME_BYTES) {
      finishOpenFrame();
    } else if (lastMessageOffset > Frames.HEADER_BYTES) {
      frame.truncate(lastMessageOffset);
      finishOpenFrame();
      send(lastMessage);
    } else {
      frame.truncate(lastMessageOffset);
      refuse(
          "%s message bytes=%d exceeds the limit of %d"
              .formatted(
                  lastMessage.getClass().getSimpleName(), payloadBytes, Limits.MAX_FRAME_BYTES));
    }
  }

  private void finishOpenFrame() {
    if (openFrame != null) {
      finishedBytes += openFrame.getSize();
      finishedFrames.add(Frames.finishFrame(openFrame));
      buffers.releaseFrame(openFrame);
      openFrame = null;
    }
  }

  private void requestFlush() {
    if (!flushRequested) {
      loop.checkCurrentThread();
      flushRequested = true;
      loop.requestFlush(flushTask);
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
    if (observer != null) {
      long openFrameBytes = openFrame == null ? 0 : openFrame.getArray().length;
      observer.onBufferChange(
          channelBytes + finishedBytes + openFrameBytes + parser.getBufferedBytes());
    }
  }

  private void writeFrames() {
    Channel target = requireNonNull(channel);
    finishOpenFrame();
    channelBytes += finishedBytes;
    finishedBytes = 0;
    for (ByteBuf frame : finishedFrames) {
      int frameBytes = frame.readableBytes();
      target.write(frame).addListener(result -> completeWrite(frameBytes, result.cause()));
    }
    finishedFrames.clear();
    target.flush();
  }

  private void completeWrite(int frameBytes, @Nullable Throwable cause) {
    channelBytes -= frameBytes;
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
  public long getQueuedBytes() {
    return channelBytes + finishedBytes + (openFrame == null ? 0 : openFrame.getSize());
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    readEnabled = enabled;
    if (channel != null && state != State.CLOSED) {
      channel.config().setAutoRead(enabled);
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
    loop.runGuarded(() -> deliverMessages(input));
    input.release();
    loop.runGuarded(this::reportBufferChange);
  }

  private void deliverMessages(ByteBuf input) {
    ByteReader payload = null;
    while (state == State.OPEN && !loop.isStopped()) {
      Message message;
      try {
        while (payload == null || !payload.hasRemaining()) {
          payload = parser.readPayload(input);
          if (payload == null) {
            return;
          }
          inputStalledTicks = 0;
        }
        message = MessageCodec.readMessage(payload);
      } catch (MalformedDataException e) {
        refuse("malformed input: " + e.getMessage());
        return;
      }
      requireNonNull(handler).onMessage(message);
    }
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
