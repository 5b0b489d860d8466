package io.gemlog.http.stream;

import io.gemlog.http.stream.format.SplitText;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogRevision;
import io.gemlog.protocol.WriterFence;
import io.netty.util.AsciiString;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The header names of the Durable Streams protocol and of Gemlog's extensions, with their parsers.
 */
public final class StreamHeaders {
  public static final AsciiString NEXT_OFFSET = AsciiString.cached("stream-next-offset");
  public static final AsciiString UP_TO_DATE = AsciiString.cached("stream-up-to-date");
  public static final AsciiString CLOSED = AsciiString.cached("stream-closed");
  public static final AsciiString CURSOR = AsciiString.cached("stream-cursor");
  public static final AsciiString SEQUENCE = AsciiString.cached("stream-seq");
  public static final AsciiString TTL = AsciiString.cached("stream-ttl");
  public static final AsciiString EXPIRES_AT = AsciiString.cached("stream-expires-at");
  public static final AsciiString FORKED_FROM = AsciiString.cached("stream-forked-from");
  public static final AsciiString FORK_OFFSET = AsciiString.cached("stream-fork-offset");
  public static final AsciiString FORK_SUB_OFFSET = AsciiString.cached("stream-fork-sub-offset");
  public static final AsciiString SSE_DATA_ENCODING =
      AsciiString.cached("stream-sse-data-encoding");
  public static final AsciiString PRODUCER_ID = AsciiString.cached("producer-id");
  public static final AsciiString PRODUCER_EPOCH = AsciiString.cached("producer-epoch");
  public static final AsciiString PRODUCER_SEQUENCE = AsciiString.cached("producer-seq");
  public static final AsciiString PRODUCER_EXPECTED_SEQUENCE =
      AsciiString.cached("producer-expected-seq");
  public static final AsciiString PRODUCER_RECEIVED_SEQUENCE =
      AsciiString.cached("producer-received-seq");
  public static final AsciiString PREVIOUS_OFFSET = AsciiString.cached("gemlog-previous-offset");
  public static final AsciiString FIRST_ENTRY = AsciiString.cached("gemlog-first-entry");
  static final AsciiString LAST_ENTRY = AsciiString.cached("gemlog-last-entry");
  static final AsciiString FIRST_RETAINED = AsciiString.cached("gemlog-first-retained");
  public static final AsciiString CREATED_AFTER = AsciiString.cached("gemlog-created-after");
  static final AsciiString WRITER_EPOCH = AsciiString.cached("gemlog-writer-epoch");
  static final AsciiString NEXT_WRITER_EPOCH = AsciiString.cached("gemlog-next-writer-epoch");
  static final AsciiString REVISION = AsciiString.cached("gemlog-revision");
  public static final AsciiString LAST_EVENT_ID = AsciiString.cached("last-event-id");
  public static final AsciiString TRUE = AsciiString.cached("true");

  /** The largest integer that JavaScript represents exactly. */
  private static final long MAX_NUMBER = (1L << 53) - 1;

  private static final Pattern NUMBER = Pattern.compile("0|[1-9][0-9]{0,15}");

  /** That of a GET has further fields, and a proxy that compresses a response makes it weak. */
  private static final Pattern ENTITY_TAG =
      Pattern.compile("(?:W/)?\"(?:[0-9]+:)?([0-9a-z_]+)(?::[a-z]+:[0-9a-f]+)?\"");

  private StreamHeaders() {}

  public static boolean isNumber(String text) {
    return NUMBER.matcher(text).matches() && Long.parseLong(text) <= MAX_NUMBER;
  }

  public static long parseNumber(CharSequence parameter, String text) {
    if (!isNumber(text)) {
      throw HttpError.ofInvalid(
          parameter + "=\"" + text + "\" is not a decimal integer from 0 to " + MAX_NUMBER);
    }
    return Long.parseLong(text);
  }

  public static long parseWriterEpoch(Exchange exchange) {
    String text = exchange.findHeader(WRITER_EPOCH);
    return text == null ? WriterFence.NO_EPOCH : parseNumber("Gemlog-Writer-Epoch", text);
  }

  /** Returns the {@link LogRevision} that Gemlog-Revision expects, or null without that header. */
  public static @Nullable Long parseRevision(Exchange exchange) {
    String text = exchange.findHeader(REVISION);
    return text == null ? null : parseNumber("Gemlog-Revision", text);
  }

  public static boolean requestsClose(Exchange exchange) {
    return "true".equalsIgnoreCase(exchange.findHeader(CLOSED));
  }

  /** Returns {@code identity}, restricted to the log that Gemlog-Created-After names, if any. */
  public static LogIdentity restrictIdentity(Exchange exchange, LogIdentity identity) {
    String text = exchange.findHeader(CREATED_AFTER);
    return text == null
        ? identity
        : new LogIdentity(
            Math.min(identity.maxCreatedAfter(), parseNumber("Gemlog-Created-After", text)),
            identity.branchId());
  }

  public static void addFirstRetained(ResponseHeaders headers, long entryNumber) {
    if (entryNumber > 1) {
      headers.add(FIRST_RETAINED, entryNumber);
    }
  }

  public static void addCreatedAfter(ResponseHeaders headers, long createdAfter) {
    if (createdAfter > 0) {
      headers.add(CREATED_AFTER, createdAfter);
    }
  }

  /** Returns the offset in the ETag of any response, or else {@code tag} itself. */
  public static String extractOffset(String tag) {
    Matcher matcher = ENTITY_TAG.matcher(tag);
    return matcher.matches() ? matcher.group(1) : tag;
  }

  /** Adds the position of {@code cursor}, and whether the log ends there for good. */
  public static void addPosition(
      Exchange exchange, ResponseHeaders headers, LogCursor cursor, boolean closed) {
    addPosition(exchange, headers, cursor, SplitText.NO_CARRY, closed);
  }

  public static void addPosition(
      Exchange exchange, ResponseHeaders headers, LogCursor cursor, byte[] carry, boolean closed) {
    headers.add(NEXT_OFFSET, exchange.getOffsets().formatOffset(cursor, carry));
    if (closed) {
      headers.add(CLOSED, TRUE);
    }
  }

  public static void addEntryRange(
      ResponseHeaders headers, long firstEntryNumber, long lastEntryNumber) {
    if (firstEntryNumber <= lastEntryNumber) {
      headers.add(FIRST_ENTRY, firstEntryNumber).add(LAST_ENTRY, lastEntryNumber);
    }
  }
}
