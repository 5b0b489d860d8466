package io.gemlog.http.stream;

import static io.netty.handler.codec.http.HttpResponseStatus.OK;

import io.gemlog.client.GemlogClient;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.HttpSettings;
import io.gemlog.http.transport.Json;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.http.transport.Route;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogState;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.security.Operation;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;

/** The routes of the Durable Streams protocol and of Gemlog's extensions. Owned by the loop. */
public final class StreamApi {
  private static final String STREAM_PREFIX = "/v1/stream/";
  private static final String TRIM_PREFIX = "/v1/trim/";
  private static final String LIST_PATH = "/v1/streams";

  /** The protocol's subscription and webhook endpoints have names under this prefix. */
  private static final String RESERVED_PREFIX = "__ds/";

  private final GemlogClient client;
  private final EventLoop loop;
  private final LiveReaders liveReaders;
  private final long longPollTimeoutNanos;
  private final long sseLifetimeNanos;

  /** The {@code client} must run on {@code loop}, the loop of the HTTP connections. */
  public StreamApi(
      GemlogClient client, EventLoop loop, Settings settings, ReaderLimit readerLimit) {
    this.client = client;
    this.loop = loop;
    this.liveReaders = new LiveReaders(client, loop, readerLimit);
    this.longPollTimeoutNanos = settings.get(HttpSettings.LONG_POLL_TIMEOUT);
    this.sseLifetimeNanos = settings.get(HttpSettings.SSE_LIFETIME);
  }

  public Map<String, Route> createRoutes() {
    return Map.of(
        STREAM_PREFIX, this::handleStream, TRIM_PREFIX, this::trimLog, LIST_PATH, this::listLogs);
  }

  private void handleStream(Exchange exchange) {
    String name = exchange.getPath().substring(STREAM_PREFIX.length());
    if (name.startsWith(RESERVED_PREFIX)) {
      throw StreamErrors.createUnsupported("subscriptions and webhooks (" + RESERVED_PREFIX + ")");
    }
    exchange.getAuthorization().checkLog(getRequiredOperation(exchange), name);
    YjsRequests.resolveLog(client, exchange, name, log -> dispatchMethod(exchange, log));
  }

  /** Closing a log and setting its expiry also need {@link Operation#MANAGE}. */
  private static Operation getRequiredOperation(Exchange exchange) {
    return switch (exchange.getMethod().name()) {
      case "GET", "HEAD" -> Operation.READ;
      case "POST", "PUT" -> Operation.APPEND;
      case "DELETE" -> Operation.MANAGE;
      default -> throw HttpError.ofMethod(exchange.getMethod(), "GET, HEAD, PUT, POST, DELETE");
    };
  }

  private void dispatchMethod(Exchange exchange, String log) {
    switch (exchange.getMethod().name()) {
      case "POST" -> {
        if (YjsDisconnectRequest.matches(exchange, log)) {
          new YjsDisconnectRequest(client, exchange, log, loop.getClockMillis()).start();
        } else {
          new AppendRequest(client, exchange, log, loop.getClockMillis()).start();
        }
      }
      case "GET" -> readLog(exchange, log);
      case "HEAD" ->
          exchange.await(client.getState(log), state -> describeLog(exchange, log, state));
      case "PUT" -> new CreateRequest(client, exchange, log).start();
      case "DELETE" -> deleteLog(exchange, log);
      default -> throw new IllegalStateException("unchecked method=" + exchange.getMethod());
    }
  }

  private void readLog(Exchange exchange, String log) {
    if (!exchange.isConnected() || YjsRequests.redirectSnapshotRequest(exchange)) {
      exchange.discardBody();
      return;
    }
    String live = exchange.findParameter("live");
    ReadCursor cursor = new ReadCursor(client, exchange, log, live != null);
    switch (live) {
      case null ->
          exchange.await(
              cursor.readSlice(),
              slice -> {
                Page page = cursor.createPage(slice);
                cursor.respondWithPage(page, cursor.createHeaders(page));
              });
      case "long-poll" -> new LongPoll(liveReaders, cursor, longPollTimeoutNanos).start();
      case "sse" -> {
        // The jitter spreads the reconnections of clients that connected together.
        long lifetimeNanos = sseLifetimeNanos - loop.getRandom().nextLong(sseLifetimeNanos / 4 + 1);
        new EventStream(liveReaders, cursor, lifetimeNanos).start();
      }
      default -> throw HttpError.ofInvalid("live=\"" + live + "\" is neither long-poll nor sse");
    }
  }

  private static void describeLog(Exchange exchange, String log, LogState state) {
    StreamErrors.checkExists(log, state);
    ResponseHeaders headers = exchange.createHeaders();
    headers.add(HttpHeaderNames.CONTENT_TYPE, ContentType.of(state).toString());
    headers.add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    headers.add(
        HttpHeaderNames.ETAG,
        "\"" + exchange.getOffsets().formatOffset(state.lastEntryNumber()) + "\"");
    StreamHeaders.addPosition(
        exchange, headers, state.lastEntryNumber(), LifecycleProperties.isClosed(state));
    StreamHeaders.addEntryRange(headers, state.firstEntryNumber(), state.lastEntryNumber());
    long ttlSeconds = LifecycleProperties.getNumber(state, LifecycleProperties.TTL_SECONDS);
    if (ttlSeconds >= 0) {
      headers.add(StreamHeaders.TTL, ttlSeconds);
    }
    long expiresAtMillis =
        LifecycleProperties.getNumber(state, LifecycleProperties.EXPIRES_AT_MILLIS);
    if (expiresAtMillis >= 0) {
      headers.add(StreamHeaders.EXPIRES_AT, Instant.ofEpochMilli(expiresAtMillis).toString());
    }
    exchange.respond(OK, headers);
  }

  private void deleteLog(Exchange exchange, String log) {
    if (exchange.findParameter("before") != null) {
      throw HttpError.ofInvalid(
          "DELETE removes the whole log; parameter before belongs to POST " + TRIM_PREFIX + log);
    }
    new RemoveRequest(client, exchange, log, condition -> client.deleteIf(log, condition)).start();
  }

  private void trimLog(Exchange exchange) {
    checkMethod(exchange, HttpMethod.POST);
    String log = exchange.getPath().substring(TRIM_PREFIX.length());
    exchange.getAuthorization().checkLog(Operation.MANAGE, log);
    long before =
        StreamHeaders.parseNumber("before", Objects.toString(exchange.findParameter("before"), ""));
    new RemoveRequest(client, exchange, log, condition -> client.trimIf(log, condition, before))
        .start();
  }

  private void listLogs(Exchange exchange) {
    checkMethod(exchange, HttpMethod.GET);
    String prefix = Objects.toString(exchange.findParameter("prefix"), "");
    exchange.getAuthorization().checkPrefix(Operation.READ, prefix);
    exchange.await(
        client.list(prefix),
        names -> {
          ResponseHeaders headers = exchange.createHeaders();
          headers.add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
          headers.add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
          exchange.respond(
              OK,
              headers,
              Json.encodeValue(
                  json -> json.writeArray(names.toArray(String[]::new), 0, names.size())));
        });
  }

  private static void checkMethod(Exchange exchange, HttpMethod expected) {
    if (!exchange.getMethod().equals(expected)) {
      throw HttpError.ofMethod(exchange.getMethod(), expected.name());
    }
  }
}
