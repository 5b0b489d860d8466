package io.gemlog.bench.tabs;

import io.gemlog.bench.driver.AppendOutcome;
import io.gemlog.bench.result.Counter;
import io.gemlog.bench.result.Latency;
import java.time.Duration;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges a tab's presence state through its document's awareness log, like the Yjs provider of
 * release 0.2.0. Only the latest state is sent. Owned by the loop.
 */
final class LogPresence implements TabPresence {
  private static final int MIN_SEND_INTERVAL_MILLIS = 50;
  private static final int REPLAYED_ENTRY_COUNT = 1000;

  /** y-protocols looks for an outdated state this often in each renewal period. */
  private static final int CHECKS_PER_RENEWAL = 5;

  private final CheckedSubscription subscription;
  private final TabContext context;
  private final TabClient client;
  private final Room room;
  private final TabClient.Producer producer;
  private long stateDueNanos;
  private boolean changed;
  private volatile boolean sending;
  private boolean renewing = true;

  LogPresence(TabContext context, TabClient client, Room room, long dueNanos) {
    this.context = context;
    this.client = client;
    this.room = room;
    String target = TabClient.formatAwarenessTarget(room.document().getName());
    producer = client.new Producer(target);
    subscription =
        new CheckedSubscription(
            context, room.presence(), REPLAYED_ENTRY_COUNT, Latency.PRESENCE_DELIVERY);
    setState(dueNanos);
    client.subscribe(target, subscription.getStartPosition(), subscription::checkPage);
    scheduleRenewal();
  }

  @Override
  public void setState(long dueNanos) {
    stateDueNanos = dueNanos;
    changed = true;
    if (!sending) {
      sendState();
    }
  }

  @Override
  public void removeState() {
    stopRenewals();
    setState(System.nanoTime());
  }

  @Override
  public Stream<CheckedSubscription> streamSubscriptions() {
    return Stream.of(subscription);
  }

  @Override
  public @Nullable String findLag() {
    return sending ? "log=" + room.presence().getName() + ": a state was never saved" : null;
  }

  @Override
  public void stopRenewals() {
    renewing = false;
  }

  private void scheduleRenewal() {
    Duration period = context.shape.presence().renewalPeriod();
    if (period.isPositive() && renewing) {
      client.scheduleTask(
          period.toNanos() / 1e6 / CHECKS_PER_RENEWAL,
          () -> {
            if (renewing && System.nanoTime() - stateDueNanos >= period.toNanos()) {
              setState(System.nanoTime());
            }
            scheduleRenewal();
          });
    }
  }

  private void sendState() {
    sending = changed;
    changed = false;
    if (sending) {
      int sizeBytes = context.shape.presence().bytes();
      producer.queueAppend(
          new CheckedAppend(
              context, room.presence(), sizeBytes, stateDueNanos, this::handleOutcome));
      producer.sendNextBatch();
    }
  }

  private void handleOutcome(AppendOutcome outcome) {
    if (outcome.status() != AppendOutcome.Status.ACKNOWLEDGED) {
      context.metrics.recordError(Counter.OTHER_ERRORS, outcome.message());
    }
    context.metrics.incrementCounter(Counter.PRESENCE_UPDATES);
    client.scheduleTask(MIN_SEND_INTERVAL_MILLIS, this::sendState);
  }
}
