package io.gemlog.http.transport;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies the small buffers that the HTTP/2 codec writes, two or more for each response, into one.
 * Each would otherwise take a pooled buffer, an entry of the channel's queue and an I/O vector.
 * Owned by the loop.
 */
final class FrameCoalescer extends ChannelOutboundHandlerAdapter {
  /** The payload of one TLS record. */
  private static final int MAX_BATCH_BYTES = 16 << 10;

  private static final int INITIAL_BATCH_BYTES = 1 << 10;

  /** Gives the codec plain arrays, which cost less than the pool for such short lifetimes. */
  private static final ByteBufAllocator ALLOCATOR =
      new AbstractByteBufAllocator(/* preferDirect= */ false) {
        @Override
        protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
          return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity);
        }

        @Override
        protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
          return PooledByteBufAllocator.DEFAULT.directBuffer(initialCapacity, maxCapacity);
        }

        @Override
        public boolean isDirectBufferPooled() {
          return true;
        }
      };

  private @Nullable ByteBuf batch;
  private List<ChannelPromise> promises = new ArrayList<>();

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.channel().config().setAllocator(ALLOCATOR);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ByteBuf data = (ByteBuf) message;
    if (batch != null && batch.readableBytes() + data.readableBytes() > MAX_BATCH_BYTES) {
      writeBatch(context);
    }
    if (batch == null && data.readableBytes() >= MAX_BATCH_BYTES) {
      context.write(data, promise);
      return;
    }
    if (batch == null) {
      batch = Unpooled.buffer(INITIAL_BATCH_BYTES);
    }
    batch.writeBytes(data);
    data.release();
    promises.add(promise);
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    writeBatch(context);
    context.flush();
  }

  @Override
  public void close(ChannelHandlerContext context, ChannelPromise promise) {
    writeBatch(context);
    context.close(promise);
  }

  /** Fails the promises of what was written after the connection had closed. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    writeBatch(context);
  }

  private void writeBatch(ChannelHandlerContext context) {
    if (batch == null) {
      return;
    }
    ByteBuf data = batch;
    List<ChannelPromise> batchPromises = promises;
    batch = null;
    promises = new ArrayList<>();
    context.write(data).addListener(result -> completePromises(batchPromises, result.cause()));
  }

  private static void completePromises(List<ChannelPromise> promises, @Nullable Throwable cause) {
    for (ChannelPromise promise : promises) {
      if (cause == null) {
        promise.trySuccess();
      } else {
        promise.tryFailure(cause);
      }
    }
  }
}
