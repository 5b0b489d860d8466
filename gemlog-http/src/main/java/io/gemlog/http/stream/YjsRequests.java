package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.TEMPORARY_REDIRECT;

import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.http.transport.Exchange;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Map;
import java.util.function.Consumer;

/** The two query parameters that the stock Yjs provider adds to the protocol. */
final class YjsRequests {
  private static final LogProperties AWARENESS_PROPERTIES =
      LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, "3600"));

  private YjsRequests() {}

  /** Gemlog does not compact documents, so the search for a snapshot leads to the first entry. */
  static boolean redirectSnapshotRequest(Exchange exchange) {
    boolean requested = "snapshot".equals(exchange.findParameter("offset"));
    if (requested) {
      exchange.respond(
          TEMPORARY_REDIRECT,
          exchange
              .createHeaders()
              .add(HttpHeaderNames.LOCATION, exchange.getRawPath() + "?offset=-1"));
    }
    return requested;
  }

  /**
   * Passes the log that a request addresses to {@code handler}. Awareness updates have the URL of
   * their document but must stay out of its log, so they get a log that is created on demand.
   */
  static void resolveLog(
      GemlogClient client, Exchange exchange, String documentLog, Consumer<String> handler) {
    String awareness = exchange.findParameter("awareness");
    if (awareness == null) {
      handler.accept(documentLog);
      return;
    }
    String log = documentLog + "/.awareness/" + awareness;
    if (!exchange.getMethod().equals(HttpMethod.GET)
        && !exchange.getMethod().equals(HttpMethod.POST)) {
      handler.accept(log);
      return;
    }
    exchange.await(
        client.getState(documentLog),
        document -> {
          StreamErrors.checkExists(documentLog, document);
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
