package io.gemlog.verification.scenario;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.feed.ChangedLog;
import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;

/** Subscribes to the change feed, and keeps every page. */
public final class RecordingFeedSubscriber implements Flow.Subscriber<FeedPage> {
  public final List<FeedPage> pages = new ArrayList<>();
  public final CompletableFuture<Void> completion = new CompletableFuture<>();

  public RecordingFeedSubscriber(GemlogClient client, FeedRequest request) {
    client.subscribeToChanges(request).subscribe(this);
  }

  public List<String> listLogs() {
    return pages.stream().flatMap(page -> page.changes().stream()).map(ChangedLog::log).toList();
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    subscription.request(Long.MAX_VALUE);
  }

  @Override
  public void onNext(FeedPage page) {
    pages.add(page);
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
