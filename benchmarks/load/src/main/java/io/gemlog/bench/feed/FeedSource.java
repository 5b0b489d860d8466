package io.gemlog.bench.feed;

import io.gemlog.protocol.feed.FeedPage;
import java.io.IOException;
import java.util.function.Consumer;

/** One interface to the change feed of all logs. */
interface FeedSource extends AutoCloseable {
  FeedPage readPage(String cursor) throws IOException, InterruptedException;

  /** Passes the pages after {@code cursor} to {@code handler}, until {@link #close}. */
  void followPages(String cursor, Consumer<FeedPage> handler, Consumer<Throwable> failureHandler);

  @Override
  void close();
}
