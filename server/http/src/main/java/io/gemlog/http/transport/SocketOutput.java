package io.gemlog.http.transport;

import static io.gemlog.http.transport.HttpConnection.NO_DEADLINE;

import io.gemlog.http.transport.SocketMessage.Kind;
import io.gemlog.runtime.DeferredTask;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;

/**
 * Writes the messages of a {@link SocketConnection}, and charges them to the buffer budget and the
 * transfer timeout until the socket has accepted them. Owned by the loop.
 */
final class SocketOutput {
  private static final int MESSAGE_OVERHEAD_BYTES = 256;

  /** Keeps a page that opens hundreds of long logs from taking the whole budget. */
  static final int MAX_BACKLOG_BYTES = 4 << 20;

  /** Several times what the open requests of a client that reads can cause. */
  private static final int MAX_UNSENT_MESSAGES = 16 << 10;

  /** An empty part precedes a larger body, whose transfer a page would take for silence. */
  private static final int MAX_UNANNOUNCED_BYTES = 4 << 10;

  private final HttpWorker worker;
  private final Channel channel;
  private final DeferredTask flushTask;
  private long unsentBytes;
  private int unsentMessageCount;
  private long deadlineNanos = NO_DEADLINE;

  SocketOutput(HttpWorker worker, Channel channel) {
    this.worker = worker;
    this.channel = channel;
    this.flushTask = worker.createDeferredTask(channel::flush);
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  /** A response without a body always fits, so that long reads cannot starve appends. */
  boolean hasCapacity(int bodyBytes) {
    return bodyBytes == 0
        || (unsentBytes < MAX_BACKLOG_BYTES && worker.budget.hasCapacity(bodyBytes));
  }

  void writeControl(Kind kind, int requestId) {
    writeMessages(kind, requestId, Exchange.NO_BODY, Exchange.NO_BODY);
  }

  /** Writes {@code body} in parts, of which the last has {@code kind}. */
  ChannelFuture writeMessages(Kind kind, int requestId, byte[] head, byte[] body) {
    if (unsentMessageCount >= MAX_UNSENT_MESSAGES
        || (!channel.isWritable() && !worker.budget.hasCapacity(MESSAGE_OVERHEAD_BYTES))) {
      return channel.close();
    }
    ByteBuf unsentHead = Unpooled.wrappedBuffer(head);
    ByteBuf unsentBody = Unpooled.wrappedBuffer(body);
    if (body.length > MAX_UNANNOUNCED_BYTES) {
      writeMessage(new SocketMessage(Kind.PART, requestId, unsentHead, Unpooled.EMPTY_BUFFER));
    }
    while (unsentBody.readableBytes() > SocketMessage.MAX_BODY_BYTES) {
      ByteBuf part = unsentBody.readSlice(SocketMessage.MAX_BODY_BYTES);
      writeMessage(new SocketMessage(Kind.PART, requestId, unsentHead, part));
    }
    return writeMessage(new SocketMessage(kind, requestId, unsentHead, unsentBody));
  }

  private ChannelFuture writeMessage(SocketMessage message) {
    ByteBuf encoded = message.encode(channel.alloc());
    int chargedBytes = encoded.readableBytes() + MESSAGE_OVERHEAD_BYTES;
    if (unsentBytes == 0) {
      deadlineNanos = computeDeadline();
    }
    addUsage(chargedBytes);
    flushTask.request();
    return channel
        .write(new BinaryWebSocketFrame(encoded))
        .addListener(
            write -> {
              addUsage(-chargedBytes);
              deadlineNanos = unsentBytes == 0 ? NO_DEADLINE : computeDeadline();
              if (!write.isSuccess()) {
                channel.close();
              }
            });
  }

  private long computeDeadline() {
    return worker.getNanoTime() + worker.transferTimeoutNanos;
  }

  private void addUsage(int bytes) {
    unsentBytes += bytes;
    unsentMessageCount += Integer.signum(bytes);
    worker.budget.addUsage(bytes);
  }
}
