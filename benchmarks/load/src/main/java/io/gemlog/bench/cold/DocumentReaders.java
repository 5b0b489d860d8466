package io.gemlog.bench.cold;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.Entry;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** The ways to open a document. Each returns, once it has all entries, the check of them. */
record DocumentReaders(GemlogClient client, String httpUrl) {
  private static final int SUBSCRIPTION_TIMEOUT_SECONDS = 60;

  BooleanSupplier readEntries(Document document) {
    List<Entry> entries = new ArrayList<>(document.entryCount());
    for (boolean atEnd = false; !atEnd; ) {
      var slice = client.read(document.name(), entries.size() + 1, Integer.MAX_VALUE).join();
      entries.addAll(slice.entries());
      atEnd = slice.isAtEnd();
    }
    return () -> document.matchesEntries(entries);
  }

  BooleanSupplier subscribeFromStart(Document document) {
    Collector collector = new Collector(document.entryCount());
    client.subscribe(document.name(), 1).subscribe(collector);
    List<Entry> entries =
        collector.result.orTimeout(SUBSCRIPTION_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    return () -> document.matchesEntries(entries);
  }

  /** Requests one page after the other, on a keep-alive connection. */
  BooleanSupplier readOverHttp(Document document) throws IOException {
    List<byte[]> bodies = new ArrayList<>();
    for (String offset = "-1"; offset != null; ) {
      URLConnection connection =
          URI.create(httpUrl + "/v1/stream/" + document.name() + "?offset=" + offset)
              .toURL()
              .openConnection();
      try (InputStream input = connection.getInputStream()) {
        bodies.add(input.readAllBytes());
      }
      boolean atEnd = connection.getHeaderField("Stream-Up-To-Date") != null;
      offset = atEnd ? null : connection.getHeaderField("Stream-Next-Offset");
    }
    return () -> document.matchesBytes(bodies);
  }

  /** Collects the first entries of a subscription, and then cancels it. */
  private static final class Collector implements Flow.Subscriber<Entry> {
    final CompletableFuture<List<Entry>> result = new CompletableFuture<>();
    private final List<Entry> entries = new ArrayList<>();
    private final int entryCount;

    Collector(int entryCount) {
      this.entryCount = entryCount;
    }

    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      result.whenComplete((_, _) -> subscription.cancel());
      subscription.request(entryCount);
    }

    @Override
    public void onNext(Entry entry) {
      entries.add(entry);
      if (entries.size() == entryCount) {
        result.complete(entries);
      }
    }

    @Override
    public void onError(Throwable failure) {
      result.completeExceptionally(failure);
    }

    @Override
    public void onComplete() {
      onError(new IllegalStateException("the subscription completed"));
    }
  }
}
