package io.gemlog.http.stream;

import io.gemlog.http.transport.Exchange;
import java.util.List;
import java.util.Set;

/**
 * The query parameters with which a client may mean to restrict a request. The protocol ignores
 * unknown parameters, but ignoring one of these would return or remove more than was asked.
 */
final class RangeParameters {
  private static final Set<String> NAMES =
      Set.of(
          "after", "before", "count", "end", "filter", "first", "from", "last", "limit", "max",
          "offset", "since", "start", "through", "to", "until", "where");

  private RangeParameters() {}

  /** Refuses a request that has such a parameter, other than {@code supportedNames}. */
  static void checkSupported(Exchange exchange, String... supportedNames) {
    for (String name : exchange.getParameterNames()) {
      if (NAMES.contains(name) && !List.of(supportedNames).contains(name)) {
        throw StreamErrors.createUnsupported("parameter=" + name + " in this request");
      }
    }
  }
}
