package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.TEMPORARY_REDIRECT;

import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.PropertySummary;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** What the stock Yjs provider expects beyond the protocol. */
final class YjsRequests {
  private static final LogProperties AWARENESS_PROPERTIES =
      LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, "3600"));

  /** The provider loads an offset with this ending as a snapshot, and fails if that does. */
  private static final String UNDECLARED_SNAPSHOT_OFFSET = "undeclared_snapshot";

  private final List<String> prefixes;

  /** The rules that depart from the protocol apply only to logs with one of {@code prefixes}. */
  YjsRequests(List<String> prefixes) {
    this.prefixes = prefixes;
  }

  private boolean isDocument(String log) {
    return prefixes.stream().anyMatch(log::startsWith);
  }

  /**
   * Recognizes the close that the provider sends when it disconnects. Taken literally, it would
   * close the document for every editor.
   */
  boolean isDisconnect(Exchange exchange, String log) {
    return exchange.getMethod().equals(HttpMethod.POST)
        && StreamHeaders.requestsClose(exchange)
        && exchange.getBody().length == 0
        && hasProviderId(exchange, log);
  }

  /** Acknowledges a disconnect, which leaves the log open. A viewer sends one too. */
  static void respondToDisconnect(GemlogClient client, Exchange exchange, String log) {
    exchange.await(
        client.readWithProperties(log, 1, 0, 1, PropertySummary.KEYS),
        slice -> {
          StreamErrors.checkExists(log, slice.state());
          ResponseHeaders headers = exchange.createHeaders();
          StreamHeaders.addPosition(exchange, headers, slice.getCursor(), /* closed= */ false);
          exchange.respond(NO_CONTENT, headers);
        });
  }

  boolean isUpdate(Exchange exchange, String log) {
    return hasProviderId(exchange, log)
        && ContentType.DEFAULT.mediaType().equals(exchange.findHeader(HttpHeaderNames.CONTENT_TYPE))
        && exchange.findHeader(HttpHeaderNames.IF_MATCH) == null
        && !"length-prefixed".equals(exchange.findParameter("format"))
        && YjsProvider.isUpdateBatch(exchange.getBody());
  }

  private boolean hasProviderId(Exchange exchange, String log) {
    String producerId = exchange.findHeader(StreamHeaders.PRODUCER_ID);
    return producerId != null && isDocument(log) && YjsProvider.isProducerOf(producerId, log);
  }

  /** An awareness log reads as empty while it is absent, so that no reader has to create it. */
  static boolean addressesAwareness(Exchange exchange) {
    return exchange.findParameter("awareness") != null;
  }

  static boolean isSnapshotRequest(Exchange exchange) {
    return "snapshot".equals(exchange.findParameter("offset"))
        || UNDECLARED_SNAPSHOT_OFFSET.equals(exchange.findParameter("offset"));
  }

  /**
   * Gemlog does not compact documents, so the search for a snapshot leads to the first entry. The
   * read at that location reports whatever has prevented the restart of the TTL.
   *
   * <p>Outside the prefixes the provider would lose edits. It ignores an error of the search, so
   * that leads to a snapshot which cannot be loaded.
   */
  void redirectSnapshotRequest(GemlogClient client, Exchange exchange, String log) {
    if (UNDECLARED_SNAPSHOT_OFFSET.equals(exchange.findParameter("offset"))) {
      throw HttpError.ofInvalid(
          "the stock Yjs provider needs log=%s to start with one of http-yjs-prefixes"
              .formatted(log));
    }
    String location =
        exchange.replaceParameter("offset", isDocument(log) ? "-1" : UNDECLARED_SNAPSHOT_OFFSET);
    Consumer<Object> redirection =
        _ ->
            exchange.respond(
                TEMPORARY_REDIRECT,
                exchange.createHeaders().add(HttpHeaderNames.LOCATION, location));
    exchange.await(ReadCursor.restartTtl(client, log), redirection::accept, redirection::accept);
  }

  /** Returns {@code documentLog}, or the awareness log of it that the request names. */
  static String getAddressedLog(Exchange exchange, String documentLog) {
    String awareness = exchange.findParameter("awareness");
    return awareness == null ? documentLog : documentLog + "/.awareness/" + awareness;
  }

  /**
   * Passes the log that a request addresses to {@code handler}. Awareness updates have the URL of
   * their document but must stay out of its log, so they get a log that the first one creates.
   */
  static void resolveLog(
      GemlogClient client, Exchange exchange, String documentLog, Consumer<String> handler) {
    String log = getAddressedLog(exchange, documentLog);
    if (!addressesAwareness(exchange)
        || (!exchange.getMethod().equals(HttpMethod.GET)
            && !exchange.getMethod().equals(HttpMethod.POST))) {
      handler.accept(log);
      return;
    }
    exchange.await(
        client.getState(documentLog, PropertySummary.KEYS),
        document -> {
          if (!exchange.hasParameter("absent", "empty")) {
            StreamErrors.checkExists(documentLog, document);
          }
          if (exchange.getMethod().equals(HttpMethod.GET)) {
            handler.accept(log);
            return;
          }
          exchange.await(
              CreateRequest.createEmptyLog(client, log, AWARENESS_PROPERTIES),
              _ -> handler.accept(log),
              failure -> {
                if (failure instanceof ConflictException) {
                  handler.accept(log);
                } else {
                  exchange.fail(failure);
                }
              });
        });
  }
}
