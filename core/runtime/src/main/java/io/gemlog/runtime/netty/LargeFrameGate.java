package io.gemlog.runtime.netty;

import io.gemlog.protocol.HeapSize;
import io.gemlog.protocol.Limits;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the memory of the large frames that one loop receives from nodes, or from clients. A
 * connection whose frame does not fit is not read until its turn. Owned by the loop. See
 * journal/large-messages.md.
 */
final class LargeFrameGate {
  static final long DEFAULT_LIMIT_BYTES = Runtime.getRuntime().maxMemory() / 16;

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /**
   * After this many ticks without an admission, one more frame may exceed the limit, so that a slow
   * or stopped sender does not block others. A tick takes at least one iteration of the loop, and
   * the longest frame of a fast sender at most this many.
   */
  private static final int MAX_STALLED_TICKS = Limits.MAX_FRAME_BYTES / FrameBuffers.MAX_READ_BYTES;

  /** The turn of one frame. */
  final class Ticket {
    private final int heapBytes;
    private final Runnable onAdmitted;
    private boolean admitted;
    private int receivedBytes;

    private Ticket(int heapBytes, Runnable onAdmitted) {
      this.heapBytes = heapBytes;
      this.onAdmitted = onAdmitted;
    }

    boolean isAdmitted() {
      return admitted;
    }

    /**
     * Keeps further frames waiting while this one gains a full read per {@link #MAX_STALLED_TICKS}.
     */
    void recordProgress(int bytes) {
      receivedBytes += bytes;
      if (admitted && receivedBytes >= FrameBuffers.MAX_READ_BYTES) {
        receivedBytes = 0;
        stalledTicks = 0;
      }
    }

    void release() {
      if (admitted) {
        usedBytes -= heapBytes;
      } else {
        waitingTickets.remove(this);
      }
      admitFrames();
    }
  }

  private final EventLoop loop;
  private final long limitBytes;
  private final Queue<Ticket> waitingTickets = new ArrayDeque<>();
  private long usedBytes;
  private int stalledTicks;
  private boolean tickScheduled;

  LargeFrameGate(EventLoop loop, long limitBytes) {
    this.loop = loop;
    this.limitBytes = limitBytes;
  }

  /** {@code onAdmitted} may run before this returns. */
  Ticket addFrame(int frameBytes, Runnable onAdmitted) {
    Ticket ticket = new Ticket(HeapSize.roundLength(frameBytes), onAdmitted);
    waitingTickets.add(ticket);
    admitFrames();
    return ticket;
  }

  private void admitFrames() {
    while (!waitingTickets.isEmpty()
        && (usedBytes == 0
            || usedBytes + waitingTickets.element().heapBytes <= limitBytes
            || stalledTicks >= MAX_STALLED_TICKS)) {
      Ticket ticket = waitingTickets.remove();
      stalledTicks = 0;
      usedBytes += ticket.heapBytes;
      ticket.admitted = true;
      ticket.onAdmitted.run();
    }
    if (!waitingTickets.isEmpty() && !tickScheduled) {
      tickScheduled = true;
      loop.schedule(TICK_NANOS, this::handleTick);
    }
  }

  private void handleTick() {
    tickScheduled = false;
    stalledTicks = waitingTickets.isEmpty() ? 0 : stalledTicks + 1;
    admitFrames();
  }
}
