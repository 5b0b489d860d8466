package io.gemlog.cli.console;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Flow;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Hands the items of a subscription from the client's event loop to a thread that may block. */
public final class SubscriberQueue<T> implements Flow.Subscriber<T> {
  private static final int MAX_QUEUED_ITEMS = 64;
  private static final int MAX_QUEUED_BYTES = 1 << 20;

  private final ToIntFunction<T> sizeBytes;
  private List<T> items = new ArrayList<>();
  private long queuedBytes;
  private Flow.@Nullable Subscription subscription;
  private @Nullable Throwable failure;

  public SubscriberQueue(ToIntFunction<T> sizeBytes) {
    this.sizeBytes = sizeBytes;
  }

  public static SubscriberQueue<Entry> ofEntries() {
    return new SubscriberQueue<>(entry -> entry.data().length);
  }

  /**
   * Waits for at least one item.
   *
   * @throws CompletionException if the subscription failed, once every earlier item has been taken
   */
  public synchronized List<T> takeItems() throws InterruptedException {
    while (items.isEmpty()) {
      if (failure != null) {
        throw new CompletionException(failure);
      }
      wait();
    }
    if (isFull()) {
      requireNonNull(subscription).request(1);
    }
    List<T> taken = items;
    items = new ArrayList<>();
    queuedBytes = 0;
    return taken;
  }

  private boolean isFull() {
    return items.size() >= MAX_QUEUED_ITEMS || queuedBytes >= MAX_QUEUED_BYTES;
  }

  @Override
  public synchronized void onSubscribe(Flow.Subscription newSubscription) {
    subscription = newSubscription;
    newSubscription.request(1);
  }

  @Override
  public synchronized void onNext(T item) {
    items.add(item);
    queuedBytes += sizeBytes.applyAsInt(item);
    if (!isFull()) {
      requireNonNull(subscription).request(1);
    }
    notifyAll();
  }

  @Override
  public synchronized void onError(Throwable cause) {
    failure = cause;
    notifyAll();
  }

  @Override
  public void onComplete() {
    onError(new IllegalStateException("the subscription completed, but it has no end"));
  }
}
