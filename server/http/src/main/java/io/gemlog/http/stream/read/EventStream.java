package io.gemlog.http.stream.read;

import static java.util.Objects.requireNonNull;

import io.gemlog.http.stream.StreamHeaders;
import io.gemlog.http.stream.YjsRequests;
import io.gemlog.http.stream.format.ContentType;
import io.gemlog.http.stream.format.EventEncoding;
import io.gemlog.http.stream.format.Page;
import io.gemlog.http.stream.format.SplitText;
import io.gemlog.http.transport.Content;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.runtime.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * Sends a log as server-sent events. A reader whose socket has not accepted one page when the next
 * arrives leaves its tail, and later resumes from its own position. A slow client thus holds one
 * page at most.
 */
public final class EventStream extends LiveReader {
  private static final String MEDIA_TYPE = "text/event-stream";

  /** Without this header, nginx holds events until its buffer is full. */
  private static final AsciiString PROXY_BUFFERING = AsciiString.cached("x-accel-buffering");

  /** No budget counts a page while the carry before it is read. */
  private static final int MAX_UNCHARGED_PAGE_BYTES = 4 << 10;

  /** Cursors from here on mark a reader of a text log whose previous response was base64. */
  private static final long MIN_BYTE_READ_CURSOR = 1_000_000_000_000L;

  private final long lifetimeNanos;

  /** Null until the response has started. */
  private @Nullable ContentType contentType;

  private EventEncoding encoding = EventEncoding.BASE64;
  private byte[] carry = SplitText.NO_CARRY;

  /** Until the response starts, the position for which {@link #carry} was read. */
  private long carryPosition;

  private long cursorBase;
  private boolean sending;
  private boolean overdue;

  public EventStream(LiveReaders readers, ReadCursor cursor, long lifetimeNanos) {
    super(readers, cursor);
    this.lifetimeNanos = lifetimeNanos;
  }

  /**
   * A response on a WebSocket passes no cache, and {@link LogTail#probeIfSilent} watches it. Each
   * request for an awareness log shows the presence room that it still has a reader.
   */
  @Override
  long getTimeoutNanos() {
    return isOnWebSocket() && !YjsRequests.addressesAwareness(exchange)
        ? Long.MAX_VALUE
        : lifetimeNanos;
  }

  @Override
  boolean isSending() {
    return sending;
  }

  @Override
  void handlePage(Page page) {
    if (contentType == null) {
      handleFirstPage(page);
    } else if (contentType.equals(page.contentType)) {
      sendPage(page);
    } else {
      endResponse(); // A log without entries was deleted and created again.
    }
  }

  private void handleFirstPage(Page page) {
    encoding = EventEncoding.of(cursor.getFormat(page), page.contentType);
    long position = page.getFirstEntryNumber() - 1;
    if (encoding != EventEncoding.TEXT) {
      carry = SplitText.NO_CARRY;
    } else if (cursor.offsetCarry.length > 0) {
      carry = cursor.offsetCarry;
    } else if (carryPosition != position) {
      readCarry(position, page.heapBytes <= MAX_UNCHARGED_PAGE_BYTES ? page : null);
      return;
    } else if (getStreamCursor() >= MIN_BYTE_READ_CURSOR) {
      encoding = EventEncoding.BASE64;
    } else if (SplitText.isIncompleteCharacter(carry) && continuesByteRead()) {
      encoding = EventEncoding.BASE64;
      cursorBase = MIN_BYTE_READ_CURSOR;
    } else if (SplitText.isReturn(carry) && cursor.followsRawBytes) {
      carry = SplitText.NO_CARRY;
    }
    startResponse(page);
  }

  /** Then continues with {@code firstPage}, or reads that again if it is null. */
  private void readCarry(long position, @Nullable Page firstPage) {
    sending = true;
    awaitRead(
        cursor.readCarry(position),
        storedCarry -> {
          carry = storedCarry;
          carryPosition = position;
          if (firstPage == null) {
            cursor.rewindTo(position);
            readPage();
          } else {
            handleFirstPage(firstPage);
          }
        });
  }

  /**
   * Returns whether the client already has every byte before its offset, and so needs the rest of a
   * character, which is not text. The stock client catches up without SSE, and echoes a cursor from
   * its second live request on. An EventSource, which sends Accept, only ever gets whole
   * characters.
   */
  private boolean continuesByteRead() {
    return cursor.followsRawBytes
        && exchange.findHeader(StreamHeaders.LAST_EVENT_ID) == null
        && exchange.findParameter("cursor") == null
        && !exchange.isFromEventSource();
  }

  private void sendPage(Page page) {
    Content dataEvent = encodeDataEvent(page);
    if (encoding == EventEncoding.TEXT) {
      carry = SplitText.advanceCarry(carry, page.entries);
    }
    sending = true;
    // The callback must not retain the page, whose entries and body no budget counts.
    boolean closed = page.closed;
    boolean followsTail = page.upToDate || isInTail();
    exchange.sendChunk(
        dataEvent,
        page.encodeControlEvent(
            exchange.getOffsets(),
            encoding == EventEncoding.TEXT ? carry : SplitText.NO_CARRY,
            cursorBase + getStreamCursor()),
        () -> continueAfterPage(closed, followsTail));
  }

  private Content encodeDataEvent(Page page) {
    return page.encodeDataEvent(exchange.getOffsets(), encoding, carry);
  }

  private void startResponse(Page firstPage) {
    try {
      exchange.checkCapacity(encodeDataEvent(firstPage)); // A refusal still has a status.
    } catch (HttpError refusal) {
      handleFailure(refusal);
      return;
    }
    contentType = firstPage.contentType;
    ResponseHeaders headers = createEventHeaders(exchange);
    if (encoding == EventEncoding.BASE64) {
      headers.add(StreamHeaders.SSE_DATA_ENCODING, "base64");
    }
    exchange.startStreaming(headers);
    sendPage(firstPage);
  }

  public static ResponseHeaders createEventHeaders(Exchange exchange) {
    ResponseHeaders headers = exchange.createHeaders();
    headers.add(HttpHeaderNames.CONTENT_TYPE, MEDIA_TYPE);
    headers.add(HttpHeaderNames.CACHE_CONTROL, "no-cache, no-store, no-transform");
    return headers.add(PROXY_BUFFERING, "no");
  }

  /** The jitter spreads the reconnections of clients that connected together. */
  public static long drawLifetimeNanos(EventLoop loop, long maxNanos) {
    return maxNanos - loop.getRandom().nextLong(maxNanos / 4 + 1);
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
