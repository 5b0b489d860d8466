package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.GONE;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_MODIFIED;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.LogSlice;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogState;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The position of one GET request in its log, and the reads that advance it. Owned by the loop. */
final class ReadCursor {
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_PAGE_ENTRIES = 10_000;

  /** Values of {@link #position} that the first read resolves. */
  private static final long START = -1;

  private static final long NOW = -2;
  private static final long LAST_ENTRIES = -3;

  final Exchange exchange;
  final String log;
  private final GemlogClient client;
  private final boolean entriesFormat;
  private final boolean cacheable;
  private final int lastEntryCount;

  /** The number of the last entry that the client has. */
  private long position;

  ReadCursor(GemlogClient client, Exchange exchange, String log, boolean live) {
    this.client = client;
    this.exchange = exchange;
    this.log = log;
    String format = exchange.findParameter("format");
    if (format != null && !format.equals("entries")) {
      throw HttpError.ofInvalid("format=\"" + format + "\" is not \"entries\"");
    }
    this.entriesFormat = format != null;
    String offset = exchange.findParameter("offset");
    String last = exchange.findParameter("last");
    String lastEventId = live ? exchange.findHeader(StreamHeaders.LAST_EVENT_ID) : null;
    if (offset != null && last != null) {
      throw HttpError.ofInvalid("parameters offset and last exclude each other");
    }
    if (offset == null && last == null && live) {
      throw HttpError.ofInvalid("a live read needs the parameter offset or last");
    }
    this.lastEntryCount = last == null ? 0 : parseLastEntryCount(last);
    if (lastEventId != null) {
      this.position = exchange.getOffsets().parseOffset("Last-Event-ID", lastEventId);
    } else {
      this.position = last == null ? parsePosition(offset) : LAST_ENTRIES;
    }
    this.cacheable = position >= START;
  }

  private long parsePosition(@Nullable String offset) {
    return switch (offset) {
      case null -> START;
      case "-1" -> START;
      case "now" -> NOW;
      default -> exchange.getOffsets().parseOffset("offset", offset);
    };
  }

  private static int parseLastEntryCount(String text) {
    long count = StreamHeaders.parseNumber("last", text);
    if (count > MAX_PAGE_ENTRIES) {
      throw HttpError.ofInvalid("last=" + count + " exceeds the limit of " + MAX_PAGE_ENTRIES);
    }
    return (int) count;
  }

  long getPosition() {
    return position;
  }

  void advancePast(Page page) {
    position = page.endEntryNumber;
  }

  EntryFormat getFormat(Page page) {
    if (entriesFormat) {
      return EntryFormat.ENTRIES;
    }
    return page.contentType.isJson() ? EntryFormat.JSON_MESSAGES : EntryFormat.BYTES;
  }

  /** Starts a linearizable read at the position. Pass its result to {@link #createPage}. */
  CompletableFuture<LogSlice> readSlice() {
    if (position == LAST_ENTRIES) {
      return client.readWithProperties(log, 0, lastEntryCount, MAX_PAGE_BYTES);
    }
    // Unlike a read of the state alone, a read beyond the end restarts the TTL.
    long fromEntryNumber = position == NOW ? Long.MAX_VALUE : Math.max(position + 1, 1);
    return client.readWithProperties(log, fromEntryNumber, MAX_PAGE_ENTRIES, MAX_PAGE_BYTES);
  }

  /** Returns the page that continues the position, or throws {@link HttpError}. */
  Page createPage(LogSlice slice) {
    LogState state = slice.state();
    StreamErrors.checkExists(log, state);
    long first = state.firstEntryNumber();
    if (position >= 0 && position + 1 < first) {
      throw new HttpError(
              GONE,
              "trimmed",
              "entryNumber=%d of log=%s is trimmed: firstEntryNumber=%d"
                  .formatted(position + 1, log, first))
          .withHeader(StreamHeaders.FIRST_ENTRY, first);
    }
    List<Entry> entries = slice.entries();
    long end =
        entries.isEmpty()
            ? Math.max(position, state.lastEntryNumber())
            : entries.getLast().number();
    return new Page(
        ContentType.of(state),
        entries,
        end,
        slice.isAtEnd(),
        slice.isAtEnd() && LifecycleProperties.isClosed(state));
  }

  /** Returns the headers that describe the position after {@code page}. */
  ResponseHeaders createHeaders(Page page) {
    ResponseHeaders headers = exchange.createHeaders();
    StreamHeaders.addPosition(exchange, headers, page.endEntryNumber, page.closed);
    StreamHeaders.addEntryRange(headers, page.getFirstEntryNumber(), page.endEntryNumber);
    if (page.upToDate) {
      headers.add(StreamHeaders.UP_TO_DATE, StreamHeaders.TRUE);
    }
    // A cache must revalidate, or a read would not see every acknowledged append.
    return headers.add(HttpHeaderNames.CACHE_CONTROL, cacheable ? "private, no-cache" : "no-store");
  }

  /** Responds with {@code page}. Entry numbers are never reused, so their range identifies it. */
  void respondWithPage(Page page, ResponseHeaders headers) {
    String contentType = entriesFormat ? "application/json" : page.contentType.toString();
    String ending = page.closed ? "closed" : page.upToDate ? "end" : "partial";
    String tag =
        "\""
            + page.getFirstEntryNumber()
            + ":"
            + exchange.getOffsets().formatOffset(page.endEntryNumber)
            + ":"
            + ending
            + ":"
            + Integer.toHexString(contentType.hashCode())
            + "\"";
    headers.add(HttpHeaderNames.ETAG, tag);
    String cachedTags = exchange.findHeader(HttpHeaderNames.IF_NONE_MATCH);
    if (cachedTags != null && cachedTags.contains(tag)) {
      exchange.respond(NOT_MODIFIED, headers);
    } else {
      exchange.respond(
          OK,
          headers.add(HttpHeaderNames.CONTENT_TYPE, contentType),
          page.encodeBody(getFormat(page)));
    }
  }
}
