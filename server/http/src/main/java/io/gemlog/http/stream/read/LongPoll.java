package io.gemlog.http.stream.read;

import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static java.util.Objects.requireNonNull;

import io.gemlog.http.stream.StreamHeaders;
import io.gemlog.http.stream.format.Page;
import io.gemlog.http.transport.ResponseHeaders;
import org.jspecify.annotations.Nullable;

/** Responds with the first entries after its offset, or without any after a timeout. */
public final class LongPoll extends LiveReader {
  private final long timeoutNanos;
  private @Nullable Page emptyPage;

  public LongPoll(LiveReaders readers, ReadCursor cursor, long timeoutNanos) {
    super(readers, cursor);
    this.timeoutNanos = timeoutNanos;
  }

  @Override
  long getTimeoutNanos() {
    return timeoutNanos;
  }

  @Override
  void handlePage(Page page) {
    if (page.entries.isEmpty() && !page.closed) {
      emptyPage = page;
      joinTail(page.contentType);
    } else {
      respond(page);
    }
  }

  @Override
  void handleTimeout() {
    respond(requireNonNull(emptyPage));
  }

  private void respond(Page page) {
    end();
    var response = new ReadResponse(cursor, page);
    ResponseHeaders headers = response.createHeaders().add(StreamHeaders.CURSOR, getStreamCursor());
    if (page.entries.isEmpty()) {
      exchange.respond(NO_CONTENT, headers);
    } else {
      response.respondWithPage(headers);
    }
  }
}
