package io.gemlog.http.stream;

import static io.gemlog.http.stream.WriteIds.bindClient;
import static io.gemlog.protocol.Failures.unwrapFailure;
import static io.netty.handler.codec.http.HttpResponseStatus.NO_CONTENT;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.PRECONDITION_FAILED;

import io.gemlog.client.FencedException;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.LogSlice;
import io.gemlog.http.presence.PresenceApi;
import io.gemlog.http.presence.PresenceMemory;
import io.gemlog.http.stream.feed.FeedApi;
import io.gemlog.http.stream.format.BodySplitter;
import io.gemlog.http.stream.format.ContentType;
import io.gemlog.http.stream.read.CompleteRead;
import io.gemlog.http.stream.read.EventStream;
import io.gemlog.http.stream.read.LiveReaders;
import io.gemlog.http.stream.read.LongPoll;
import io.gemlog.http.stream.read.ReadCursor;
import io.gemlog.http.stream.read.ReadPacer;
import io.gemlog.http.stream.write.AppendRequest;
import io.gemlog.http.stream.write.CreateRequest;
import io.gemlog.http.stream.write.ForkScheduler;
import io.gemlog.http.stream.write.ForkSource;
import io.gemlog.http.stream.write.RemoveRequest;
import io.gemlog.http.stream.write.RetentionHeaders;
import io.gemlog.http.stream.write.RetentionRequest;
import io.gemlog.http.stream.write.YjsAppendRequest;
import io.gemlog.http.transport.Exchange;
import io.gemlog.http.transport.HttpError;
import io.gemlog.http.transport.HttpSettings;
import io.gemlog.http.transport.PageMemory;
import io.gemlog.http.transport.ResponseHeaders;
import io.gemlog.http.transport.Route;
import io.gemlog.protocol.LifecycleProperties;
import io.gemlog.protocol.LogIdentity;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.LogRevision;
import io.gemlog.protocol.LogState;
import io.gemlog.protocol.PropertySummary;
import io.gemlog.protocol.WriteOperation;
import io.gemlog.runtime.EventLoop;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.security.Operation;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The routes of the Durable Streams protocol and of Gemlog's extensions. Owned by the loop. */
public final class StreamApi {
  public static final String STREAM_PREFIX = "/v1/stream/";
  private static final String TRIM_PREFIX = "/v1/trim/";
  private static final String PRESENCE_PREFIX = "/v1/presence/";
  private static final String RETENTION_PREFIX = "/v1/retention/";
  private static final String FENCE_PREFIX = "/v1/fence/";
  private static final String REVISION_PREFIX = "/v1/revision/";
  private static final String LIST_PATH = "/v1/streams";
  private static final String SOCKET_PATH = "/v1/socket";

  /** The protocol's subscription and webhook endpoints have names under this prefix. */
  private static final String RESERVED_PREFIX = "__ds/";

  private final GemlogClient client;

  /** Has a longer timeout, because the stock producer never repeats a failed append. */
  private final GemlogClient producerClient;

  private final EventLoop loop;
  private final int serverId;
  private final ClusterDiscovery discovery;
  private final long operationTimeoutNanos;
  private final LiveReaders liveReaders;
  private final YjsRequests yjsRequests;
  private final PresenceApi presence;
  private final FeedApi feed;
  private final PageFetcher listedPages;
  private final ReadPacer readPacer;
  private final ForkScheduler forkScheduler;
  private final GemlogClient bulkClient;
  private final long longPollTimeoutNanos;
  private final long sseLifetimeNanos;

  /** The buffer budget bounds its queue. */
  private final Executor jsonWorker =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("gemlog-json").factory());

  /**
   * {@code bulkClient} gets the reads that a {@link ReadPacer} selects. Both clients must run on
   * {@code loop}, the loop of the HTTP connections.
   */
  public StreamApi(
      GemlogClient client,
      GemlogClient bulkClient,
      EventLoop loop,
      Settings settings,
      ReaderLimit readerLimit,
      PresenceMemory presenceMemory,
      ForkScheduler forkScheduler,
      PageMemory memory) {
    this.client = client;
    this.bulkClient = bulkClient;
    this.forkScheduler = forkScheduler;
    this.operationTimeoutNanos = settings.get(HttpSettings.OPERATION_TIMEOUT);
    this.producerClient =
        client.withTimeout(
            Duration.ofNanos(Exchange.PRODUCER_TIMEOUT_FACTOR * operationTimeoutNanos));
    this.loop = loop;
    this.serverId = settings.get(NodeSettings.ID);
    this.discovery = new ClusterDiscovery(client, loop);
    this.liveReaders = new LiveReaders(client, loop, readerLimit, memory);
    this.presence = new PresenceApi(client, loop, settings, presenceMemory, readerLimit);
    this.feed = new FeedApi(bulkClient, loop, settings, readerLimit, memory);
    this.yjsRequests = new YjsRequests(settings.get(HttpSettings.YJS_PREFIXES), presence);
    this.listedPages = new PageFetcher(operationTimeoutNanos);
    this.readPacer = new ReadPacer(loop::getNanoTime, operationTimeoutNanos, memory);
    this.longPollTimeoutNanos = settings.get(HttpSettings.LONG_POLL_TIMEOUT);
    this.sseLifetimeNanos = settings.get(HttpSettings.SSE_LIFETIME);
  }

  public Map<String, Route> createRoutes() {
    return Map.ofEntries(
        Map.entry(STREAM_PREFIX, this::handleStream),
        Map.entry(TRIM_PREFIX, this::trimLog),
        Map.entry(RETENTION_PREFIX, this::setRetention),
        Map.entry(FENCE_PREFIX, this::fenceLog),
        Map.entry(REVISION_PREFIX, this::readRevision),
        Map.entry(SnapshotRequest.SNAPSHOT_PREFIX, this::handleSnapshot),
        Map.entry(SnapshotRequest.LIST_PREFIX, this::handleSnapshot),
        Map.entry(PRESENCE_PREFIX, this::joinPresence),
        Map.entry(FeedApi.PATH, feed::handleRequest),
        Map.entry(LIST_PATH, this::listLogs),
        Map.entry(SOCKET_PATH, this::openSocket));
  }

  private void handleStream(Exchange exchange) {
    String name = exchange.getPath().substring(STREAM_PREFIX.length());
    if (name.startsWith(RESERVED_PREFIX)) {
      throw StreamErrors.createUnsupported("subscriptions and webhooks (" + RESERVED_PREFIX + ")");
    }
    exchange.getAuthorization().checkLog(getRequiredOperation(exchange, name), name);
    checkParameters(exchange, name);
    discovery.runOnceKnown(
        exchange,
        exchange.scaleTimeoutNanos(operationTimeoutNanos),
        () -> resolveLog(exchange, name));
  }

  private void resolveLog(Exchange exchange, String name) {
    if (yjsRequests.isDisconnect(exchange, name)) {
      YjsRequests.respondToDisconnect(client, exchange, name);
    } else {
      yjsRequests.resolveLog(client, exchange, name, log -> dispatchMethod(exchange, log));
    }
  }

  private static void checkParameters(Exchange exchange, String log) {
    if (exchange.getMethod().equals(HttpMethod.DELETE)
        && exchange.findParameter("before") != null) {
      throw HttpError.ofInvalid(
          "DELETE removes the whole log; parameter before belongs to POST " + TRIM_PREFIX + log);
    }
    switch (exchange.getMethod().name()) {
      case "GET" -> checkReadParameters(exchange);
      case "HEAD" -> RangeParameters.checkSupported(exchange, "offset", "last");
      default -> RangeParameters.checkSupported(exchange);
    }
  }

  private static void checkReadParameters(Exchange exchange) {
    switch (exchange.findParameter("live")) {
      case null ->
          RangeParameters.checkSupported(
              exchange, "offset", "last", "since", "paged", "limit", "before", "until");
      case "long-poll" ->
          RangeParameters.checkSupported(exchange, "offset", "last", "since", "paged", "limit");
      default -> RangeParameters.checkSupported(exchange, "offset", "last", "since", "paged");
    }
  }

  /** A write that also closes a log or sets its expiry needs {@link Operation#MANAGE} too. */
  private Operation getRequiredOperation(Exchange exchange, String log) {
    return switch (exchange.getMethod().name()) {
      case "GET", "HEAD" -> Operation.READ;
      case "POST", "PUT" -> {
        if (isViewerRequest(exchange, log)) {
          yield Operation.READ;
        }
        yield onlyClosesLog(exchange) ? Operation.MANAGE : Operation.APPEND;
      }
      case "DELETE" -> Operation.MANAGE;
      default -> throw HttpError.ofMethod(exchange.getMethod(), "GET, HEAD, PUT, POST, DELETE");
    };
  }

  /** Returns whether a request closes a log, and can neither create one nor add an entry. */
  private static boolean onlyClosesLog(Exchange exchange) {
    return exchange.getMethod().equals(HttpMethod.POST)
        && exchange.getBody().length == 0
        && StreamHeaders.requestsClose(exchange)
        && !exchange.hasParameter("absent", "empty")
        && !YjsRequests.addressesAwareness(exchange);
  }

  /** The stock Yjs provider opens and leaves a document with requests that need not write. */
  private boolean isViewerRequest(Exchange exchange, String log) {
    boolean opensLog =
        exchange.getMethod().equals(HttpMethod.PUT) && exchange.getBody().length == 0;
    return (opensLog || yjsRequests.isDisconnect(exchange, log))
        && exchange.getAuthorization().permitsLog(Operation.READ, log);
  }

  private void dispatchMethod(Exchange exchange, String log) {
    switch (exchange.getMethod().name()) {
      case "POST" -> runWrite(exchange, log, () -> appendToLog(exchange, log));
      case "GET" -> readLog(exchange, log);
      case "HEAD" ->
          exchange.await(
              client.readWithProperties(log, 1, 0, 1, PropertySummary.STORED_KEYS),
              slice -> describeLog(exchange, log, slice));
      case "PUT" -> runWrite(exchange, log, () -> resolveSource(exchange, log));
      case "DELETE" -> runWrite(exchange, log, () -> deleteLog(exchange, log));
      default -> throw new IllegalStateException("unchecked method=" + exchange.getMethod());
    }
  }

  private void runWrite(Exchange exchange, String log, Runnable write) {
    WriteIds.runUnlessCompleted(client, exchange, log, write);
  }

  private void runWriteOnceKnown(Exchange exchange, String log, Runnable write) {
    discovery.runOnceKnown(exchange, operationTimeoutNanos, () -> runWrite(exchange, log, write));
  }

  private void deleteLog(Exchange exchange, String log) {
    GemlogClient writer = bindClient(client, exchange, log, WriteOperation.Delete.class);
    new RemoveRequest(
            client,
            exchange,
            log,
            condition -> YjsRequests.deleteWithAwareness(writer, log, condition))
        .startUnlessDisconnected();
  }

  private void resolveSource(Exchange exchange, String log) {
    ForkSource.resolveSource(
        bindClient(bulkClient, exchange, log, WriteOperation.Fork.class),
        forkScheduler,
        loop,
        exchange,
        source -> createLog(exchange, log, source));
  }

  private void createLog(Exchange exchange, String log, @Nullable ForkSource source) {
    LogProperties mark = yjsRequests.selectSnapshottedUpdate(exchange, log);
    GemlogClient writer = bindClient(client, exchange, log, WriteOperation.Append.class);
    BodySplitter.prepareSplitter(
        exchange,
        jsonWorker,
        splitter ->
            new CreateRequest(writer, exchange, log, splitter, mark, client, source)
                .startUnlessDisconnected());
  }

  private void appendToLog(Exchange exchange, String log) {
    BodySplitter.prepareSplitter(
        exchange, jsonWorker, splitter -> startAppend(exchange, log, splitter));
  }

  private void startAppend(Exchange exchange, String log, BodySplitter splitter) {
    GemlogClient writer =
        bindClient(selectClient(exchange), exchange, log, WriteOperation.Append.class);
    AppendRequest request =
        yjsRequests.isUpdate(exchange, log)
            ? new YjsAppendRequest(writer, exchange, log, splitter)
            : new AppendRequest(writer, exchange, log, splitter);
    if (hasProducer(exchange) && !exchange.isOnWebSocket()) {
      request.startUnlessDisconnected();
    } else {
      request.start();
    }
  }

  private GemlogClient selectClient(Exchange append) {
    return hasProducer(append) ? producerClient : client;
  }

  private static boolean hasProducer(Exchange exchange) {
    return exchange.findHeader(StreamHeaders.PRODUCER_ID) != null;
  }

  private void readLog(Exchange exchange, String log) {
    if (!exchange.isConnected()) {
      exchange.discardBody();
      return;
    }
    if (YjsRequests.isSnapshotRequest(exchange)) {
      yjsRequests.redirectSnapshotRequest(client, exchange, log);
      return;
    }
    String live = exchange.findParameter("live");
    ReadCursor cursor = new ReadCursor(client, bulkClient, readPacer, exchange, log, live != null);
    switch (live) {
      case null -> new CompleteRead(cursor).start();
      case "long-poll" -> new LongPoll(liveReaders, cursor, longPollTimeoutNanos).start();
      case "sse" ->
          new EventStream(
                  liveReaders, cursor, EventStream.drawLifetimeNanos(loop, sseLifetimeNanos))
              .start();
      default -> throw HttpError.ofInvalid("live=\"" + live + "\" is neither long-poll nor sse");
    }
  }

  private static void describeLog(Exchange exchange, String log, LogSlice slice) {
    LogState state = slice.state();
    StreamErrors.checkExists(log, state);
    StreamErrors.checkNotDeleted(
        log, state, StreamHeaders.restrictIdentity(exchange, LogIdentity.ANY));
    ResponseHeaders headers = exchange.createHeaders();
    headers.add(HttpHeaderNames.CONTENT_TYPE, ContentType.of(state).toString());
    headers.add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    headers.add(
        HttpHeaderNames.ETAG, "\"" + exchange.getOffsets().formatOffset(slice.getCursor()) + "\"");
    StreamHeaders.addPosition(
        exchange, headers, slice.getCursor(), LifecycleProperties.isClosed(state));
    StreamHeaders.addCreatedAfter(headers, state.createdAfter());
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
    RetentionHeaders.addLimits(headers, state);
    exchange.respond(OK, headers);
  }

  private void trimLog(Exchange exchange) {
    checkMethod(exchange, HttpMethod.POST);
    RangeParameters.checkSupported(exchange, "before");
    String log = getAuthorizedLog(exchange, TRIM_PREFIX, Operation.MANAGE);
    long before =
        StreamHeaders.parseNumber("before", Objects.toString(exchange.findParameter("before"), ""));
    GemlogClient writer = bindClient(client, exchange, log, WriteOperation.Trim.class);
    runWriteOnceKnown(
        exchange,
        log,
        () -> {
          exchange.getOffsets().checkPlainNumber("before", Long.toString(before), before - 1);
          new RemoveRequest(
                  client, exchange, log, condition -> writer.trimIf(log, condition, before))
              .start();
        });
  }

  private void joinPresence(Exchange exchange) {
    checkMethod(exchange, HttpMethod.POST);
    presence.joinRoom(exchange, getAuthorizedLog(exchange, PRESENCE_PREFIX, Operation.READ));
  }

  private void setRetention(Exchange exchange) {
    checkMethod(exchange, HttpMethod.PUT);
    RangeParameters.checkSupported(exchange);
    String log = getAuthorizedLog(exchange, RETENTION_PREFIX, Operation.MANAGE);
    GemlogClient writer = bindClient(client, exchange, log, WriteOperation.Append.class);
    runWriteOnceKnown(
        exchange,
        log,
        () ->
            new RetentionRequest(
                    writer, exchange, log, yjsRequests.selectSnapshottedUpdate(exchange, log))
                .startUnlessDisconnected());
  }

  private void fenceLog(Exchange exchange) {
    checkMethod(exchange, HttpMethod.POST);
    RangeParameters.checkSupported(exchange);
    String log = getAuthorizedLog(exchange, FENCE_PREFIX, Operation.MANAGE);
    if (exchange.findHeader(HttpHeaderNames.IF_MATCH) != null
        || exchange.findHeader(StreamHeaders.CREATED_AFTER) != null) {
      throw StreamErrors.createUnsupported("If-Match or Gemlog-Created-After on a fence");
    }
    GemlogClient writer = bindClient(client, exchange, log, WriteOperation.Fence.class);
    runWrite(exchange, log, () -> raiseEpoch(writer, exchange, log));
  }

  private static void raiseEpoch(GemlogClient client, Exchange exchange, String log) {
    Consumer<Long> responder =
        epoch ->
            exchange.respond(
                NO_CONTENT, exchange.createHeaders().add(StreamHeaders.WRITER_EPOCH, epoch));
    String claim = exchange.findParameter("claim");
    if (claim == null) {
      exchange.await(client.fence(log), responder);
      return;
    }
    long epoch = StreamHeaders.parseNumber("claim", claim);
    exchange.await(
        client.claimWriterEpoch(log, epoch),
        _ -> responder.accept(epoch),
        failure ->
            exchange.fail(
                unwrapFailure(failure) instanceof FencedException conflict
                    ? new HttpError(
                            PRECONDITION_FAILED,
                            "version-changed",
                            "claim=%d does not raise the epoch of log=%s".formatted(epoch, log))
                        .withHeader(StreamHeaders.NEXT_WRITER_EPOCH, conflict.getNextWriterEpoch())
                    : failure));
  }

  /** Needs the permission of any write that can expect a revision, and not {@code read}. */
  private void readRevision(Exchange exchange) {
    checkMethod(exchange, HttpMethod.GET);
    RangeParameters.checkSupported(exchange);
    String name = exchange.getPath().substring(REVISION_PREFIX.length());
    boolean manages = exchange.getAuthorization().permitsLog(Operation.MANAGE, name);
    String log =
        getAuthorizedLog(exchange, REVISION_PREFIX, manages ? Operation.MANAGE : Operation.APPEND);
    exchange.await(
        client.getState(log, List.of(LogRevision.KEY)),
        state -> {
          ResponseHeaders headers = exchange.createHeaders();
          headers.add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
          headers.add(StreamHeaders.REVISION, LogRevision.getRevision(state));
          StreamHeaders.addCreatedAfter(headers, state.createdAfter());
          exchange.respond(NO_CONTENT, headers);
        });
  }

  private void handleSnapshot(Exchange exchange) {
    boolean puts = exchange.getMethod().equals(HttpMethod.PUT);
    if (!exchange.getPath().startsWith(SnapshotRequest.SNAPSHOT_PREFIX)
        || !(puts || exchange.getMethod().equals(HttpMethod.DELETE))) {
      var request = new SnapshotRequest(client, bulkClient, readPacer, exchange);
      discovery.runOnceKnown(exchange, operationTimeoutNanos, request::start);
      return;
    }
    String log = exchange.getPath().substring(SnapshotRequest.SNAPSHOT_PREFIX.length());
    var request =
        new SnapshotRequest(
            bindClient(client, exchange, log, WriteOperation.DiscardSnapshot.class),
            bindClient(bulkClient, exchange, log, WriteOperation.PutSnapshot.class),
            readPacer,
            exchange);
    runWriteOnceKnown(exchange, log, request::start);
  }

  private void listLogs(Exchange exchange) {
    checkMethod(exchange, HttpMethod.GET);
    RangeParameters.checkSupported(exchange, "after", "limit");
    new ListRequest(client, listedPages, exchange).start();
  }

  private void openSocket(Exchange exchange) {
    checkMethod(exchange, HttpMethod.GET);
    discovery.runOnceKnown(
        exchange,
        /* timeoutNanos= */ 0,
        new SocketRequest(client, serverId, exchange)::acceptSocket);
  }

  /** Returns the log that follows {@code routePrefix}, or the awareness log of it that is named. */
  private static String getAuthorizedLog(
      Exchange exchange, String routePrefix, Operation operation) {
    String name = exchange.getPath().substring(routePrefix.length());
    exchange.getAuthorization().checkLog(operation, name);
    return YjsRequests.getAddressedLog(exchange, name);
  }

  private static void checkMethod(Exchange exchange, HttpMethod expected) {
    if (!exchange.getMethod().equals(expected)) {
      throw HttpError.ofMethod(exchange.getMethod(), expected.name());
    }
  }
}
