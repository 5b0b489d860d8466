package io.gemlog.http.stream.feed;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.client.GemlogClient;
import io.gemlog.http.stream.ClusterDiscovery;
import io.gemlog.http.stream.RangeParameters;
import io.gemlog.http.stream.ReaderLimit;
import io.gemlog.http.stream.StreamHeaders;
import io.gemlog.http.stream.read.EventStream;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.HttpSettings;
import io.gemlog.http.transport.Json;
import io.gemlog.http.transport.PageMemory;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.protocol.feed.ChangedLog;
import io.gemlog.protocol.feed.FeedCursor;
import io.gemlog.protocol.feed.FeedPage;
import io.gemlog.protocol.feed.FeedRequest;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.security.Operation;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The route of the change feed. Owned by the loop. */
public final class FeedApi {
  public static final String PATH = "/v1/changes";

  private final GemlogClient client;
  private final EventLoop loop;
  private final ClusterDiscovery discovery;
  private final ReaderLimit readerLimit;
  private final FeedMemory memory;
  private final FeedProbe probe;
  private final long operationTimeoutNanos;
  private final long sseLifetimeNanos;

  public FeedApi(
      GemlogClient client,
      EventLoop loop,
      Settings settings,
      ReaderLimit readerLimit,
      PageMemory pageMemory) {
    this.client = client;
    this.loop = loop;
    this.discovery = new ClusterDiscovery(client, loop);
    this.readerLimit = readerLimit;
    this.probe = new FeedProbe(client, loop);
    this.memory = new FeedMemory(pageMemory, settings);
    this.operationTimeoutNanos = settings.get(HttpSettings.OPERATION_TIMEOUT);
    this.sseLifetimeNanos = settings.get(HttpSettings.SSE_LIFETIME);
  }

  public void handleRequest(Exchange exchange) {
    if (!exchange.getMethod().equals(HttpMethod.GET)
        && !exchange.getMethod().equals(HttpMethod.POST)) {
      throw HttpError.ofMethod(exchange.getMethod(), "GET, POST");
    }
    String prefix = Objects.toString(exchange.findParameter("prefix"), "");
    exchange.getAuthorization().checkPrefix(Operation.READ, prefix);
    RangeParameters.checkSupported(exchange, "limit");
    boolean live = exchange.hasParameter("live", "sse");
    FeedRequest request = parseRequest(exchange, prefix, live);
    discovery.runOnceKnown(
        exchange,
        operationTimeoutNanos,
        () -> {
          if (!exchange.isConnected()) {
            exchange.discardBody();
          } else if (live) {
            new FeedEventStream(client, exchange, request, memory, readerLimit, probe)
                .start(
                    operationTimeoutNanos, EventStream.drawLifetimeNanos(loop, sseLifetimeNanos));
          } else {
            respondWithPage(exchange, request);
          }
        });
  }

  private static FeedRequest parseRequest(Exchange exchange, String prefix, boolean live) {
    FeedRequest request = FeedRequest.ofPrefix(prefix).withCursor(parseCursor(exchange, live));
    String limit = exchange.findParameter("limit");
    if (limit != null) {
      long maxChanges = StreamHeaders.parseNumber("limit", limit);
      if (maxChanges < 1 || maxChanges > FeedRequest.MAX_CHANGES) {
        throw HttpError.ofInvalid(
            "limit=" + maxChanges + " is not between 1 and " + FeedRequest.MAX_CHANGES);
      }
      request = request.withMaxChanges((int) maxChanges);
    }
    try {
      request = request.withPartition(Objects.toString(exchange.findParameter("partition"), "0/1"));
      request.validate();
      return request;
    } catch (IllegalArgumentException invalid) {
      throw HttpError.ofInvalid(String.valueOf(invalid.getMessage()));
    }
  }

  /** An EventSource that reconnects repeats its URL, and adds the latest cursor as a header. */
  private static String parseCursor(Exchange exchange, boolean live) {
    String lastEventId = live ? exchange.findHeader(StreamHeaders.LAST_EVENT_ID) : null;
    String parameter = exchange.findParameter("cursor");
    byte[] body = exchange.getBody();
    if (body.length > FeedCursor.MAX_CHARACTERS) {
      throw HttpError.ofTooLarge("cursor bytes", body.length, FeedCursor.MAX_CHARACTERS);
    }
    if (body.length > 0 && (parameter != null || exchange.getMethod().equals(HttpMethod.GET))) {
      throw HttpError.ofInvalid("a body is the cursor of a POST without the parameter cursor");
    }
    if (lastEventId != null && !lastEventId.isEmpty()) {
      return FeedEventStream.parseEventId(lastEventId);
    }
    return parameter == null ? new String(body, UTF_8).strip() : parameter;
  }

  private void respondWithPage(Exchange exchange, FeedRequest request) {
    FeedMemory.Reservation reservation = memory.reserveSmallPage(client, request);
    reservation.tryEnlargePage();
    CompletableFuture<FeedPage> page = client.readChanges(reservation.limitRequest(request));
    var _ = page.whenComplete((_, _) -> reservation.release());
    exchange.awaitRead(
        page,
        result -> {
          ResponseHeaders headers = exchange.createHeaders();
          headers.add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
          headers.add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
          exchange.respond(OK, headers, encodePage(result));
        },
        exchange::fail);
  }

  /** Returns one line of JSON. */
  static byte[] encodePage(FeedPage page) {
    return Json.encodeValue(
        json -> {
          json.writeStartObject();
          json.writeArrayFieldStart("changes");
          for (ChangedLog change : page.changes()) {
            json.writeStartObject();
            json.writeStringField("log", change.log());
            json.writeNumberField("firstEntryNumber", change.firstEntryNumber());
            json.writeNumberField("lastEntryNumber", change.lastEntryNumber());
            json.writeNumberField("createdAfter", change.createdAfter());
            json.writeBooleanField("deleted", change.deleted());
            json.writeEndObject();
          }
          json.writeEndArray();
          json.writeStringField("cursor", page.cursor());
          json.writeBooleanField("upToDate", page.upToDate());
          json.writeEndObject();
        });
  }
}
