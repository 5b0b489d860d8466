package io.gemlog.check.workload;

import io.gemlog.check.history.SubscriptionTrace;
import io.gemlog.check.history.SubscriptionTrace.Delivery;
import io.gemlog.check.history.SubscriptionTrace.Ending;
import io.gemlog.client.DeletedException;
import io.gemlog.client.TrimmedException;
import io.gemlog.protocol.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;

/** Records one subscription, with limited demand. Thread-safe. */
final class RecordingSubscriber implements Flow.Subscriber<Entry> {
  private static final int DEMAND = 32;

  private final Recorder recorder;
  private final String log;
  private final long fromEntryNumber;
  private final List<Delivery> deliveries = new ArrayList<>();
  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  private Ending ending = new SubscriptionTrace.Open();

  RecordingSubscriber(Recorder recorder, String log, long fromEntryNumber) {
    this.recorder = recorder;
    this.log = log;
    this.fromEntryNumber = fromEntryNumber;
  }

  @Override
  public void onSubscribe(Flow.Subscription opened) {
    subscription.complete(opened);
    opened.request(DEMAND);
  }

  @Override
  public synchronized void onNext(Entry entry) {
    deliveries.add(new Delivery(JavaTransport.convertEntry(entry), recorder.getTimeNanos()));
    if (deliveries.size() % DEMAND == 0) {
      subscription.thenAcceptAsync(opened -> opened.request(DEMAND));
    }
  }

  @Override
  public void onError(Throwable failure) {
    endTrace(
        failure instanceof DeletedException deleted
            ? new SubscriptionTrace.Deleted(deleted.getFirstEntryNumber(), recorder.getTimeNanos())
            : failure instanceof TrimmedException trimmed
                ? new SubscriptionTrace.Trimmed(
                    trimmed.getFirstEntryNumber(), recorder.getTimeNanos())
                : new SubscriptionTrace.Failed(failure.toString()));
  }

  @Override
  public void onComplete() {
    endTrace(new SubscriptionTrace.Failed("onComplete was called"));
  }

  void cancelSubscription() {
    endTrace(new SubscriptionTrace.Cancelled());
    subscription.thenAccept(Flow.Subscription::cancel);
  }

  String getLog() {
    return log;
  }

  synchronized boolean isOpen() {
    return ending instanceof SubscriptionTrace.Open;
  }

  synchronized boolean isWaitingFor(long entryNumber) {
    return isOpen() && fromEntryNumber + deliveries.size() <= entryNumber;
  }

  synchronized SubscriptionTrace getTrace() {
    return new SubscriptionTrace(log, fromEntryNumber, List.copyOf(deliveries), ending);
  }

  private synchronized void endTrace(Ending reason) {
    if (isOpen()) {
      ending = reason;
    }
  }
}
