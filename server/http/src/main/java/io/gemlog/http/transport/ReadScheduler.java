package io.gemlog.http.transport;

import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator.DelegatingHandle;
import io.netty.channel.RecvByteBufAllocator.ExtendedHandle;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the time that one iteration of a loop spends on input. Beyond it, a connection gets one
 * short turn, and queues for further ones if that leaves input unread. Netty's decoders process all
 * of a read at once, so reads are sized by their time. Owned by the loop. See
 * journal/limit-sweep.md.
 */
final class ReadScheduler {
  private static final long ITERATION_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
  private static final int TURNS_PER_ITERATION = 4;
  private static final long MAX_TURN_NANOS = ITERATION_NANOS / TURNS_PER_ITERATION;
  private static final long MIN_TURN_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
  private static final int MIN_READ_BYTES = 1 << 10;

  /**
   * Input beyond this is discarded if its sender has closed the connection and used up its turn.
   */
  private static final int MAX_FINAL_BYTES = 64 << 10;

  private final EventLoop loop;
  private final RecvByteBufAllocator sizes =
      new AdaptiveRecvByteBufAllocator().maxMessagesPerRead(16);

  /** One turn often suffices, so the first does not wait behind those of a flood. */
  private final Queue<Input> firstTurns = new ArrayDeque<>();

  private final Queue<Input> furtherTurns = new ArrayDeque<>();
  private final DeferredTask endTask;
  private long iterationNanos;

  ReadScheduler(EventLoop loop) {
    this.loop = loop;
    this.endTask = new DeferredTask(loop, this::endIteration);
  }

  void addChannel(Channel channel) {
    Input input = new Input(channel);
    channel.config().setRecvByteBufAllocator(input);
    channel.pipeline().addFirst(input);
  }

  /** Stops or resumes the input of {@code channel}, independently of its turns. */
  static void setReadEnabled(Channel channel, boolean enabled) {
    Input input = channel.config().getRecvByteBufAllocator();
    input.enabled = enabled;
    input.updateAutoRead();
  }

  /** Returns whether {@code channel} waits for a turn. */
  static boolean isQueued(Channel channel) {
    return channel.config().getRecvByteBufAllocator() instanceof Input input && input.queued;
  }

  private void endIteration() {
    iterationNanos = 0;
    for (int count = 0; count < TURNS_PER_ITERATION && hasQueuedInputs(); count++) {
      boolean first = furtherTurns.isEmpty() || (count % 2 == 0 && !firstTurns.isEmpty());
      (first ? firstTurns : furtherTurns).remove().grantTurn();
    }
    if (hasQueuedInputs()) {
      loop.schedule(0, endTask::request); // Those connections may have no more input.
    }
  }

  private boolean hasQueuedInputs() {
    return !firstTurns.isEmpty() || !furtherTurns.isEmpty();
  }

  private final class Input extends ChannelOutboundHandlerAdapter implements RecvByteBufAllocator {
    private final Channel channel;
    private boolean enabled = true;
    private boolean queued;
    private boolean turnGranted;

    Input(Channel channel) {
      this.channel = channel;
    }

    @Override
    public ExtendedHandle newHandle() {
      return new Turn(this, (ExtendedHandle) sizes.newHandle());
    }

    /** The HTTP/2 and TLS handlers ask for more input even without automatic reads. */
    @Override
    public void read(ChannelHandlerContext context) {
      if (channel.config().isAutoRead()) {
        context.read();
      }
    }

    void updateAutoRead() {
      channel.config().setAutoRead(enabled && !queued);
    }

    void grantTurn() {
      queued = false;
      turnGranted = true;
      updateAutoRead();
    }

    void endTurn(boolean hasMoreInput) {
      if (hasMoreInput && !queued && (iterationNanos > ITERATION_NANOS || hasQueuedInputs())) {
        queued = true;
        updateAutoRead();
        (turnGranted ? furtherTurns : firstTurns).add(this);
      }
      turnGranted = false;
    }
  }

  private final class Turn extends DelegatingHandle implements ExtendedHandle {
    private final Input input;
    private final ExtendedHandle adaptive;
    private long startNanos;
    private long limitNanos;
    private long elapsedNanos;
    private long readBytes;
    private double bytesPerNano;
    private boolean readPermitted;

    Turn(Input input, ExtendedHandle adaptive) {
      super(adaptive);
      this.input = input;
      this.adaptive = adaptive;
    }

    @Override
    public void reset(ChannelConfig config) {
      super.reset(config);
      startNanos = loop.getNanoTime();
      limitNanos =
          input.turnGranted
              ? MAX_TURN_NANOS
              : Math.clamp(ITERATION_NANOS - iterationNanos, MIN_TURN_NANOS, MAX_TURN_NANOS);
      elapsedNanos = 0;
      readBytes = 0;
      readPermitted = true;
      endTask.request();
    }

    @Override
    public ByteBuf allocate(ByteBufAllocator allocator) {
      if (!readPermitted && discardsInput()) {
        return allocator.ioBuffer(0); // Netty takes an empty read for the end of the input.
      }
      readPermitted = false;
      // A small request must not fill the buffer, which would count as more input.
      int maxBytes = (int) (bytesPerNano * (limitNanos - elapsedNanos));
      return allocator.ioBuffer(Math.max(MIN_READ_BYTES, Math.min(guess(), maxBytes)));
    }

    @Override
    public boolean continueReading() {
      readPermitted = recordRead() && adaptive.continueReading();
      return readPermitted;
    }

    @Override
    public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
      readPermitted = recordRead() && adaptive.continueReading(hasMoreData);
      return readPermitted;
    }

    /** Once the client has closed the connection, epoll reads all of its input without asking. */
    private boolean discardsInput() {
      return !recordRead() && (input.queued || input.turnGranted || readBytes > MAX_FINAL_BYTES);
    }

    /** Returns whether the turn has time left. */
    private boolean recordRead() {

      elapsedNanos = loop.getNanoTime() - startNanos;
      readBytes += lastBytesRead();
      bytesPerNano = readBytes / (elapsedNanos + 1.0);
      return elapsedNanos < limitNanos;
    }

    @Override
    public void readComplete() {
      super.readComplete();
      iterationNanos += elapsedNanos;
      input.endTurn(/* hasMoreInput= */ lastBytesRead() == attemptedBytesRead());
    }
  }
}
