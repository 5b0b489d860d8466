package io.gemlog.client;

import io.gemlog.client.RejectedException.Reason;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ClientMessage;
import io.gemlog.protocol.message.ClientMessage.Delivery;
import io.gemlog.protocol.message.ClientMessage.GrantCredit;
import io.gemlog.protocol.message.ClientMessage.Subscribe;
import io.gemlog.protocol.message.ClientMessage.SubscribedLog;
import io.gemlog.protocol.message.Message;
import io.gemlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One subscriber's cursor in a log. The server's credit and the buffered entries together stay
 * within a window, so a subscriber without demand stops its own deliveries and no others. Any
 * thread may call the methods of {@link Flow.Subscription}; the loop owns the rest.
 *
 * <p>A delivery to a subscriber with demand touches no other object of the subscription, since each
 * would be a cache miss. See journal/event-loop-structure.md.
 */
final class Subscription extends Query implements Flow.Subscription {
  private static final Logger LOGGER = LoggerFactory.getLogger(Subscription.class);
  private static final AtomicLongFieldUpdater<Subscription> DEMAND =
      AtomicLongFieldUpdater.newUpdater(Subscription.class, "demand");

  /** A wider window lets a slow subscriber put more in front of the connection's other answers. */
  private static final int MAX_WIDENED_BYTES = 4 << 20;

  /** The window widens until half of it holds what the log gains in this time. */
  private static final long HALF_WINDOW_MILLIS = 1000;

  /** A log without an entry for this long is unlikely to gain one during a failover. */
  private static final long IDLE_MILLIS = 1000;

  /** Maintained by {@link ShardRoute}. */
  Subscribe.Source source;

  private final Inbox inbox;
  private final EventLoop loop;
  private final LogName name;
  private final WriteCondition condition;
  private final Flow.Subscriber<? super Entry> subscriber;
  private final Queue<Entry> buffer = new ArrayDeque<>(1);
  private volatile long demand;
  private volatile boolean cancelled;
  private long nextEntryNumber;
  private long maxCreatedAfter;
  private Subscribe.Observation observation = Subscribe.Observation.NONE;
  private long unreportedLastEntryNumber;
  private long bufferedBytes;
  private int windowBytes;

  // The timestamps of the latest entry: now, and at the previous grant.
  private long timestampMillis;
  private long grantTimestampMillis;

  /** The credit that the server will have left once it has received our grants. */
  private long creditBytes;

  private boolean started;
  private boolean released;

  /** Ends the subscription to a sealed log, once its surviving entries are delivered. */
  private @Nullable RejectedException finalRejection;

  Subscription(
      ClientEngine engine,
      LogName name,
      long fromEntryNumber,
      long maxCreatedAfter,
      WriteCondition condition,
      Flow.Subscriber<? super Entry> subscriber) {
    super(NO_DEADLINE);
    this.inbox = engine.inbox;
    this.loop = engine.loop;
    this.windowBytes = engine.options.subscriptionBufferBytes();
    this.name = name;
    this.maxCreatedAfter = maxCreatedAfter;
    this.condition = condition;
    this.source =
        condition.equals(WriteCondition.NONE) ? Subscribe.Source.ANY : Subscribe.Source.PRIMARY;
    this.nextEntryNumber = fromEntryNumber;
    this.subscriber = subscriber;
  }

  /** Fails a subscriber that has not had {@code onSubscribe}, which must come first. */
  static void rejectSubscriber(Flow.Subscriber<?> subscriber, Throwable failure) {
    runCallback(
        () -> {
          subscriber.onSubscribe(
              new Flow.Subscription() {
                @Override
                public void request(long count) {}

                @Override
                public void cancel() {}
              });
          subscriber.onError(failure);
        });
  }

  static void runCallback(Runnable callback) {
    try {
      callback.run();
    } catch (Throwable thrown) {
      LOGGER.warn("A subscriber threw an exception while it was told of a failure", thrown);
    }
  }

  void start() {
    started = true;
    try {
      subscriber.onSubscribe(this);
    } catch (Throwable thrown) {
      fail(thrown);
    }
  }

  @Override
  public void request(long count) {
    if (count <= 0) {
      loop.execute(() -> fail(new IllegalArgumentException("count=" + count + " is not positive")));
    } else if (DEMAND.getAndAccumulate(this, count, Subscription::addSaturating) == 0) {
      loop.execute(() -> deliverEntries(List.of()));
    }
  }

  private static long addSaturating(long first, long second) {
    long sum = first + second;
    return sum < 0 ? Long.MAX_VALUE : sum;
  }

  @Override
  public void cancel() {
    cancelled = true;
    loop.execute(this::release);
  }

  @Override
  int getShard(ShardMap map) {
    return map.getShard(name);
  }

  @Override
  boolean isIdleAt(long clockMillis) {
    return clockMillis - timestampMillis > IDLE_MILLIS;
  }

  @Override
  Message createAttempt() {
    creditBytes = Math.max(0, windowBytes - bufferedBytes);
    return new Subscribe(
        id,
        name,
        nextEntryNumber,
        (int) creditBytes,
        condition,
        source,
        observation,
        LogIdentity.ofCreatedAfter(maxCreatedAfter));
  }

  @Override
  long prefetchState() {
    return super.prefetchState()
        + creditBytes
        + (finalRejection == null ? 0 : 1)
        + (subscriber instanceof TailSubscriber ? 1 : 0);
  }

  @Override
  void handleResult(ClientMessage result) {
    if (result instanceof SubscribedLog log) {
      maxCreatedAfter = log.createdAfter();
    }
    if (!(result instanceof Delivery delivery)) {
      return;
    }
    unreportedLastEntryNumber = delivery.lastEntryNumber();
    if (source == Subscribe.Source.PRIMARY && delivery.mark().sequence() > 0) {
      observation = Subscribe.Observation.of(delivery);
    }
    if (maxCreatedAfter == LogIdentity.ANY_CREATED_AFTER && !delivery.entries().isEmpty()) {
      maxCreatedAfter = nextEntryNumber - 1;
    }
    for (Entry entry : delivery.entries()) {
      if (entry.number() != nextEntryNumber) {
        abort(
            Reason.INCOMPATIBLE,
            "%s delivered entryNumber=%d of log=%s instead of entryNumber=%d"
                .formatted(connection, entry.number(), name, nextEntryNumber));
        return;
      }
      nextEntryNumber++;
      timestampMillis = entry.timestampMillis();
      creditBytes -= entry.getCostBytes();
    }
    deliverEntries(delivery.entries());
  }

  /** Delivers the buffer and then {@code received} as far as demanded, and buffers the rest. */
  private void deliverEntries(List<Entry> received) {
    try {
      if (unreportedLastEntryNumber > 0
          && !cancelled
          && subscriber instanceof TailSubscriber tail) {
        tail.onLastEntryNumber(unreportedLastEntryNumber);
        unreportedLastEntryNumber = 0;
      }
      while (bufferedBytes > 0 && hasDemand()) {
        Entry entry = buffer.remove();
        bufferedBytes -= entry.getCostBytes();
        deliverEntry(entry);
      }
      for (Entry entry : received) {
        if (bufferedBytes == 0 && hasDemand()) {
          deliverEntry(entry);
        } else {
          buffer.add(entry);
          bufferedBytes += entry.getCostBytes();
        }
      }
    } catch (Throwable thrown) {
      fail(thrown);
    }
    if (finalRejection != null && buffer.isEmpty()) {
      fail(finalRejection);
    }
    if (connection != null && bufferedBytes + creditBytes < windowBytes - windowBytes / 2) {
      widenWindowIfBusy();
      long freeBytes = windowBytes - bufferedBytes - creditBytes;
      creditBytes += freeBytes;
      connection.send(new GrantCredit(id, (int) freeBytes));
    }
  }

  private boolean hasDemand() {
    return !cancelled && demand > 0;
  }

  private void deliverEntry(Entry entry) {
    subscriber.onNext(entry);
    // After onNext, so that a request from within it need not schedule a task.
    if (demand != Long.MAX_VALUE) {
      DEMAND.decrementAndGet(this);
    }
  }

  /**
   * A subscription gets one window per round trip, so it would fall behind a busy log whenever the
   * server is slow. With unlimited demand, a wider window costs no memory. See
   * journal/subscriber-lag.md.
   */
  private void widenWindowIfBusy() {
    if (demand == Long.MAX_VALUE
        && windowBytes <= MAX_WIDENED_BYTES / 2
        && timestampMillis - grantTimestampMillis < HALF_WINDOW_MILLIS) {
      windowBytes *= 2;
    }
    grantTimestampMillis = timestampMillis;
  }

  void handleConflict(String message, long lastEntryNumber) {
    fail(new ConflictException(message, lastEntryNumber));
  }

  @Override
  void abort(Reason reason, String message) {
    RejectedException rejection = new RejectedException(reason, message);
    if (reason == Reason.SEALED && !buffer.isEmpty()) {
      finalRejection = rejection;
    } else {
      fail(rejection);
    }
  }

  @Override
  void reportFailure(GemlogException failure) {
    rejectSubscriber(subscriber, failure);
  }

  @Override
  void handleRemoval(TrimmedException removal) {
    fail(removal);
  }

  private void fail(Throwable failure) {
    release();
    if (!started) {
      rejectSubscriber(subscriber, failure);
    } else if (!cancelled) {
      cancelled = true;
      runCallback(() -> subscriber.onError(failure));
    }
  }

  private void release() {
    if (!released) {
      released = true;
      withdraw();
      buffer.clear();
      inbox.releaseRequest(this);
    }
  }
}
