package io.gemlog.http.stream;

import io.gemlog.http.transport.Exchange;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The query parameters with which a client may mean to restrict or reorder a request. The protocol
 * ignores unknown parameters, but ignoring one of these would return or remove more than was asked.
 */
public final class RangeParameters {
  private static final Set<String> WORDS =
      Set.of(
          "after",
          "asof",
          "at",
          "backward",
          "backwards",
          "before",
          "begin",
          "count",
          "date",
          "desc",
          "descending",
          "direction",
          "end",
          "filter",
          "first",
          "from",
          "head",
          "last",
          "latest",
          "limit",
          "max",
          "min",
          "newest",
          "offset",
          "oldest",
          "order",
          "page",
          "paged",
          "position",
          "range",
          "reverse",
          "reversed",
          "seq",
          "since",
          "size",
          "skip",
          "sort",
          "start",
          "tail",
          "take",
          "through",
          "time",
          "timestamp",
          "to",
          "top",
          "until",
          "where");

  /** Splits a name such as maxEntries or start_time. */
  private static final Pattern WORD_BOUNDARY = Pattern.compile("[^A-Za-z]+|(?<=[a-z])(?=[A-Z])");

  /** Frequent names, which are spared the splitting. */
  private static final Set<String> OTHER_NAMES = Set.of("absent", "cursor", "format", "live");

  private RangeParameters() {}

  /** Refuses a request that has such a parameter, other than {@code supportedNames}. */
  public static void checkSupported(Exchange exchange, String... supportedNames) {
    for (String name : exchange.getParameterNames()) {
      if (!OTHER_NAMES.contains(name)
          && !List.of(supportedNames).contains(name)
          && isRestricting(name)) {
        throw StreamErrors.createUnsupported("parameter=" + name + " in this request");
      }
    }
  }

  private static boolean isRestricting(String name) {
    return WORD_BOUNDARY
        .splitAsStream(name)
        .anyMatch(word -> WORDS.contains(word.toLowerCase(Locale.ROOT)));
  }
}
