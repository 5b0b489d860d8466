package io.gemlog.http.transport;

import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_TIMEOUT;
import static java.util.Objects.requireNonNull;

import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.netty.DescriptorShare;
import io.gemlog.runtime.netty.NettyRuntime;
import io.gemlog.runtime.security.NodeCredentials;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.ssl.OptionalSslHandler;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP connections of one event loop, which owns it. It enforces their timeouts and routes
 * their requests.
 */
final class HttpWorker {
  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int SWEEPS_PER_SOCKET_CHECK =
      (int)
          (TimeUnit.SECONDS.toNanos(SocketLiveness.CHECK_INTERVAL_SECONDS) / SWEEP_INTERVAL_NANOS);
  private static final long ACTIVITY_WINDOW_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The time that each byte of a body adds to its deadline, for a minimum rate of 32 KiB/s. */
  private static final long NANOS_PER_BODY_BYTE = TimeUnit.SECONDS.toNanos(1) / (32 << 10);

  /** The transfer or idle timeout while other clients lack memory or connections. */
  private static final long SHORTAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  final BufferBudget budget;
  final HeadBudget headBudget;
  final MemoryQueue memoryQueue;
  final Transfers transfers;
  final ServerWatches watches;
  final ChunkPacer chunkPacer;

  /** The connections whose latest input ended within a request, least recent first. */
  final SequencedSet<Http1Connection> incompleteSenders = new LinkedHashSet<>();

  final AdmissionLimit connectionLimit;
  final AdmissionLimit streamLimit;
  final Http1Encoder http1Encoder = new Http1Encoder();
  final HttpMetrics metrics = new HttpMetrics();
  final CorsPolicy cors;
  final Offsets offsets;
  final Drain drain;
  final HeldRequests heldRequests;
  final long transferTimeoutNanos;
  final long idleTimeoutNanos;
  private final NettyRuntime runtime;
  private final ReadScheduler readScheduler;
  private final IncompleteHeads anonymousInput;
  private final IncompleteHeads authorizedInput;
  private final HostPolicy hosts;
  private final @Nullable NodeCredentials credentials;
  private final Map<String, Route> routes;
  private final List<String> prefixes;
  private final Map<Channel, HttpConnection> connections = new HashMap<>();

  /** The connections that each sweep visits, which excludes the WebSockets without a transfer. */
  private final Set<HttpConnection> watchedConnections = new HashSet<>();

  private final SlicedSet<SocketConnection> sockets = new SlicedSet<>(SWEEPS_PER_SOCKET_CHECK);

  /** Includes the channels that are on their way to this loop. */
  private final AtomicInteger connectionCount = new AtomicInteger();

  private volatile long activeUntilNanos = Long.MIN_VALUE;
  private boolean drainSeen;
  private long seenShortageCount;
  private boolean connectionsExhausted;
  private boolean resourcesShort;

  // When the deadlines were last enforced, and when that was last late.
  private long sweepNanos;
  private long pauseEndNanos;

  HttpWorker(
      NettyRuntime runtime,
      Settings settings,
      SharedLimits limits,
      MemoryQueue memoryQueue,
      ServerWatches watches,
      Drain drain,
      Map<String, Route> routes) {
    this.credentials = runtime.getCredentials();
    this.runtime = runtime;
    this.readScheduler = new ReadScheduler(runtime);
    this.heldRequests = new HeldRequests(runtime, credentials, settings, this::dispatchRequest);
    this.drain = drain;
    this.hosts =
        new HostPolicy(
            settings.get(NodeSettings.ADDRESS).host(),
            settings.get(HttpSettings.HOSTS),
            settings.get(HttpSettings.CORS_ORIGINS));
    this.routes = Map.copyOf(routes);
    this.prefixes =
        routes.keySet().stream()
            .filter(path -> path.length() > 1 && path.endsWith("/"))
            .sorted(Comparator.reverseOrder())
            .toList();
    this.budget = limits.budget();
    this.headBudget = limits.heads();
    this.anonymousInput = new IncompleteHeads(headBudget.anonymousInput);
    this.authorizedInput = new IncompleteHeads(headBudget.authorizedInput);
    this.memoryQueue = memoryQueue;
    this.watches = watches;
    this.chunkPacer = new ChunkPacer(runtime::getNanoTime, runtime::schedule);
    this.transfers = new Transfers(runtime, budget);
    this.offsets = new Offsets(settings.get(NodeSettings.CLUSTER_ID));
    this.cors = new CorsPolicy(settings.get(HttpSettings.CORS_ORIGINS));
    this.transferTimeoutNanos = settings.get(HttpSettings.TRANSFER_TIMEOUT);
    this.idleTimeoutNanos = settings.get(HttpSettings.IDLE_TIMEOUT);
    this.connectionLimit = limits.connections();
    this.streamLimit = limits.streams();
    this.sweepNanos = runtime.getNanoTime();
    this.pauseEndNanos = sweepNanos - SHORTAGE_TIMEOUT_NANOS;
    runtime.execute(() -> runtime.scheduleRepeatedly(SWEEP_INTERVAL_NANOS, this::enforceDeadlines));
  }

  /** Any thread may call this. */
  int getConnectionCount() {
    return connectionCount.get();
  }

  /** Returns whether a connection was open within the last minute. Any thread may call this. */
  boolean hasRecentClients() {
    return getConnectionCount() > 0 || getNanoTime() < activeUntilNanos;
  }

  /**
   * Takes over an accepted channel that the connection limit has counted. Any thread may call this.
   */
  void addChannel(Channel channel, @Nullable HttpError refusal) {
    connectionCount.incrementAndGet();
    DescriptorShare.HTTP.addConnections(1);
    runtime.execute(
        () -> {
          if (runtime.adoptChannel(channel)) {
            startConnection(channel, refusal);
          } else {
            removeChannel(channel);
          }
        });
  }

  private void removeChannel(Channel channel) {
    HttpConnection removed = connections.remove(channel);
    watchedConnections.remove(removed);
    if (removed instanceof SocketConnection socket) {
      sockets.removeElement(socket);
    }
    DescriptorShare.HTTP.addConnections(-1);
    activeUntilNanos = getNanoTime() + ACTIVITY_WINDOW_NANOS;
    connectionCount.decrementAndGet();
    connectionLimit.release();
  }

  private void startConnection(Channel channel, @Nullable HttpError refusal) {
    readScheduler.addChannel(channel);
    Http1Connection connection = new Http1Connection(this, channel);
    connectionsExhausted |= refusal != null;
    if (refusal != null && !evictIncompleteSender()) {
      connection.refuseAdmission(refusal);
    }
    ChannelPipeline pipeline = channel.pipeline();
    pipeline.addLast(
        new PartialInputMeter(
            anonymousInput, authorizedInput, usesTls(), connection::getPartialInputBytes));
    if (credentials != null) {
      pipeline.addLast(createTlsHandler(credentials, connection));
    }
    pipeline.addLast(
        new ProtocolDetector(connection::onInput, () -> switchToHttp2(connection)),
        connection.decoder,
        connection);
    connections.put(channel, connection);
    watchedConnections.add(connection);
    channel.closeFuture().addListener(_ -> removeChannel(channel));
  }

  private boolean evictIncompleteSender() {
    if (incompleteSenders.isEmpty()) {
      return false;
    }
    incompleteSenders.removeFirst().channel.close();
    return true;
  }

  /** Plaintext gets as far as its request, so that the refusal is one that the sender can read. */
  private static ChannelHandler createTlsHandler(
      NodeCredentials credentials, Http1Connection connection) {
    return new OptionalSslHandler(credentials.getHttpContext()) {
      @Override
      protected @Nullable ChannelHandler newNonSslHandler(ChannelHandlerContext context) {
        connection.refuseAdmission(HttpError.ofInvalid("this server needs TLS: use https://"));
        return null;
      }
    };
  }

  private void switchToHttp2(Http1Connection replaced) {
    Channel channel = replaced.channel;
    switchProtocol(
        channel, () -> new Http2Connection(this, channel, replaced.findAdmissionRefusal()));
  }

  /** Replaces the HTTP/1.1 handlers of {@code channel} with those that {@code installer} adds. */
  void switchProtocol(Channel channel, Supplier<HttpConnection> installer) {
    channel.pipeline().remove(Http1Connection.class).releaseChannel();
    channel.pipeline().remove(RequestDecoder.class);
    HttpConnection installed = installer.get();
    PartialInputMeter meter = channel.pipeline().get(PartialInputMeter.class);
    if (meter != null) { // A closed channel has no handlers.
      meter.setDecoderBytes(installed::getPartialInputBytes);
    }
    if (watchedConnections.remove(connections.replace(channel, installed))) {
      watchedConnections.add(installed);
      if (installed instanceof SocketConnection socket) {
        sockets.addElement(socket);
      }
    }
    InputCompactor.installCompactor(channel.pipeline());
  }

  void watchDeadlines(SocketConnection socket) {
    if (connections.containsKey(socket.channel)) {
      watchedConnections.add(socket);
    }
  }

  private void enforceDeadlines() {
    long nowNanos = getNanoTime();
    long shortageCount = budget.getShortageCount();
    resourcesShort = connectionsExhausted || shortageCount > seenShortageCount;
    if (nowNanos - sweepNanos > 2 * SWEEP_INTERVAL_NANOS) {
      pauseEndNanos = nowNanos;
    }
    sweepNanos = nowNanos;
    // No transfer can progress while this loop pauses, so the short timeout starts again after it.
    long transferCutoffNanos =
        getCutoffNanos(
            transferTimeoutNanos,
            resourcesShort && nowNanos - pauseEndNanos >= SHORTAGE_TIMEOUT_NANOS);
    long idleCutoffNanos = getCutoffNanos(idleTimeoutNanos, connectionsExhausted);
    seenShortageCount = shortageCount;
    List<HttpConnection> swept =
        List.copyOf(connectionsExhausted ? connections.values() : watchedConnections);
    connectionsExhausted = false;
    for (HttpConnection connection : swept) {
      connection.enforceDeadlines(nowNanos, transferCutoffNanos, idleCutoffNanos);
      if (!connection.hasDeadlines()) {
        watchedConnections.remove(connection);
      }
    }
    for (SocketConnection socket : sockets.copyNextSlice()) {
      socket.enforceDeadlines(nowNanos, transferCutoffNanos, idleCutoffNanos);
      socket.checkLiveness();
    }
    if (drain.hasStarted()) {
      continueDrain(nowNanos);
    }
  }

  private long getCutoffNanos(long timeoutNanos, boolean shortage) {
    return getNanoTime() + (shortage ? Math.max(0, timeoutNanos - SHORTAGE_TIMEOUT_NANOS) : 0);
  }

  /** Live reads also end at the start, so that their connections are not left idle at the end. */
  private void continueDrain(long nowNanos) {
    boolean closing = drain.isClosing();
    for (HttpConnection connection : List.copyOf(connections.values())) {
      if (!closing && !drainSeen && connection instanceof SocketConnection) {
        // All tabs at once would delay the saves of the other servers.
        runtime.schedule(
            runtime.getRandom().nextLong(drain.getDelayNanos() / 2 + 1), connection::endLiveReads);
      } else if (closing || !drainSeen) {
        connection.endLiveReads();
      }
      if (closing) {
        connection.closeGracefully(nowNanos);
      }
    }
    drainSeen = true;
  }

  /**
   * Gives a large body time on a slow link, while a sender that stops still times out. The stock
   * client's appendStream() sends at the rate of its source, which is permitted outside a shortage.
   */
  long extendReceiveDeadline(long deadlineNanos, RequestBody body, int receivedBytes) {
    long maxNanos = getNanoTime() + transferTimeoutNanos;
    return receivedBytes > 0 && body.isSmallStream() && !resourcesShort
        ? maxNanos
        : Math.min(deadlineNanos + receivedBytes * NANOS_PER_BODY_BYTE, maxNanos);
  }

  /** Returns how long a body of {@code bodyBytes} may take at the minimum rate. */
  long getUploadNanos(int bodyBytes) {
    return transferTimeoutNanos + bodyBytes * NANOS_PER_BODY_BYTE;
  }

  /** A socket accepts more only once a third of its send buffer of several MiB is free. */
  boolean permitsSendBufferToDrain(Channel channel) {
    return !resourcesShort && NettyRuntime.getSendIdleNanos(channel) < transferTimeoutNanos;
  }

  HttpError createSlowSenderRefusal() {
    return new HttpError(
        REQUEST_TIMEOUT,
        "slow-sender",
        "the request did not arrive within http-transfer-timeout=%dms"
            .formatted(TimeUnit.NANOSECONDS.toMillis(transferTimeoutNanos)));
  }

  void execute(Runnable task) {
    runtime.execute(task);
  }

  void requestClientFlush(Runnable flush) {
    runtime.requestClientFlush(flush);
  }

  DeferredTask createDeferredTask(Runnable task) {
    return new DeferredTask(runtime, task);
  }

  long getNanoTime() {
    return runtime.getNanoTime();
  }

  boolean usesTls() {
    return credentials != null;
  }

  Authorization authenticateRequest(@Nullable String authorizationHeader) {
    return Authorization.verifyHeader(credentials, authorizationHeader);
  }

  void routeRequest(Exchange exchange) {
    heldRequests.routeOrHold(exchange);
  }

  private void dispatchRequest(Exchange exchange) {
    exchange.checkTokenAfterBody();
    if (credentials == null) {
      hosts.checkAuthority(exchange.findAuthority());
    }
    if (exchange.getMethod().equals(HttpMethod.OPTIONS)) {
      cors.respondToPreflight(exchange);
    } else {
      cors.checkOrigin(exchange);
      getRoute(exchange.getPath()).handleRequest(exchange);
    }
  }

  private Route getRoute(String path) {
    for (String prefix : prefixes) {
      if (path.startsWith(prefix)) {
        return requireNonNull(routes.get(prefix));
      }
    }
    Route route = routes.get(path);
    if (route == null) {
      String paths =
          routes.keySet().stream()
              .map(known -> prefixes.contains(known) ? known + "NAME" : known)
              .sorted()
              .collect(Collectors.joining(", "));
      throw new HttpError(NOT_FOUND, "unknown-path", "path=" + path + " is not one of " + paths);
    }
    return route;
  }
}
