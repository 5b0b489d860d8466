package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.TEMPORARY_REDIRECT;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.http.presence.PresenceApi;
import io.gemlog.http.stream.format.ContentType;
import io.gemlog.http.stream.read.ReadCursor;
import io.gemlog.http.stream.write.ForkLinks;
import io.gemlog.http.stream.write.RetentionHeaders;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.protocol.snapshot.SnapshotCatalog;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** What the stock Yjs provider expects beyond the protocol. */
public final class YjsRequests {
  /** The only awareness name that the providers use. */
  private static final String DEFAULT_AWARENESS = "default";

  /** The awareness log has another shard, whose outage must not delay a delete for long. */
  private static final Duration AWARENESS_DELETE_TIMEOUT = Duration.ofMillis(500);

  /** The provider loads an offset with this ending as a snapshot, and fails if that does. */
  private static final String UNDECLARED_SNAPSHOT_OFFSET = "undeclared_snapshot";

  private final List<String> prefixes;
  private final PresenceApi presence;

  /** The rules that depart from the protocol apply only to logs with one of {@code prefixes}. */
  YjsRequests(List<String> prefixes, PresenceApi presence) {
    this.presence = presence;
    this.prefixes = prefixes;
  }

  private boolean isDocument(String log) {
    return prefixes.stream().anyMatch(log::startsWith);
  }

  /** Returns the update that keeps retention from trimming a document, or what the request asks. */
  LogProperties selectSnapshottedUpdate(Exchange exchange, String log) {
    return isDocument(log) && !addressesAwareness(exchange)
        ? SnapshotCatalog.SNAPSHOTTED_UPDATE
        : RetentionHeaders.parseSnapshotted(exchange);
  }

  /**
   * Recognizes the close that the provider sends when it disconnects. Taken literally, it would
   * close the document for every editor.
   */
  boolean isDisconnect(Exchange exchange, String log) {
    return exchange.getMethod().equals(HttpMethod.POST)
        && StreamHeaders.requestsClose(exchange)
        && exchange.getBody().length == 0
        && hasProviderId(exchange, log)
        && admitProviderWrite(exchange, log);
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
    return ContentType.DEFAULT.mediaType().equals(exchange.findHeader(HttpHeaderNames.CONTENT_TYPE))
        && exchange.findHeader(HttpHeaderNames.IF_MATCH) == null
        && !"length-prefixed".equals(exchange.findParameter("format"))
        && hasProviderId(exchange, log)
        && YjsProvider.isUpdateBatch(exchange.getBody())
        && admitProviderWrite(exchange, log);
  }

  private static boolean hasProviderId(Exchange exchange, String log) {
    String producerId = exchange.findHeader(StreamHeaders.PRODUCER_ID);
    return producerId != null && log.contains("docs") && YjsProvider.isProducerOf(producerId, log);
  }

  /**
   * Returns whether the provider's rules apply to a write that has its form. A browser hides the
   * redirect that stops the provider outside the prefixes, so there its writes are refused.
   */
  private boolean admitProviderWrite(Exchange exchange, String log) {
    if (!isDocument(log) && exchange.findHeader(HttpHeaderNames.ORIGIN) != null) {
      throw createUndeclaredError(log);
    }
    return isDocument(log);
  }

  private static HttpError createUndeclaredError(String log) {
    return HttpError.ofInvalid(
        "the stock Yjs provider needs log=%s to start with one of http-yjs-prefixes"
            .formatted(log));
  }

  /** An awareness log reads as empty while it is absent, so that no reader has to create it. */
  public static boolean addressesAwareness(Exchange exchange) {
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
      throw createUndeclaredError(log);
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
    return awareness == null ? documentLog : formatAwarenessLog(documentLog, awareness);
  }

  private static String formatAwarenessLog(String documentLog, String awareness) {
    return documentLog + "/.awareness/" + awareness;
  }

  /** Deletes {@code log}, and then its editors' awareness log, which otherwise only expires. */
  static CompletableFuture<Acknowledgment> deleteWithAwareness(
      GemlogClient client, String log, WriteCondition condition) {
    String awarenessLog = formatAwarenessLog(log, DEFAULT_AWARENESS);
    return new ForkLinks(client)
        .deleteLog(log, condition)
        .thenCompose(
            acknowledgment ->
                client
                    .withTimeout(AWARENESS_DELETE_TIMEOUT)
                    .getState(awarenessLog, PropertySummary.KEYS)
                    .thenCompose(
                        state ->
                            state.exists()
                                ? client.withTimeout(AWARENESS_DELETE_TIMEOUT).delete(awarenessLog)
                                : CompletableFuture.completedFuture(acknowledgment))
                    .handle((_, _) -> acknowledgment));
  }

  /**
   * Passes the log that a request addresses to {@code handler}. Awareness updates have the URL of
   * their document but must stay out of its log, so they get a log that the first one creates.
   */
  void resolveLog(
      GemlogClient client, Exchange exchange, String documentLog, Consumer<String> handler) {
    String log = getAddressedLog(exchange, documentLog);
    if (!addressesAwareness(exchange)
        || exchange.getMethod().equals(HttpMethod.HEAD)
        || exchange.getMethod().equals(HttpMethod.DELETE)) {
      handler.accept(log);
      return;
    }
    exchange.await(
        client.getState(documentLog, PropertySummary.KEYS),
        document -> {
          if (!exchange.hasParameter("absent", "empty")) {
            StreamErrors.checkExists(documentLog, document);
          }
          if (exchange.getMethod().equals(HttpMethod.GET)
              && log.equals(formatAwarenessLog(documentLog, DEFAULT_AWARENESS))
              && !exchange.hasParameter("bridge", "true")) {
            presence.recordAwarenessLogUse(log);
          }
          handler.accept(log);
        });
  }
}
