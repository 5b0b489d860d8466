package io.gemlog.runtime.netty;

import org.jspecify.annotations.Nullable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Stands between a {@link NettyConnection}, which stays with the loop, and its channel on the
 * {@link SocketThread}. The loop calls the methods for the connection, and that thread the others.
 */
final class SocketBridge extends ChannelInboundHandlerAdapter {
  /** The socket is not read while the loop has this much of its input left to handle. */
  private static final int MAX_PENDING_INPUT_BYTES = NettyConnection.TARGET_FRAME_BYTES;

  /** The most input that can still arrive after {@link #setReadEnabled} has stopped it. */
  static final int MAX_LATE_INPUT_BYTES = MAX_PENDING_INPUT_BYTES + FrameBuffers.MAX_READ_BYTES;

  private final LoopThread loop;
  private final SocketThread thread;
  private final NettyConnection connection;
  private final Channel channel;
  private final AtomicInteger pendingInputBytes = new AtomicInteger();
  private volatile boolean readEnabled;

  // Owned by the loop.
  private boolean moving = true;
  private boolean closeDue;

  // Owned by the socket thread.
  private boolean flushRequested;

  /** Starts to move {@code channel}, which must have no unsent output. */
  SocketBridge(LoopThread loop, SocketThread thread, NettyConnection connection, Channel channel) {
    this.loop = loop;
    this.thread = thread;
    this.connection = connection;
    this.channel = channel;
    this.readEnabled = channel.config().isAutoRead();
    channel.deregister().addListener(result -> loop.runGuarded(this::registerChannel));
  }

  private void registerChannel() {
    if (closeDue || !channel.isOpen()) {
      channel.unsafe().closeForcibly();
      connection.abort(false, "connection closed by the other side");
      return;
    }
    channel.pipeline().replace(connection, null, this);
    thread
        .registerChannel(channel)
        .addListener(result -> loop.execute(() -> finishMove(result.cause())));
  }

  private void finishMove(@Nullable Throwable cause) {
    moving = false;
    if (cause != null) {
      connection.abort(false, Sockets.describeError(cause));
    } else if (closeDue) {
      closeChannel();
    } else {
      thread.addCommand(this::updateAutoRead);
      connection.requestFlush();
    }
  }

  /** Returns whether the channel belongs to neither thread, so that output must wait. */
  boolean isMoving() {
    return moving;
  }

  void writeFrame(ByteBuf frame) {
    int frameBytes = frame.readableBytes();
    thread.addCommand(
        () -> {
          channel
              .write(frame)
              .addListener(
                  result ->
                      thread.addEvent(() -> connection.completeWrite(frameBytes, result.cause())));
          if (!flushRequested) {
            flushRequested = true;
            thread.requestFlush(this);
          }
        });
  }

  void setReadEnabled(boolean enabled) {
    if (readEnabled != enabled) {
      readEnabled = enabled;
      if (!moving) {
        thread.addCommand(this::updateAutoRead);
      }
    }
  }

  /** Closes after the socket has accepted what it can of the written frames. */
  void closeChannel() {
    closeDue = true;
    if (!moving) {
      thread.addCommand(
          () -> {
            flushChannel();
            Sockets.closeBelowTls(channel);
          });
    }
  }

  void flushChannel() {
    flushRequested = false;
    channel.flush();
  }

  private void updateAutoRead() {
    channel.config().setAutoRead(readEnabled && pendingInputBytes.get() < MAX_PENDING_INPUT_BYTES);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object data) {
    ByteBuf input = (ByteBuf) data;
    byte[] bytes = ByteBufUtil.getBytes(input);
    input.release();
    boolean pauses = pendingInputBytes.addAndGet(bytes.length) >= MAX_PENDING_INPUT_BYTES;
    if (pauses || !readEnabled) {
      channel.config().setAutoRead(false);
    }
    thread.addEvent(
        () -> {
          connection.channelRead(context, Unpooled.wrappedBuffer(bytes));
          pendingInputBytes.addAndGet(-bytes.length);
          if (pauses && !moving) {
            thread.addCommand(this::updateAutoRead);
          }
        });
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    thread.addEvent(() -> connection.channelInactive(context));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    thread.addEvent(() -> connection.exceptionCaught(context, cause));
  }
}
