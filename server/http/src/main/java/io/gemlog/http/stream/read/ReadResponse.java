package io.gemlog.http.stream.read;

import static io.netty.handler.codec.http.HttpResponseStatus.NOT_MODIFIED;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import io.gemlog.http.stream.StreamHeaders;
import io.gemlog.http.stream.format.EntryFormat;
import io.gemlog.http.stream.format.Page;
import io.gemlog.http.stream.format.SplitText;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.LogCursor;
import io.netty.handler.codec.http.HttpHeaderNames;

/**
 * The head of a response with the entries from the start of {@code first} through the end of {@code
 * last}, which are the same page unless the response is streamed.
 */
record ReadResponse(ReadCursor cursor, Page first, Page last) {
  /** Part of an ETag. Version 0 returned a message that is not UTF-8 as it was stored. */
  private static final int JSON_ENCODING_VERSION = 1;

  ReadResponse(ReadCursor cursor, Page page) {
    this(cursor, page, page);
  }

  /** Returns the headers that describe the positions before and after the entries. */
  ResponseHeaders createHeaders() {
    Exchange exchange = cursor.exchange;
    ResponseHeaders headers = exchange.createHeaders();
    byte[] carry = first.entries.isEmpty() ? cursor.offsetCarry : SplitText.NO_CARRY;
    StreamHeaders.addPosition(exchange, headers, last.getEndCursor(), carry, last.closed);
    StreamHeaders.addCreatedAfter(headers, last.identity.maxCreatedAfter());
    StreamHeaders.addEntryRange(headers, first.getFirstEntryNumber(), last.endEntryNumber);
    if (last.upToDate) {
      headers.add(StreamHeaders.UP_TO_DATE, StreamHeaders.TRUE);
    }
    if (cursor.bounds.hasLast() && !first.entries.isEmpty() && cursor.hasEntriesBefore(first)) {
      LogCursor start = LogCursor.of(first.getFirstEntryNumber() - 1, first.identity);
      headers.add(StreamHeaders.PREVIOUS_OFFSET, exchange.getOffsets().formatOffset(start));
    }
    // In a history navigation, a browser does not revalidate a stored response.
    return headers.add(HttpHeaderNames.CACHE_CONTROL, "no-store");
  }

  /** Responds with the only page. */
  void respondWithPage(ResponseHeaders headers) {
    if (prepareBody(headers)) {
      cursor.exchange.respond(OK, headers, joinCarry().encodeBody(cursor.getFormat(first)));
    }
  }

  /**
   * Adds the headers of the body, or returns false after responding that the client has it. Entry
   * numbers are never reused, so their range identifies it.
   */
  boolean prepareBody(ResponseHeaders headers) {
    Exchange exchange = cursor.exchange;
    EntryFormat format = cursor.getFormat(first);
    String contentType =
        format == EntryFormat.ENTRIES ? "application/json" : first.contentType.toString();
    String ending = last.closed ? "closed" : last.upToDate ? "end" : "partial";
    int encodingVersion = format == EntryFormat.JSON_MESSAGES ? JSON_ENCODING_VERSION : 0;
    String tag =
        "\""
            + first.getFirstEntryNumber()
            + ":"
            + exchange.getOffsets().formatOffset(last.getEndCursor())
            + ":"
            + ending
            + ":"
            + Integer.toHexString(contentType.hashCode() + encodingVersion)
            + "\"";
    headers.add(HttpHeaderNames.ETAG, tag);
    String cachedTags = exchange.findHeader(HttpHeaderNames.IF_NONE_MATCH);
    if (cachedTags != null && cachedTags.contains(tag)) {
      exchange.respond(NOT_MODIFIED, headers);
      return false;
    }
    headers.add(HttpHeaderNames.CONTENT_TYPE, contentType);
    return true;
  }

  /** Returns the first page, after any bytes that an event stream has left in the offset. */
  Page joinCarry() {
    return cursor.offsetCarry.length > 0
            && cursor.getFormat(first) == EntryFormat.BYTES
            && !first.entries.isEmpty()
        ? first.prependCarry(cursor.offsetCarry)
        : first;
  }
}
