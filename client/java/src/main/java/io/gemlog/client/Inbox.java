package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Admits requests from any thread, within the client's limits, and hands them to the event loop in
 * batches. A request that is not admitted fails on the caller's thread.
 */
final class Inbox {

  private final EventLoop loop;
  private final ClientOptions options;
  private final Router router;
  private final Consumer<Request> consumer;
  private final Runnable drainTask = this::drainRequests;
  private final AtomicInteger writeCount = new AtomicInteger();
  private final AtomicInteger readCount = new AtomicInteger();
  private final AtomicLong requestBytes = new AtomicLong();
  private final AtomicInteger subscriptionCount = new AtomicInteger();
  private volatile @Nullable Thread loopThread;

  private final Object lock = new Object();

  private final WriteChains chains = new WriteChains();
  private List<Request> queued = new ArrayList<>();
  private @Nullable String closeMessage;

  Inbox(EventLoop loop, ClientOptions options, Router router, Consumer<Request> consumer) {
    this.loop = loop;
    this.options = options;
    this.router = router;
    this.consumer = consumer;
  }

  /** Returns whether the request was admitted. */
  boolean submitRequest(Request request) {
    RejectedException rejection;
    boolean first;
    synchronized (lock) {
      rejection = findRejection(request);
      first = queued.isEmpty();
      if (rejection == null) {
        addUsage(request, 1);
        if (options.chainConditionalWrites()
            && request instanceof WriteRequest write
            && !write.isStep
            && (write.expectedEnd != null || write.resultingEnd != null)) {
          chains.addWrite(write);
        }
        queued.add(request);
      }
    }
    if (rejection != null) {
      request.reportFailure(rejection);
    } else if (first) {
      loop.execute(drainTask);
    }
    return rejection == null;
  }

  /** No other call comes between the barriers of one, or two calls could wait for each other. */
  void submitBarriers(Barrier... barriers) {
    synchronized (lock) {
      for (Barrier barrier : barriers) {
        submitRequest(barrier);
      }
    }
  }

  private @Nullable RejectedException findRejection(Request request) {
    if (closeMessage != null) {
      return new RejectedException(Reason.CLOSED, closeMessage);
    }
    if (!request.hasDeadline()) {
      return findExcess(
          "maxSubscriptions", subscriptionCount.get() + 1L, options.maxSubscriptions());
    }
    RejectedException excess =
        findExcess(
            "maxPendingRequests", getCounter(request).get() + 1L, options.maxPendingRequests());
    long pendingBytes = requestBytes.get() + request.getSizeBytes();
    if (excess == null) {
      excess = findExcess("maxPendingBytes", pendingBytes, options.maxPendingBytes());
    }
    return options.shedsLoad() ? router.findRejection(request, excess) : excess;
  }

  private static @Nullable RejectedException findExcess(String setting, long value, long limit) {
    return value <= limit
        ? null
        : new RejectedException(
            Reason.BUFFER_FULL,
            "the client's buffer is full: " + value + " exceeds " + setting + "=" + limit);
  }

  /** Stops offering {@code write}, whose future has completed, as a predecessor. */
  void forgetWrite(WriteRequest write) {
    if (write.resultingEnd != null) {
      synchronized (lock) {
        chains.removeWrite(write);
      }
    }
  }

  /** Frees an admitted request's share of the limits. It precedes callbacks, which may submit. */
  void releaseRequest(Request request) {
    addUsage(request, -1);
  }

  private void addUsage(Request request, int sign) {
    if (request.hasDeadline()) {
      getCounter(request).addAndGet(sign);
      requestBytes.addAndGet(sign * request.getSizeBytes());
    } else {
      subscriptionCount.addAndGet(sign);
    }
  }

  /** Reads have a limit of their own, so that their backlog rejects no write. */
  private AtomicInteger getCounter(Request request) {
    return request instanceof WriteRequest || request instanceof Barrier ? writeCount : readCount;
  }

  /** Rejects all later requests with {@code message}. */
  void close(String message) {
    synchronized (lock) {
      if (closeMessage == null) {
        closeMessage = message;
      }
    }
  }

  boolean hasTimedRequests() {
    return writeCount.get() > 0 || readCount.get() > 0;
  }

  boolean isLoopThread() {
    return Thread.currentThread().equals(loopThread);
  }

  /** Passes the queued requests to the consumer. Only the loop may call this. */
  void drainRequests() {
    if (loopThread == null) {
      loopThread = Thread.currentThread();
    }
    List<Request> batch;
    synchronized (lock) {
      batch = queued;
      queued = new ArrayList<>();
    }
    batch.forEach(consumer);
  }
}
