package io.gemlog.bench.feed;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import java.util.concurrent.Flow;
import java.util.function.Consumer;

/** Reads the change feed through a Java client, which it closes. */
record JavaFeedSource(GemlogClient client) implements FeedSource {
  @Override
  public FeedPage readPage(String cursor) {
    return client.readChanges(FeedRequest.ofPrefix("").withCursor(cursor)).join();
  }

  @Override
  public void followPages(
      String cursor, Consumer<FeedPage> handler, Consumer<Throwable> failureHandler) {
    client
        .subscribeToChanges(FeedRequest.ofPrefix("").withCursor(cursor))
        .subscribe(
            new Flow.Subscriber<>() {
              @Override
              public void onSubscribe(Flow.Subscription subscription) {
                subscription.request(Long.MAX_VALUE);
              }

              @Override
              public void onNext(FeedPage page) {
                handler.accept(page);
              }

              @Override
              public void onError(Throwable failure) {
                failureHandler.accept(failure);
              }

              @Override
              public void onComplete() {}
            });
  }

  @Override
  public void close() {
    client.close();
  }
}
