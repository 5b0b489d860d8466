package io.gemlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;

/** Records what a subscription signals. */
class RecordingSubscriber implements Flow.Subscriber<Entry> {
  final List<String> texts = new ArrayList<>();
  final CompletableFuture<Void> termination = new CompletableFuture<>();
  Flow.Subscription subscription;

  private final long initialDemand;

  RecordingSubscriber(long initialDemand) {
    this.initialDemand = initialDemand;
  }

  static RecordingSubscriber subscribe(GemlogClient client, String log, long initialDemand) {
    RecordingSubscriber subscriber = new RecordingSubscriber(initialDemand);
    client.subscribe(log, 1).subscribe(subscriber);
    return subscriber;
  }

  @Override
  public void onSubscribe(Flow.Subscription newSubscription) {
    subscription = newSubscription;
    subscription.request(initialDemand);
  }

  @Override
  public void onNext(Entry entry) {
    texts.add(new String(entry.data(), UTF_8));
  }

  @Override
  public void onError(Throwable failure) {
    termination.completeExceptionally(failure);
  }

  @Override
  public void onComplete() {
    termination.complete(null);
  }
}
