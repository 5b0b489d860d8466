package io.gemlog.http.stream.write;

import static io.netty.handler.codec.http.HttpResponseStatus.PRECONDITION_FAILED;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.LogSlice;
import io.gemlog.http.stream.StreamErrors;
import io.gemlog.http.stream.StreamHeaders;
import io.gemlog.http.stream.read.ReadCursor;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.function.Consumer;

/**
 * What If-Match, Gemlog-Created-After and Gemlog-Writer-Epoch require of a write, and the identity
 * of the log at the request's latest read or verdict. Owned by the loop.
 */
final class Precondition {
  /** That of If-Match, or {@link WriteCondition#ANY_ENTRY_NUMBER}. */
  final long expectedLastEntryNumber;

  final long writerEpoch;

  private final Exchange exchange;
  private final String log;
  private LogIdentity requiredIdentity;
  private LogIdentity observedIdentity = LogIdentity.ANY;

  Precondition(Exchange exchange, String log) {
    this.exchange = exchange;
    this.log = log;
    this.writerEpoch = StreamHeaders.parseWriterEpoch(exchange);
    String tag = exchange.findHeader(HttpHeaderNames.IF_MATCH);
    LogCursor cursor =
        tag == null || tag.equals("*")
            ? new LogCursor(WriteCondition.ANY_ENTRY_NUMBER, LogIdentity.ANY)
            : exchange.getOffsets().parseOffset("If-Match", StreamHeaders.extractOffset(tag));
    this.expectedLastEntryNumber = cursor.entryNumber();
    this.requiredIdentity = StreamHeaders.restrictIdentity(exchange, cursor.identity());
  }

  WriteCondition createCondition(WriteCondition.Existence existence, LogProperties properties) {
    return new WriteCondition(expectedLastEntryNumber, existence, properties, requiredIdentity)
        .withWriterEpoch(writerEpoch);
  }

  /**
   * Passes the state of {@code slice} to {@code handler}, unless it is that of a later log. The
   * handler reports an absent log. If If-Match is of an earlier branch of the history, this
   * verifies its entry and runs {@code retry} instead.
   */
  void checkSlice(GemlogClient client, LogSlice slice, Consumer<LogState> handler, Runnable retry) {
    LogState state = slice.state();
    observedIdentity = slice.getIdentity();
    if (!state.exists() && !exchange.hasParameter("absent", "empty")) {
      handler.accept(state);
      return;
    }
    StreamErrors.checkNotDeleted(log, state, requiredIdentity);
    // An If-Match before the trimmed entries is false in every history.
    if (requiredIdentity.matchesBranch(slice.branchId())
        || expectedLastEntryNumber + 1 < state.firstEntryNumber()) {
      handler.accept(state);
      return;
    }
    var cursor = new LogCursor(expectedLastEntryNumber, requiredIdentity);
    exchange.await(
        ReadCursor.verifyCursor(client, log, cursor),
        verified -> {
          requiredIdentity = verified.identity();
          retry.run();
        });
  }

  /**
   * Returns the position after {@code entryNumber}, in the log of the latest {@link #checkSlice}.
   */
  LogCursor getCursor(long entryNumber) {
    return LogCursor.of(entryNumber, observedIdentity);
  }

  String formatOffset(long entryNumber) {
    return exchange.getOffsets().formatOffset(getCursor(entryNumber));
  }

  /** {@code state} is that of the latest {@link #checkSlice}. */
  void checkLastEntryNumber(LogState state) {
    long last = state.lastEntryNumber();
    if (expectedLastEntryNumber != WriteCondition.ANY_ENTRY_NUMBER
        && expectedLastEntryNumber != last) {
      String message =
          "expectedLastEntryNumber=%d does not match lastEntryNumber=%d for log=%s"
              .formatted(expectedLastEntryNumber, last, log);
      throw new HttpError(PRECONDITION_FAILED, "precondition-failed", message)
          .withHeader(StreamHeaders.NEXT_OFFSET, formatOffset(last))
          .withHeader(HttpHeaderNames.ETAG, "\"" + formatOffset(last) + "\"");
    }
  }
}
