package io.gemlog.verification.scenario;

import static java.util.Objects.requireNonNull;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Records everything that one subscription delivers. */
public final class RecordingSubscriber implements Flow.Subscriber<Entry> {
  public final List<Entry> entries = new ArrayList<>();

  /** Completes or fails as the subscription does. */
  public final CompletableFuture<Void> completion = new CompletableFuture<>();

  /** Runs within {@link #onNext}. */
  public Consumer<Entry> entryAction = _ -> {};

  private Flow.@Nullable Subscription subscription;

  public static RecordingSubscriber subscribe(
      GemlogClient client, String log, long fromEntryNumber) {
    RecordingSubscriber subscriber = new RecordingSubscriber();
    client.subscribe(log, fromEntryNumber).subscribe(subscriber);
    return subscriber;
  }

  public void cancel() {
    requireNonNull(subscription).cancel();
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    this.subscription = subscription;
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public void onNext(Entry entry) {
    entries.add(entry);
    entryAction.accept(entry);
  }

  @Override
  public void onError(Throwable failure) {
    completion.completeExceptionally(failure);
  }

  @Override
  public void onComplete() {
    completion.complete(null);
  }
}
