package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.BAD_REQUEST;
import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.PRECONDITION_FAILED;

import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.WriteCondition;
import io.netty.handler.codec.http.HttpHeaderNames;

/** The errors that depend on the state of a log. */
final class StreamErrors {
  /** Bounds the writes of one request whose conditions other writers keep invalidating. */
  private static final int MAX_WRITE_ATTEMPTS = 32;

  private StreamErrors() {}

  static void checkExists(String log, LogState state) {
    if (!state.exists()) {
      throw new HttpError(NOT_FOUND, "not-found", "log=" + log + " does not exist");
    }
  }

  static void checkLastEntryNumber(Exchange exchange, String log, LogState state, long expected) {
    long last = state.lastEntryNumber();
    if (expected != WriteCondition.ANY_ENTRY_NUMBER && expected != last) {
      String message =
          "expectedLastEntryNumber=%d does not match lastEntryNumber=%d for log=%s"
              .formatted(expected, last, log);
      throw new HttpError(PRECONDITION_FAILED, "precondition-failed", message)
          .withHeader(StreamHeaders.NEXT_OFFSET, exchange.getOffsets().formatOffset(last))
          .withHeader(HttpHeaderNames.ETAG, "\"" + exchange.getOffsets().formatOffset(last) + "\"");
    }
  }

  static void checkAttemptCount(String log, int attemptCount) {
    if (attemptCount > MAX_WRITE_ATTEMPTS) {
      throw HttpError.ofOverloaded(
          "other writers changed log="
              + log
              + " during each of "
              + MAX_WRITE_ATTEMPTS
              + " attempts");
    }
  }

  static HttpError createUnsupported(String feature) {
    // 501 would be more exact, but the protocol's clients retry every 5xx status.
    return new HttpError(BAD_REQUEST, "unsupported", "Gemlog does not support " + feature);
  }
}
