package io.gemlog.client;

import io.gemlog.protocol.message.SessionMessage.Ping;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.FairTask;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Repeats the waiting subscriptions of all shards at one server, those of active logs first. A
 * server reads a connection in order, so they go in batches, and a write waits behind at most one.
 * A ping follows each batch, and its pong shows that the server has read it. Owned by the loop. See
 * journal/paced-resubscription.md.
 */
final class SubscriptionScheduler extends FairTask {
  /** The first batches coincide with the repeated writes. Each later one is a quarter larger. */
  static final int FIRST_BATCH_SIZE = 16;

  /** On a long link, the next batch does not wait for the pong. */
  private static final long MAX_BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final EventLoop loop;
  private final ServerConnection connection;
  private final Alarm batchAlarm;
  private final Set<QueryQueue> activeQueues = new LinkedHashSet<>();
  private final Set<QueryQueue> idleQueues = new LinkedHashSet<>();
  private int batchSize = FIRST_BATCH_SIZE;
  private int sentCount;

  SubscriptionScheduler(EventLoop loop, ServerConnection connection) {
    super(loop);
    this.loop = loop;
    this.connection = connection;
    this.batchAlarm = new Alarm(loop, this::startNextBatch);
  }

  void addQueue(QueryQueue queue) {
    activeQueues.add(queue);
    idleQueues.add(queue);
    requestSteps();
  }

  void handlePong() {
    if (batchAlarm.isSet()) {
      batchAlarm.cancel();
      startNextBatch();
    }
  }

  private void startNextBatch() {
    batchSize += batchSize / 4;
    sentCount = 0;
    requestSteps();
  }

  @Override
  protected boolean runStep() {
    boolean includesIdle = activeQueues.isEmpty();
    Iterator<QueryQueue> queues = (includesIdle ? idleQueues : activeQueues).iterator();
    if (batchAlarm.isSet() || !queues.hasNext()) {
      if (idleQueues.isEmpty()) {
        batchSize = FIRST_BATCH_SIZE;
        sentCount = 0;
      }
      return false;
    }
    QueryQueue queue = queues.next();
    if (!connection.equals(queue.getPrimary()) || !queue.tryRepeatFirst(includesIdle)) {
      queues.remove();
    } else if (++sentCount >= batchSize) {
      connection.send(new Ping());
      batchAlarm.setNoLaterThan(loop.getNanoTime() + MAX_BATCH_INTERVAL_NANOS);
    }
    return true;
  }
}
