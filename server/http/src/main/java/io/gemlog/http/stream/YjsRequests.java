package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.TEMPORARY_REDIRECT;

import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.PropertySummary;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What the stock Yjs provider expects beyond the protocol. */
final class YjsRequests {
  private static final LogProperties AWARENESS_PROPERTIES =
      LogProperties.of(Map.of(LifecycleProperties.TTL_SECONDS, "3600"));

  /** A repeated update that is further back is stored again, which does not change a document. */
  private static final int RECENT_ENTRY_COUNT = 256;

  private static final int MAX_RECENT_BYTES = 1 << 20;

  private YjsRequests() {}

  /**
   * Recognizes the close that the provider sends when it disconnects. Taken literally, it would
   * close the document for every editor.
   */
  static boolean isDisconnect(Exchange exchange, String log) {
    return exchange.getMethod().equals(HttpMethod.POST)
        && StreamHeaders.requestsClose(exchange)
        && exchange.getBody().length == 0
        && hasProviderId(exchange, log);
  }

  /** Acknowledges a disconnect, which changes nothing. A viewer sends one too. */
  static void respondToDisconnect(GemlogClient client, Exchange exchange, String log) {
    exchange.await(
        client.getState(log, PropertySummary.KEYS),
        state -> {
          StreamErrors.checkExists(log, state);
          ResponseHeaders headers = exchange.createHeaders();
          StreamHeaders.addPosition(
              exchange, headers, state.lastEntryNumber(), /* closed= */ false);
          exchange.respond(NO_CONTENT, headers);
        });
  }

  static boolean isUpdate(Exchange exchange, String log, List<byte[]> entries) {
    return ContentType.DEFAULT.mediaType().equals(exchange.findHeader(HttpHeaderNames.CONTENT_TYPE))
        && exchange.findHeader(HttpHeaderNames.IF_MATCH) == null
        && hasProviderId(exchange, log)
        && entries.size() == 1
        && YjsProvider.isUpdateBatch(entries.getFirst());
  }

  private static boolean hasProviderId(Exchange exchange, String log) {
    String producerId = exchange.findHeader(StreamHeaders.PRODUCER_ID);
    return producerId != null && YjsProvider.isProducerOf(producerId, log);
  }

  /** {@code update} has one element, which is copied only for the comparison. */
  static CompletableFuture<Boolean> isRecentEntry(
      GemlogClient client, String log, List<byte[]> update) {
    return client
        .readWithProperties(log, 0, RECENT_ENTRY_COUNT, MAX_RECENT_BYTES, PropertySummary.KEYS)
        .thenApply(
            slice -> {
              byte[] data = update.getFirst();
              return slice.entries().stream().anyMatch(entry -> Arrays.equals(entry.data(), data));
            });
  }

  /** An awareness log reads as empty while it is absent, so that no reader has to create it. */
  static boolean addressesAwareness(Exchange exchange) {
    return exchange.findParameter("awareness") != null;
  }

  /** Gemlog does not compact documents, so the search for a snapshot leads to the first entry. */
  static boolean redirectSnapshotRequest(Exchange exchange) {
    boolean requested = "snapshot".equals(exchange.findParameter("offset"));
    if (requested) {
      exchange.respond(
          TEMPORARY_REDIRECT, exchange.createHeaders().add(HttpHeaderNames.LOCATION, "?offset=-1"));
    }
    return requested;
  }

  /**
   * Passes the log that a request addresses to {@code handler}. Awareness updates have the URL of
   * their document but must stay out of its log, so they get a log that the first one creates.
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
