package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.TEMPORARY_REDIRECT;
import static java.util.Objects.requireNonNull;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.ConflictException;
import io.gemlog.client.GemlogClient;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.runtime.security.Operation;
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

  /** Acknowledges a disconnect, which leaves the log open. A viewer sends one too. */
  static void respondToDisconnect(GemlogClient client, Exchange exchange, String log) {
    Producer producer = requireNonNull(Producer.parseHeaders(exchange));
    var properties = new ProducerProperties(producer, /* subject= */ null, client::getFeatureLevel);
    exchange.await(
        client.readWithProperties(log, 1, 0, 1, properties.getKeys()),
        slice -> {
          LogState state = slice.state();
          StreamErrors.checkExists(log, state);
          ResponseHeaders headers = exchange.createHeaders();
          StreamHeaders.addPosition(exchange, headers, slice.getCursor(), /* closed= */ false);
          Consumer<Object> response = _ -> exchange.respond(NO_CONTENT, headers);
          if (properties.hasOldServers()
              && properties.isCurrentEpoch(state)
              && exchange.getAuthorization().permitsLog(Operation.APPEND, log)) {
            exchange.await(
                forgetProducer(client, log, properties), response::accept, response::accept);
          } else {
            response.accept(state);
          }
        });
  }

  /** A server of version 1 would take the first updates after a reconnection for duplicates. */
  private static CompletableFuture<Acknowledgment> forgetProducer(
      GemlogClient client, String log, ProducerProperties properties) {
    var condition =
        new WriteCondition(
            WriteCondition.ANY_ENTRY_NUMBER, WriteCondition.Existence.PRESENT, LogProperties.EMPTY);
    return client.appendBatchIf(
        log, condition, List.of(), LogProperties.of(Map.of(properties.getUpdatedKey(), "")));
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

  static boolean isSnapshotRequest(Exchange exchange) {
    return "snapshot".equals(exchange.findParameter("offset"));
  }

  /**
   * Gemlog does not compact documents, so the search for a snapshot leads to the first entry. The
   * read at that location reports whatever has prevented the restart of the TTL.
   */
  static void redirectSnapshotRequest(GemlogClient client, Exchange exchange, String log) {
    String location = exchange.replaceParameter("offset", "-1");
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
