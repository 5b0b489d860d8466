package io.gemlog.http.transport;

import static io.gemlog.http.transport.HttpConnection.NO_DEADLINE;

import io.gemlog.http.transport.SocketMessage.Kind;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Collects the messages of a {@link SocketConnection} in one buffer per flush, and charges them to
 * the buffer budget and the transfer timeout until the socket has accepted them. Owned by the loop.
 */
final class SocketOutput {
  private static final int MESSAGE_OVERHEAD_BYTES = 256;

  /** Keeps a page that opens hundreds of long logs from taking the whole budget. */
  static final int MAX_BACKLOG_BYTES = 4 << 20;

  /** Several times what the open requests of a client that reads can cause. */
  private static final int MAX_UNSENT_MESSAGES = 16 << 10;

  /** An empty part precedes a larger body, whose transfer a page would take for silence. */
  private static final int MAX_UNANNOUNCED_BYTES = 4 << 10;

  /** A larger batch goes to the channel at once, whose writability then reflects it. */
  private static final int MAX_BATCH_BYTES = 2 << 10;

  /** The messages that leave in one buffer. */
  private final class Batch {
    final ByteBuf frames;
    final ChannelPromise promise = channel.newPromise().addListener(this::release);
    int chargedBytes;
    int messageCount;

    Batch(int capacityBytes) {
      frames = channel.alloc().directBuffer(capacityBytes);
    }

    private void release(Future<?> write) {
      addUsage(-chargedBytes, -messageCount);
      deadlineNanos = unsentBytes == 0 ? NO_DEADLINE : computeDeadline();
      if (!write.isSuccess()) {
        channel.close();
      }
    }
  }

  private final SocketConnection connection;
  private final HttpWorker worker;
  private final Channel channel;

  /** Its writes skip the frame encoder, since a batch already consists of frames. */
  private final ChannelHandlerContext encoderContext;

  private final Runnable flushTask = this::flush;
  private boolean flushRequested;
  private boolean flushDelayed;
  private long flushCount;

  /** The {@link ChunkPacer}'s tick at the last flush. */
  private long flushTick;

  private @Nullable Batch batch;
  private long unsentBytes;
  private int unsentMessageCount;
  private long deadlineNanos = NO_DEADLINE;

  SocketOutput(SocketConnection connection, ChannelHandlerContext encoderContext) {
    this.encoderContext = encoderContext;
    this.connection = connection;
    this.worker = connection.worker;
    this.channel = connection.channel;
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
    if (kind == Kind.CHUNK_END && head.length == 0 && body.length <= MAX_UNANNOUNCED_BYTES) {
      paceFlush();
    } else {
      requestFlush();
    }
    if (body.length <= MAX_UNANNOUNCED_BYTES) {
      return writeMessage(kind, requestId, head, body, 0, body.length);
    }
    writeMessage(Kind.PART, requestId, head, body, 0, 0);
    int offset = 0;
    for (;
        body.length - offset > SocketMessage.MAX_BODY_BYTES;
        offset += SocketMessage.MAX_BODY_BYTES) {
      writeMessage(
          Kind.PART, requestId, Exchange.NO_BODY, body, offset, SocketMessage.MAX_BODY_BYTES);
    }
    return writeMessage(kind, requestId, Exchange.NO_BODY, body, offset, body.length - offset);
  }

  private void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      worker.requestClientFlush(flushTask);
    }
  }

  private void paceFlush() {
    if (!worker.chunkPacer.recordChunk(flushTick)) {
      requestFlush();
    } else if (!flushRequested && !flushDelayed) {
      flushDelayed = true;
      long delayedFlushCount = flushCount;
      worker.chunkPacer.delayFlush(
          flushTick,
          () -> {
            if (flushCount == delayedFlushCount) {
              requestFlush();
            }
          });
    }
  }

  private ChannelFuture writeMessage(
      Kind kind, int requestId, byte[] head, byte[] body, int offset, int length) {
    int frameBytes = SocketMessage.getMaxFrameBytes(head.length + length);
    if (batch != null && batch.frames.readableBytes() + frameBytes > MAX_BATCH_BYTES) {
      writeBatch();
    }
    Batch current = batch == null ? new Batch(frameBytes) : batch;
    batch = current;
    SocketMessage.writeFrameStart(current.frames, kind, requestId, head, length)
        .writeBytes(body, offset, length);
    if (unsentBytes == 0) {
      deadlineNanos = computeDeadline();
    }
    current.chargedBytes += frameBytes + MESSAGE_OVERHEAD_BYTES;
    current.messageCount++;
    addUsage(frameBytes + MESSAGE_OVERHEAD_BYTES, 1);
    connection.liveness.recordOutput(frameBytes);
    if (frameBytes > MAX_BATCH_BYTES) {
      writeBatch();
    }
    return current.promise;
  }

  /** Passes the collected messages to the channel. It must precede a close frame. */
  void writeBatch() {
    Batch complete = batch;
    if (complete != null) {
      batch = null;
      encoderContext.write(complete.frames, complete.promise);
    }
  }

  private void flush() {
    flushRequested = false;
    flushDelayed = false;
    flushCount++;
    flushTick = worker.chunkPacer.getTick();
    writeBatch();
    encoderContext.flush();
    if (unsentBytes > 0) {
      worker.watchDeadlines(connection);
    }
  }

  private long computeDeadline() {
    return worker.getNanoTime() + worker.transferTimeoutNanos;
  }

  private void addUsage(int bytes, int messageCount) {
    unsentBytes += bytes;
    unsentMessageCount += messageCount;
    worker.budget.addUsage(bytes);
  }
}
