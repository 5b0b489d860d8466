package io.gemlog.http.stream.read;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.GONE;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.IncompleteLogException;
import io.gemlog.client.LogSlice;
import io.gemlog.client.TrimmedException;
import io.gemlog.http.stream.StreamErrors;
import io.gemlog.http.stream.StreamHeaders;
import io.gemlog.http.stream.YjsRequests;
import io.gemlog.http.stream.format.EntryFormat;
import io.gemlog.http.stream.format.Page;
import io.gemlog.http.stream.format.SplitText;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.Offsets;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.ReadRange;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The position of one GET request in its log, and the reads that advance it. Owned by the loop. */
public final class ReadCursor {
  private static final int MAX_PAGE_BYTES = 1 << 20;
  private static final int MAX_PAGE_ENTRIES = 10_000;

  /** Values of {@link #position} that the first read resolves. */
  private static final long START = -1;

  private static final long NOW = -2;

  final Exchange exchange;
  final String log;
  final ReadBounds bounds;
  private final GemlogClient client;
  private final GemlogClient bulkClient;
  private final ReadPacer pacer;
  private final boolean entriesFormat;
  private final boolean absentIsEmpty;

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

  /** What still restricts the next read, besides the position. */
  private ReadRange range;

  private @Nullable LogCursor before;
  private long firstRetainedNumber = Long.MAX_VALUE;

  public ReadCursor(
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
    this.bounds = ReadBounds.parse(exchange, live);
    String lastEventId = live ? exchange.findHeader(StreamHeaders.LAST_EVENT_ID) : null;
    if (offset != null && bounds.hasLast()) {
      throw HttpError.ofInvalid("parameters offset and last exclude each other");
    }
    if (offset == null && !bounds.hasLast() && !bounds.hasSince() && live) {
      throw HttpError.ofInvalid("a live read needs the parameter offset, last or since");
    }
    this.range =
        lastEventId == null ? bounds.range() : bounds.range().withLast(ReadRange.ALL.lastCount());
    this.before = bounds.before();
    String start = lastEventId == null ? offset : lastEventId;
    this.offsetCarry = Offsets.parseCarry(start == null ? "" : start);

    LogCursor cursor =
        lastEventId == null
            ? parseStart(offset)
            : exchange.getOffsets().parseOffset("Last-Event-ID", lastEventId);
    this.position = cursor.entryNumber();
    this.followsRawBytes =
        offset != null
            && offsetCarry.length == 0
            && position >= START
            && (lastEventId == null || position == parseStart(offset).entryNumber());
    this.identity = StreamHeaders.restrictIdentity(exchange, cursor.identity());
  }

  private LogCursor parseStart(@Nullable String offset) {
    return switch (offset) {
      case null -> new LogCursor(START, LogIdentity.ANY);
      case "-1" -> new LogCursor(START, LogIdentity.ANY);
      case "now" -> new LogCursor(NOW, LogIdentity.ANY);
      default -> exchange.getOffsets().parseOffset("offset", offset);
    };
  }

  long getPosition() {
    return position;
  }

  void advancePast(Page page) {
    position = page.endEntryNumber;
    identity = page.identity;
    if (range.hasOtherBounds()) {
      range = range.withLast(ReadRange.ALL.lastCount());
      range = page.entries.isEmpty() ? range : range.withSince(ReadRange.ALL.sinceMillis());
    }
  }

  /** Replaces the bounds of further reads with the end that the first one has found. */
  void endAt(long entryNumber) {
    range = ReadRange.ALL.withBefore(entryNumber + 1);
    before = null;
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
    // Unlike a read of the state alone, a read beyond the end restarts the TTL.
    long from = position == NOW ? Long.MAX_VALUE : Math.max(position + 1, 1);
    return readEntries(range.withFrom(from), (int) Math.min(bounds.limit(), MAX_PAGE_ENTRIES))
        .thenCompose(this::verifyOffsets)
        .thenCompose(this::restartTtlIfSkipped);
  }

  /** The primary takes a read of no entries for one of the state, which restarts no TTL. */
  private CompletableFuture<ReadPacer.Result> restartTtlIfSkipped(ReadPacer.Result result) {
    if (bounds.limit() > 0
        || LifecycleProperties.getNumber(result.state(), LifecycleProperties.TTL_SECONDS) < 0) {
      return CompletableFuture.completedFuture(result);
    }
    return restartTtl()
        .thenCompose(
            slice ->
                slice.state().exists() ? CompletableFuture.completedFuture(result) : startRead());
  }

  /** Reads again once an offset of an earlier branch has proved to be valid in the result's. */
  private CompletableFuture<ReadPacer.Result> verifyOffsets(ReadPacer.Result result) {
    LogCursor start = new LogCursor(position, identity);
    if (needsVerification(start, result)) {
      return verifyCursor(client, log, start)
          .thenCompose(
              verified -> {
                identity = verified.identity();
                return startRead();
              });
    }
    if (before != null && needsVerification(before, result)) {
      return verifyCursor(client, log, before)
          .thenCompose(
              verified -> {
                before = verified;
                return startRead();
              });
    }
    return CompletableFuture.completedFuture(result);
  }

  /** A position that no branch retains needs none. */
  private boolean needsVerification(LogCursor cursor, ReadPacer.Result result) {
    LogState state = result.state();
    return !cursor.identity().matchesBranch(result.page().identity.branchId())
        && (state.exists() || absentIsEmpty)
        && !cursor.identity().isDeletedIn(state)
        && cursor.entryNumber() + 1 >= state.firstEntryNumber();
  }

  /**
   * Returns {@code cursor} unchanged after a trim or delete, which the caller's next read reports.
   */
  public static CompletableFuture<LogCursor> verifyCursor(
      GemlogClient client, String log, LogCursor cursor) {
    CompletableFuture<LogCursor> verification = client.verifyCursor(log, cursor);
    return verification.exceptionallyCompose(
        failure ->
            failure instanceof TrimmedException
                ? CompletableFuture.completedFuture(cursor)
                : verification);
  }

  private CompletableFuture<ReadPacer.Result> readEntries(ReadRange entries, int maxEntries) {
    var key = new ReadPacer.Range(entries, maxEntries, bounds.paged() && !entries.hasOtherBounds());
    return pacer.submitRead(
        log, key, exchange::isConnected, bulk -> readRange(bulk ? bulkClient : client, key));
  }

  private CompletableFuture<LogSlice> readRange(GemlogClient reader, ReadPacer.Range key) {
    CompletableFuture<LogSlice> read =
        reader.readWithProperties(
            log, key.bounds(), key.maxEntries(), MAX_PAGE_BYTES, PropertySummary.KEYS);
    return read.exceptionallyCompose(
        failure ->
            switch (failure) {
              case IncompleteLogException sealed
                  when !sealed.getSurvivingSlice().entries().isEmpty() ->
                  CompletableFuture.completedFuture(
                      SealedPages.selectSurviving(
                          log, sealed, key.acceptsSealedLog(), exchange.getOffsets()));
              case TrimmedException removal ->
                  CompletableFuture.failedFuture(StreamErrors.createRemoved(removal));
              default -> read;
            });
  }

  CompletableFuture<LogSlice> restartTtl() {
    return restartTtl(client, log);
  }

  public static CompletableFuture<LogSlice> restartTtl(GemlogClient client, String log) {
    return client.read(log, Long.MAX_VALUE, 1);
  }

  CompletableFuture<byte[]> readCarry(long entryNumber) {
    return SplitText.readCarry(
        number ->
            readEntries(ReadRange.ALL.withFrom(number), 1)
                .thenApply(result -> result.page().entries),
        entryNumber);
  }

  /** Returns the page that continues the position, or throws {@link HttpError}. */
  Page getPage(ReadPacer.Result result) {
    LogState state = result.state();
    if (!absentIsEmpty) {
      StreamErrors.checkExists(log, state);
    }
    StreamErrors.checkNotDeleted(log, state, identity);
    checkWithinLog("offset", position, result);
    if (before != null) {
      StreamErrors.checkNotDeleted(log, state, before.identity());
      checkWithinLog("before", before.entryNumber(), result);
    }
    if (position == state.createdAfter() || position + 1 != result.range().firstEntryNumber()) {
      offsetCarry = SplitText.NO_CARRY; // It may be a deleted log's, or since has passed it.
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
    firstRetainedNumber = first;
    return result.page();
  }

  private void checkWithinLog(String parameter, long entryNumber, ReadPacer.Result result) {
    long last = result.state().lastEntryNumber();
    if (entryNumber > last) {
      throw new HttpError(
              BAD_REQUEST,
              "offset-beyond-end",
              "%s=%d is beyond lastEntryNumber=%d of log=%s"
                  .formatted(parameter, entryNumber, last, log))
          .withHeader(
              StreamHeaders.NEXT_OFFSET,
              exchange.getOffsets().formatOffset(LogCursor.of(last, result.page().identity)));
    }
  }

  /**
   * Returns the part of a tail's {@code page}, which ends after the position, that the reader gets.
   */
  Page selectUnseen(Page page) {
    long skippedNumber = position;
    while (skippedNumber < page.endEntryNumber
        && range.hasTimeBound()
        && page.getEntry(skippedNumber + 1).timestampMillis() < range.sinceMillis()) {
      skippedNumber++;
    }
    return page.skipThrough(skippedNumber).limitTo(bounds.limit());
  }

  /** Returns whether the latest read found retained entries before {@code page}. */
  boolean hasEntriesBefore(Page page) {
    return page.getFirstEntryNumber() > firstRetainedNumber;
  }
}
