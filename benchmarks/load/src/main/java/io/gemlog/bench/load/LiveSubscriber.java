package io.gemlog.bench.load;

import io.gemlog.bench.check.CheckedLog;
import io.gemlog.bench.check.Payloads;
import io.gemlog.bench.result.Counter;
import io.gemlog.bench.result.Latency;
import io.gemlog.bench.result.Metrics;
import io.gemlog.protocol.Entry;
import java.util.concurrent.Flow;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Follows the tail of a log, and checks and times each delivery. */
final class LiveSubscriber implements Flow.Subscriber<Entry> {
  private final Metrics metrics;
  private final CheckedLog log;

  /** A stalled subscriber requests one entry and then no more. */
  private final boolean stalled;

  private final Function<byte[], Latency> payloadClassifier;
  private volatile long nextNumber;
  private volatile long finalNumber = Long.MAX_VALUE;
  private volatile boolean ended;
  private volatile Flow.@Nullable Subscription subscription;

  LiveSubscriber(
      Metrics metrics,
      CheckedLog log,
      long fromEntryNumber,
      boolean stalled,
      Function<byte[], Latency> payloadClassifier) {
    this.metrics = metrics;
    this.log = log;
    this.stalled = stalled;
    this.payloadClassifier = payloadClassifier;
    nextNumber = fromEntryNumber;
  }

  /** Returns whether an entry that is known to exist has yet to arrive. */
  boolean isLagging() {
    return !stalled && !ended && nextNumber <= log.getKnownLast();
  }

  String describeLag() {
    return "log=%s: a subscriber never got the entries from %d to %d"
        .formatted(log.getName(), nextNumber, log.getKnownLast());
  }

  long getNextNumber() {
    return nextNumber;
  }

  /** Cancels after the entries known by now, so that late deliveries are still timed. */
  void cancelWhenCaughtUp() {
    finalNumber = log.getKnownLast();
    if (stalled || nextNumber > finalNumber) {
      cancel();
    }
  }

  void cancel() {
    ended = true;
    Flow.Subscription current = subscription;
    if (current != null) {
      current.cancel();
    }
  }

  @Override
  public void onSubscribe(Flow.Subscription started) {
    subscription = started;
    if (ended) {
      started.cancel();
    } else {
      started.request(stalled ? 1 : Long.MAX_VALUE);
    }
  }

  @Override
  public void onNext(Entry entry) {
    if (log.checkDelivery(nextNumber, entry)) {
      metrics.recordLatency(
          payloadClassifier.apply(entry.data()), Payloads.getDueNanos(entry.data()));
    }
    nextNumber = entry.number() + 1;
    if (nextNumber > finalNumber) {
      cancel();
    }
  }

  @Override
  public void onError(Throwable failure) {
    if (!ended && !stalled) {
      metrics.recordError(Counter.OTHER_ERRORS, failure.toString());
    }
    ended = true;
  }

  @Override
  public void onComplete() {
    onError(new IllegalStateException("log=" + log.getName() + ": the subscription completed"));
  }
}
