package io.gemlog.http.stream.read;

import io.gemlog.http.stream.StreamHeaders;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.protocol.LogCursor;
import io.gemlog.protocol.ReadRange;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a GET request that restrict its entries, other than its offset.
 *
 * @param before the offset at which the range ends
 * @param limit the most entries in the response
 * @param paged whether the response ends with its first page
 */
record ReadBounds(ReadRange range, @Nullable LogCursor before, long limit, boolean paged) {
  private static final int MAX_LAST_COUNT = 10_000;
  private static final long NO_LIMIT = Long.MAX_VALUE;

  /** Throws {@link HttpError} if a parameter is invalid, or does not apply to the read's mode. */
  static ReadBounds parse(Exchange exchange, boolean live) {
    String beforeText = exchange.findParameter("before");
    LogCursor before =
        beforeText == null || beforeText.equals("now")
            ? null
            : exchange.getOffsets().parseOffset("before", beforeText);
    ReadRange all = ReadRange.ALL;
    var range =
        new ReadRange(
            all.fromEntryNumber(),
            before == null ? all.beforeEntryNumber() : before.entryNumber() + 1,
            parseNumber(exchange, "since", all.sinceMillis()),
            parseNumber(exchange, "until", all.untilMillis()),
            parseNumber(exchange, "last", all.lastCount()));
    if (range.lastCount() > MAX_LAST_COUNT && range.lastCount() != all.lastCount()) {
      throw HttpError.ofInvalid(
          "last=" + range.lastCount() + " exceeds the limit of " + MAX_LAST_COUNT);
    }
    long limit = parseNumber(exchange, "limit", NO_LIMIT);
    if (live && limit == 0) {
      throw HttpError.ofInvalid("limit=0 leaves a long-poll no entry to wait for");
    }
    boolean hasEnd = limit != NO_LIMIT || range.withSince(all.sinceMillis()).hasOtherBounds();
    boolean paged = parsePaged(exchange, !hasEnd && exchange.hasParameter("format", "entries"));
    return new ReadBounds(range, before, limit, paged || live);
  }

  boolean hasLast() {
    return range.lastCount() != ReadRange.ALL.lastCount();
  }

  boolean hasSince() {
    return range.sinceMillis() != ReadRange.ALL.sinceMillis();
  }

  private static long parseNumber(Exchange exchange, String name, long defaultValue) {
    String text = exchange.findParameter(name);
    return text == null ? defaultValue : StreamHeaders.parseNumber(name, text);
  }

  private static boolean parsePaged(Exchange exchange, boolean defaultValue) {
    String text = exchange.findParameter("paged");
    return switch (text) {
      case null -> defaultValue;
      case "true" -> true;
      case "false" -> false;
      default -> throw HttpError.ofInvalid("paged=\"" + text + "\" is neither true nor false");
    };
  }
}
