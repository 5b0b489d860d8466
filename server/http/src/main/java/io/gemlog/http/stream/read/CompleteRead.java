package io.gemlog.http.stream.read;

import io.gemlog.http.stream.format.BodyEncoder;
import io.gemlog.http.stream.format.EntryFormat;
import io.gemlog.http.stream.format.Page;
import io.gemlog.http.transport.Content;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.LogIdentity;

/**
 * Answers a read that is not live with the range that its first page saw. It holds one page at a
 * time. A failure after the first, as by a trim, aborts the response, so that no client takes a
 * part for the whole. Owned by the loop. See journal/complete-reads.md.
 */
public final class CompleteRead {
  private final ReadCursor cursor;
  private final Exchange exchange;
  private long endEntryNumber;

  public CompleteRead(ReadCursor cursor) {
    this.cursor = cursor;
    this.exchange = cursor.exchange;
  }

  public void start() {
    exchange.await(cursor.startRead(), this::handleFirstResult);
  }

  private void handleFirstResult(ReadPacer.Result result) {
    Page first = cursor.getPage(result);
    long entryCount = Math.min(result.range().getEntryCount(), cursor.bounds.limit());
    if (cursor.bounds.paged() || entryCount == first.entries.size()) {
      var response = new ReadResponse(cursor, first);
      response.respondWithPage(response.createHeaders());
      return;
    }
    endEntryNumber = first.getFirstEntryNumber() + entryCount - 1;
    var response =
        new ReadResponse(cursor, first, first.createEmptyAt(endEntryNumber, result.state()));
    ResponseHeaders headers = response.createHeaders();
    if (!response.prepareBody(headers)) {
      return;
    }
    Page joined = response.joinCarry();
    exchange.checkCapacity(encodePage(joined, /* first= */ true)); // A refusal still has a status.
    exchange.startStreaming(headers);
    cursor.endAt(endEntryNumber);
    sendPage(joined, /* first= */ true);
  }

  private void sendPage(Page page, boolean first) {
    cursor.advancePast(page);
    LogIdentity identity = page.identity; // The callback must not retain the page.
    Runnable continuation =
        page.endEntryNumber == endEntryNumber ? exchange::endStreaming : () -> readPage(identity);
    if (page.dataBytes == 0 && cursor.getFormat(page) == EntryFormat.BYTES) {
      continuation.run(); // An empty chunk would end the response.
    } else {
      exchange.sendChunk(encodePage(page, first), continuation);
    }
  }

  private void readPage(LogIdentity expectedIdentity) {
    exchange.await(
        cursor.startRead(),
        result -> {
          Page page = cursor.getPage(result);
          if (page.entries.isEmpty() || !page.identity.equals(expectedIdentity)) {
            throw HttpError.ofUnavailable("the shard of log=" + cursor.log + " was recovered");
          }
          sendPage(page, /* first= */ false);
        });
  }

  private Content encodePage(Page page, boolean first) {
    return page.encodeBody(
        new BodyEncoder.Section(
            cursor.getFormat(page), first, page.endEntryNumber == endEntryNumber));
  }
}
