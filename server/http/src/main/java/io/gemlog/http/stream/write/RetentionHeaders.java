package io.gemlog.http.stream.write;

import io.gemlog.http.stream.StreamHeaders;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Map;

/** The headers that set and report what a log retains. */
public final class RetentionHeaders {
  private record Header(AsciiString name, String property) {}

  private static final List<Header> HEADERS =
      List.of(
          new Header(
              AsciiString.cached("gemlog-retain-entries"), LifecycleProperties.RETAIN_ENTRIES),
          new Header(
              AsciiString.cached("gemlog-retain-seconds"), LifecycleProperties.RETAIN_SECONDS));

  private static final AsciiString SNAPSHOTTED = AsciiString.cached("gemlog-snapshotted");

  private RetentionHeaders() {}

  /** Returns the updates that the request's limits make. The value none removes a limit. */
  static LogProperties parseLimits(Exchange exchange) {
    LogProperties updates = LogProperties.EMPTY;
    for (Header header : HEADERS) {
      String text = exchange.findHeader(header.name());
      if (text == null) {
        continue;
      }
      if (!text.equals("none") && (!StreamHeaders.isNumber(text) || text.equals("0"))) {
        throw HttpError.ofInvalid(
            "%s=\"%s\" is neither a positive integer nor none".formatted(header.name(), text));
      }
      String value = text.equals("none") ? "" : text;
      updates = updates.addUpdates(LogProperties.of(Map.of(header.property(), value)));
    }
    return updates;
  }

  /** Returns the update with which a request declares that its log needs a snapshot, if it does. */
  public static LogProperties parseSnapshotted(Exchange exchange) {
    return "true".equalsIgnoreCase(exchange.findHeader(SNAPSHOTTED))
        ? SnapshotCatalog.SNAPSHOTTED_UPDATE
        : LogProperties.EMPTY;
  }

  public static void addLimits(ResponseHeaders headers, LogState state) {
    for (Header header : HEADERS) {
      long limit = LifecycleProperties.getNumber(state, header.property());
      if (limit >= 0) {
        headers.add(header.name(), limit);
      }
    }
  }
}
