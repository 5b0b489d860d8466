package io.gemlog.http.stream.read;

import static io.netty.handler.codec.http.HttpResponseStatus.LOCKED;

import io.gemlog.client.IncompleteLogException;
import io.gemlog.client.LogSlice;
import io.gemlog.http.stream.StreamHeaders;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.Offsets;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.LogState;

/**
 * Turns the failed read of a sealed log into a page of its surviving entries, where one may be
 * sent.
 */
final class SealedPages {
  private SealedPages() {}

  /**
   * Throws {@link HttpError} at a gap, so that only a reader that asks for the offset after it
   * skips entries.
   */
  static LogSlice selectSurviving(
      String log, IncompleteLogException failure, boolean paged, Offsets offsets) {
    LogSlice slice = failure.getSurvivingSlice();
    if (!paged) {
      throw new HttpError(
          LOCKED,
          "sealed",
          failure.getMessage()
              + "; a read from an offset with paged=true returns the surviving entries");
    }
    long expectedNumber = slice.range().firstEntryNumber();
    long survivingNumber = slice.entries().getFirst().number();
    if (survivingNumber == expectedNumber) {
      return extendEnd(slice);
    }
    String nextOffset =
        offsets.formatOffset(LogCursor.of(survivingNumber - 1, slice.getIdentity()));
    throw new HttpError(
            LOCKED,
            "sealed",
            "the sealed log=%s has lost entries %d to %d: later ones survive at offset=%s; %s"
                .formatted(
                    log, expectedNumber, survivingNumber - 1, nextOffset, failure.getMessage()))
        .withHeader(StreamHeaders.NEXT_OFFSET, nextOffset);
  }

  /** No page of a sealed log is up to date, so its reader goes on to the error. */
  private static LogSlice extendEnd(LogSlice slice) {
    LogState state = slice.state();
    return new LogSlice(
        state.withEntryRange(state.firstEntryNumber(), state.lastEntryNumber() + 1),
        slice.entries(),
        slice.branchId(),
        slice.range());
  }
}
