package io.gemlog.cli;

import static java.util.Objects.requireNonNull;

import io.gemlog.protocol.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Flow;
import org.jspecify.annotations.Nullable;

/** Hands the entries of a subscription from the client's event loop to a thread that may block. */
final class EntryQueue implements Flow.Subscriber<Entry> {
  private static final int MAX_QUEUED_ENTRIES = 64;
  private static final int MAX_QUEUED_BYTES = 1 << 20;

  private List<Entry> entries = new ArrayList<>();
  private long queuedBytes;
  private Flow.@Nullable Subscription subscription;
  private @Nullable Throwable failure;

  /**
   * Waits for at least one entry.
   *
   * @throws CompletionException if the subscription failed, once every earlier entry has been taken
   */
  synchronized List<Entry> takeEntries() throws InterruptedException {
    while (entries.isEmpty()) {
      if (failure != null) {
        throw new CompletionException(failure);
      }
      wait();
    }
    if (isFull()) {
      requireNonNull(subscription).request(1);
    }
    List<Entry> taken = entries;
    entries = new ArrayList<>();
    queuedBytes = 0;
    return taken;
  }

  private boolean isFull() {
    return entries.size() >= MAX_QUEUED_ENTRIES || queuedBytes >= MAX_QUEUED_BYTES;
  }

  @Override
  public synchronized void onSubscribe(Flow.Subscription newSubscription) {
    subscription = newSubscription;
    newSubscription.request(1);
  }

  @Override
  public synchronized void onNext(Entry entry) {
    entries.add(entry);
    queuedBytes += entry.data().length;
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
    onError(new IllegalStateException("the subscription completed, but a log has no end"));
  }
}
