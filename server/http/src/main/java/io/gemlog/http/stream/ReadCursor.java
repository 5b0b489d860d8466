package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.GONE;
import static io.netty.handler.codec.http.HttpResponseStatus.LOCKED;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_MODIFIED;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.IncompleteLogException;
import io.gemlog.client.LogSlice;
import io.gemlog.client.TrimmedException;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.Offsets;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The position of one GET request in its log, and the reads that advance it. Owned by the loop. */
final class ReadCursor {
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_PAGE_ENTRIES = 10_000;

  /** Part of an ETag. Version 0 returned a message that is not UTF-8 as it was stored. */
  private static final int JSON_ENCODING_VERSION = 1;

  /** Values of {@link #position} that the first read resolves. */
  private static final long START = -1;

  private static final long NOW = -2;
  private static final long LAST_ENTRIES = -3;

  final Exchange exchange;
  final String log;
  private final GemlogClient client;
  private final GemlogClient bulkClient;
  private final ReadPacer pacer;
  private final boolean entriesFormat;
  private final boolean absentIsEmpty;
  private final int lastEntryCount;

  /** The {@link SplitText} carry in the request's offset, which an event stream has issued. */
  byte[] offsetCarry;

  /**
   * Whether the reader is still at an offset without a carry, as a plain read issues it. An event
   * id beyond that offset follows text, although version 0.1.0 gave it no carry.
   */
  final boolean followsRawBytes;

  /** The number of the last entry that the client has. */
  private long position;

  /** That of the request's offset, and then of the latest page. */
  private LogIdentity identity;

  ReadCursor(
      GemlogClient client,
      GemlogClient bulkClient,
      ReadPacer pacer,
      Exchange exchange,
      String log,
      boolean live) {
    this.client = client;
    this.bulkClient = bulkClient;
    this.pacer = pacer;
    this.exchange = exchange;
    this.log = log;
    this.entriesFormat = exchange.hasParameter("format", "entries");
    this.absentIsEmpty =
        exchange.hasParameter("absent", "empty") || YjsRequests.addressesAwareness(exchange);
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
    String start = lastEventId == null ? offset : lastEventId;
    this.offsetCarry = Offsets.parseCarry(start == null ? "" : start);

    LogCursor cursor =
        lastEventId == null
            ? parseStart(offset, last)
            : exchange.getOffsets().parseOffset("Last-Event-ID", lastEventId);
    this.position = cursor.entryNumber();
    this.followsRawBytes =
        offset != null
            && offsetCarry.length == 0
            && position >= START
            && (lastEventId == null || position == parseStart(offset, null).entryNumber());
    this.identity = StreamHeaders.restrictIdentity(exchange, cursor.identity());
  }

  private LogCursor parseStart(@Nullable String offset, @Nullable String last) {
    return switch (offset) {
      case null -> new LogCursor(last == null ? START : LAST_ENTRIES, LogIdentity.ANY);
      case "-1" -> new LogCursor(START, LogIdentity.ANY);
      case "now" -> new LogCursor(NOW, LogIdentity.ANY);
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
    identity = page.identity;
  }

  void rewindTo(long entryNumber) {
    position = entryNumber;
  }

  EntryFormat getFormat(Page page) {
    if (entriesFormat) {
      return EntryFormat.ENTRIES;
    }
    return page.contentType.isJson() ? EntryFormat.JSON_MESSAGES : EntryFormat.BYTES;
  }

  /** Starts a linearizable read at the position. Pass its result to {@link #getPage}. */
  CompletableFuture<ReadPacer.Result> startRead() {
    return readAtPosition()
        .thenCompose(
            result ->
                needsVerification(result)
                    ? verifyCursor(client, log, new LogCursor(position, identity))
                        .thenCompose(
                            verified -> {
                              identity = verified.identity();
                              return startRead();
                            })
                    : CompletableFuture.completedFuture(result));
  }

  /** A position that {@link #getPage} refuses in every branch needs none. */
  private boolean needsVerification(ReadPacer.Result result) {
    LogState state = result.state();
    return !identity.matchesBranch(result.page().identity.branchId())
        && (state.exists() || absentIsEmpty)
        && !identity.isDeletedIn(state)
        && position + 1 >= state.firstEntryNumber();
  }

  /**
   * Returns {@code cursor} unchanged after a trim or delete, which the caller's next read reports.
   */
  static CompletableFuture<LogCursor> verifyCursor(
      GemlogClient client, String log, LogCursor cursor) {
    CompletableFuture<LogCursor> verification = client.verifyCursor(log, cursor);
    return verification.exceptionallyCompose(
        failure ->
            failure instanceof TrimmedException
                ? CompletableFuture.completedFuture(cursor)
                : verification);
  }

  private CompletableFuture<ReadPacer.Result> readAtPosition() {
    if (position == LAST_ENTRIES && lastEntryCount > 0) {
      return readEntries(0, lastEntryCount);
    }
    // Unlike a read of the state alone, a read beyond the end restarts the TTL.
    return readEntries(
        position < START ? Long.MAX_VALUE : Math.max(position + 1, 1), MAX_PAGE_ENTRIES);
  }

  private CompletableFuture<ReadPacer.Result> readEntries(long fromEntryNumber, int maxEntries) {
    var range = new ReadPacer.Range(fromEntryNumber, maxEntries);
    return pacer.submitRead(
        log, range, exchange::isConnected, bulk -> readRange(bulk ? bulkClient : client, range));
  }

  private CompletableFuture<LogSlice> readRange(GemlogClient reader, ReadPacer.Range range) {
    long fromEntryNumber = range.fromEntryNumber();
    CompletableFuture<LogSlice> read =
        reader.readWithProperties(
            log, fromEntryNumber, range.maxEntries(), MAX_PAGE_BYTES, PropertySummary.KEYS);
    return read.exceptionallyCompose(
        failure ->
            failure instanceof IncompleteLogException sealed
                    && fromEntryNumber > 0
                    && !sealed.getSurvivingSlice().entries().isEmpty()
                ? continueSealedLog(sealed.getSurvivingSlice(), fromEntryNumber)
                : read);
  }

  /** Fails at a gap, so that only a reader that asks for the offset after it skips entries. */
  private CompletableFuture<LogSlice> continueSealedLog(LogSlice slice, long fromEntryNumber) {
    long expectedNumber = Math.max(fromEntryNumber, slice.state().firstEntryNumber());
    long survivingNumber = slice.entries().getFirst().number();
    if (survivingNumber == expectedNumber) {
      return CompletableFuture.completedFuture(extendEnd(slice));
    }
    String nextOffset =
        exchange.getOffsets().formatOffset(LogCursor.of(survivingNumber - 1, slice.getIdentity()));
    return CompletableFuture.failedFuture(
        new HttpError(
                LOCKED,
                "sealed",
                "the sealed log=%s has lost entries %d to %d: later ones survive at offset=%s"
                    .formatted(log, expectedNumber, survivingNumber - 1, nextOffset))
            .withHeader(StreamHeaders.NEXT_OFFSET, nextOffset));
  }

  /** No page of a sealed log is up to date, so its reader goes on to the error. */
  private static LogSlice extendEnd(LogSlice slice) {
    LogState state = slice.state();
    return new LogSlice(
        state.withEntryRange(state.firstEntryNumber(), state.lastEntryNumber() + 1),
        slice.entries(),
        slice.branchId());
  }

  CompletableFuture<LogSlice> restartTtl() {
    return restartTtl(client, log);
  }

  static CompletableFuture<LogSlice> restartTtl(GemlogClient client, String log) {
    return client.read(log, Long.MAX_VALUE, 1);
  }

  CompletableFuture<byte[]> readCarry(long entryNumber) {
    return SplitText.readCarry(
        number -> readEntries(number, 1).thenApply(result -> result.page().entries), entryNumber);
  }

  /** Returns the page that continues the position, or throws {@link HttpError}. */
  Page getPage(ReadPacer.Result result) {
    LogState state = result.state();
    if (!absentIsEmpty) {
      StreamErrors.checkExists(log, state);
    }
    StreamErrors.checkNotDeleted(log, state, identity);
    if (position == state.createdAfter()) {
      offsetCarry = SplitText.NO_CARRY; // After a plain entry number, it may be a deleted log's.
    }
    long last = state.lastEntryNumber();
    if (position > last) {
      throw new HttpError(
              BAD_REQUEST,
              "offset-beyond-end",
              "offset=%d is beyond lastEntryNumber=%d of log=%s".formatted(position, last, log))
          .withHeader(
              StreamHeaders.NEXT_OFFSET,
              exchange.getOffsets().formatOffset(LogCursor.of(last, result.page().identity)));
    }
    long first = state.firstEntryNumber();
    if (position >= 0 && position + 1 < first) {
      throw new HttpError(
              GONE,
              "trimmed",
              "entryNumber=%d of log=%s is trimmed: firstEntryNumber=%d"
                  .formatted(position + 1, log, first))
          .withHeader(StreamHeaders.FIRST_ENTRY, first);
    }

    return result.page();
  }

  /** Returns the headers that describe the position after {@code page}. */
  ResponseHeaders createHeaders(Page page) {
    ResponseHeaders headers = exchange.createHeaders();
    byte[] carry = page.entries.isEmpty() ? offsetCarry : SplitText.NO_CARRY;
    StreamHeaders.addPosition(exchange, headers, page.getEndCursor(), carry, page.closed);
    StreamHeaders.addCreatedAfter(headers, page.identity.maxCreatedAfter());
    StreamHeaders.addEntryRange(headers, page.getFirstEntryNumber(), page.endEntryNumber);
    if (page.upToDate) {
      headers.add(StreamHeaders.UP_TO_DATE, StreamHeaders.TRUE);
    }
    // In a history navigation, a browser does not revalidate a stored response.
    return headers.add(HttpHeaderNames.CACHE_CONTROL, "no-store");
  }

  /** Responds with {@code page}. Entry numbers are never reused, so their range identifies it. */
  void respondWithPage(Page page, ResponseHeaders headers) {
    String contentType = entriesFormat ? "application/json" : page.contentType.toString();
    String ending = page.closed ? "closed" : page.upToDate ? "end" : "partial";
    int encodingVersion = getFormat(page) == EntryFormat.JSON_MESSAGES ? JSON_ENCODING_VERSION : 0;
    String tag =
        "\""
            + page.getFirstEntryNumber()
            + ":"
            + exchange.getOffsets().formatOffset(page.getEndCursor())
            + ":"
            + ending
            + ":"
            + Integer.toHexString(contentType.hashCode() + encodingVersion)
            + "\"";
    headers.add(HttpHeaderNames.ETAG, tag);
    String cachedTags = exchange.findHeader(HttpHeaderNames.IF_NONE_MATCH);
    if (cachedTags != null && cachedTags.contains(tag)) {
      exchange.respond(NOT_MODIFIED, headers);
    } else {
      boolean joinsCarry =
          offsetCarry.length > 0 && getFormat(page) == EntryFormat.BYTES && !page.entries.isEmpty();
      exchange.respond(
          OK,
          headers.add(HttpHeaderNames.CONTENT_TYPE, contentType),
          (joinsCarry ? page.prependCarry(offsetCarry) : page).encodeBody(getFormat(page)));
    }
  }
}
