package io.gemlog.http.transport;

import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.REQUEST_TIMEOUT;
import static java.util.Objects.requireNonNull;

import io.gemlog.runtime.DeferredTask;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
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
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP connections of one event loop, which owns it. It enforces their timeouts and routes
 * their requests.
 */
final class HttpWorker {
  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  final BufferBudget budget;
  final AdmissionLimit streamLimit;
  final Http1Encoder http1Encoder = new Http1Encoder();
  final CorsPolicy cors;
  final Offsets offsets;
  final long transferTimeoutNanos;
  final long idleTimeoutNanos;
  private final NettyRuntime runtime;
  private final @Nullable NodeCredentials credentials;
  private final Map<String, Route> routes;
  private final List<String> prefixes;
  private final AdmissionLimit connectionLimit;
  private final Map<Channel, HttpConnection> connections = new HashMap<>();

  /** Includes the channels that are on their way to this loop. */
  private final AtomicInteger connectionCount = new AtomicInteger();

  HttpWorker(
      NettyRuntime runtime, Settings settings, SharedLimits limits, Map<String, Route> routes) {
    this.credentials = runtime.getCredentials();
    this.runtime = runtime;
    this.routes = Map.copyOf(routes);
    this.prefixes =
        routes.keySet().stream()
            .filter(path -> path.length() > 1 && path.endsWith("/"))
            .sorted(Comparator.reverseOrder())
            .toList();
    this.budget = limits.budget();
    this.offsets = new Offsets(settings.get(NodeSettings.CLUSTER_ID));
    this.cors = new CorsPolicy(settings.get(HttpSettings.CORS_ORIGINS));
    this.transferTimeoutNanos = settings.get(HttpSettings.TRANSFER_TIMEOUT);
    this.idleTimeoutNanos = settings.get(HttpSettings.IDLE_TIMEOUT);
    this.connectionLimit = limits.connections();
    this.streamLimit = limits.streams();
    runtime.execute(() -> runtime.scheduleRepeatedly(SWEEP_INTERVAL_NANOS, this::enforceDeadlines));
  }

  /** Any thread may call this. */
  int getConnectionCount() {
    return connectionCount.get();
  }

  /**
   * Takes over an accepted channel that the connection limit has counted. Any thread may call this.
   */
  void addChannel(Channel channel, @Nullable HttpError refusal) {
    connectionCount.incrementAndGet();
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
    connections.remove(channel);
    connectionCount.decrementAndGet();
    connectionLimit.release();
  }

  private void startConnection(Channel channel, @Nullable HttpError refusal) {
    Http1Connection connection = new Http1Connection(this, channel);
    if (refusal != null) {
      connection.refuseAdmission(refusal);
    }
    ChannelPipeline pipeline = channel.pipeline();
    if (credentials != null) {
      pipeline.addLast(createTlsHandler(credentials, connection));
    }
    pipeline.addLast(
        new ProtocolDetector(connection::onInput, () -> switchToHttp2(connection)),
        new RequestDecoder(connection::onInput),
        connection);
    connections.put(channel, connection);
    channel.closeFuture().addListener(_ -> removeChannel(channel));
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
    channel.pipeline().remove(RequestDecoder.class);
    channel.pipeline().remove(replaced);
    connections.replace(
        channel, new Http2Connection(this, channel, replaced.findAdmissionRefusal()));
  }

  private void enforceDeadlines() {
    long nowNanos = getNanoTime();
    List.copyOf(connections.values()).forEach(connection -> connection.enforceDeadlines(nowNanos));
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
    return Authorization.verifyHeader(credentials, authorizationHeader, runtime.getClockMillis());
  }

  void routeRequest(Exchange exchange) {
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
