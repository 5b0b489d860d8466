package io.gemlog.http.stream;

import static java.util.Objects.requireNonNull;

import io.gemlog.http.transport.ResponseHeaders;
import io.netty.handler.codec.http.HttpHeaderNames;
import org.jspecify.annotations.Nullable;

/**
 * Sends a log as server-sent events. While the socket has not accepted a page, the reader is out of
 * its tail, and afterwards it resumes from its own position. A slow client thus holds one page at
 * most.
 */
final class EventStream extends LiveReader {
  private final long lifetimeNanos;

  /** Null until the response has started. */
  private @Nullable ContentType contentType;

  private boolean sending;
  private boolean overdue;

  EventStream(LiveReaders readers, ReadCursor cursor, long lifetimeNanos) {
    super(readers, cursor);
    this.lifetimeNanos = lifetimeNanos;
  }

  @Override
  long getTimeoutNanos() {
    return lifetimeNanos;
  }

  @Override
  void handlePage(Page page) {
    EntryFormat format = cursor.getFormat(page);
    if (contentType == null) {
      contentType = page.contentType;
      startResponse(EventEncoder.usesBase64(page, format));
    } else if (!contentType.mediaType().equals(page.contentType.mediaType())) {
      endResponse(); // The log was recreated, and its encoding may differ.
      return;
    }
    sending = true;
    // The callback must not retain the page, whose entries and body no budget counts.
    boolean closed = page.closed;
    boolean followsTail = page.upToDate || isInTail();
    exchange.sendChunk(
        page.encodeEvents(exchange.getOffsets(), format, getStreamCursor()),
        () -> continueAfterPage(closed, followsTail));
    if (sending) {
      leaveTail();
    }
  }

  private void startResponse(boolean base64) {
    ResponseHeaders headers = exchange.createHeaders();
    headers.add(HttpHeaderNames.CONTENT_TYPE, "text/event-stream");
    headers.add(HttpHeaderNames.CACHE_CONTROL, "no-cache, no-store");
    if (base64) {
      headers.add(StreamHeaders.SSE_DATA_ENCODING, "base64");
    }
    exchange.startStreaming(headers);
  }

  private void continueAfterPage(boolean closed, boolean followsTail) {
    sending = false;
    if (closed || overdue) {
      endResponse();
    } else if (followsTail) {
      joinTail(requireNonNull(contentType));
    } else {
      readPage();
    }
  }

  @Override
  void handleTimeout() {
    overdue = true;
    if (!sending) {
      endResponse();
    }
  }

  /** Once the status is sent, the client learns of a failure from its next request. */
  @Override
  void handleFailure(Throwable failure) {
    if (contentType == null) {
      super.handleFailure(failure);
    } else {
      endResponse();
    }
  }

  private void endResponse() {
    if (!hasEnded()) {
      end();
      exchange.endStreaming();
    }
  }
}
