package io.gemlog.http.transport;

import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static java.util.Objects.requireNonNull;

import com.sun.management.UnixOperatingSystemMXBean;
import io.gemlog.protocol.Address;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.netty.NettyRuntime;
import io.gemlog.runtime.security.NodeCredentials;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Accepts HTTP connections, enforces their timeouts and routes their requests. Owned by the loop.
 */
public final class HttpListener {
  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int BACKLOG = 4096;

  /** Connections beyond the limit that may wait for their refusal. Further ones are closed. */
  private static final int MAX_EXCESS_CONNECTIONS = 256;

  final BufferBudget budget;
  final CorsPolicy cors;
  final Offsets offsets;
  final long transferTimeoutNanos;
  final long idleTimeoutNanos;
  private final NettyRuntime runtime;
  private final @Nullable NodeCredentials credentials;
  private final Map<String, Route> routes;
  private final List<String> prefixes;
  private final int maxConnections;
  private final Set<HttpConnection> connections = new HashSet<>();

  /** A key of {@code routes} is a path, or a prefix if it ends in "/" and is not the root. */
  public HttpListener(
      NettyRuntime runtime,
      Settings settings,
      @Nullable NodeCredentials credentials,
      Map<String, Route> routes) {
    this.credentials = credentials;
    this.runtime = runtime;
    this.routes = Map.copyOf(routes);
    this.prefixes =
        routes.keySet().stream()
            .filter(path -> path.length() > 1 && path.endsWith("/"))
            .sorted(Comparator.reverseOrder())
            .toList();
    this.budget = new BufferBudget(settings.get(HttpSettings.BUFFER_SIZE));
    this.offsets = new Offsets(settings.get(NodeSettings.CLUSTER_ID));
    this.cors = new CorsPolicy(settings.get(HttpSettings.CORS_ORIGINS));
    this.transferTimeoutNanos = settings.get(HttpSettings.TRANSFER_TIMEOUT);
    this.idleTimeoutNanos = settings.get(HttpSettings.IDLE_TIMEOUT);
    this.maxConnections =
        Math.clamp(getDescriptorAllowance(), 1, settings.get(HttpSettings.MAX_CONNECTIONS));
  }

  /** Leaves an eighth of the file descriptors to the node, which halts if it cannot open a file. */
  private static long getDescriptorAllowance() {
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? system.getMaxFileDescriptorCount() / 8 * 7 - MAX_EXCESS_CONNECTIONS
        : Long.MAX_VALUE;
  }

  /** Blocks until the listener is bound, so the loop must not call it. */
  public void bind(Address address) throws IOException {
    Throwable cause =
        runtime
            .createServerBootstrap()
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childOption(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptChannel(channel);
                  }
                })
            .bind(address.host(), address.port())
            .awaitUninterruptibly()
            .cause();
    if (cause != null) {
      throw new IOException(
          "cannot listen on HTTP address=%s (see http-port): %s"
              .formatted(address, cause.getMessage()),
          cause);
    }
    runtime.execute(() -> runtime.scheduleRepeatedly(SWEEP_INTERVAL_NANOS, this::enforceDeadlines));
  }

  private void acceptChannel(Channel channel) {
    int connectionCount = connections.size() + 1;
    if (connectionCount > maxConnections + MAX_EXCESS_CONNECTIONS) {
      channel.close();
      return;
    }
    HttpError refusal =
        connectionCount <= maxConnections
            ? null
            : HttpError.ofOverloaded(
                "connections="
                    + connectionCount
                    + " exceeds http-max-connections="
                    + maxConnections);
    if (credentials != null) {
      channel.pipeline().addLast(credentials.getHttpContext().newHandler(channel.alloc()));
    }
    HttpConnection connection = new HttpConnection(this, channel, refusal);
    channel
        .pipeline()
        .addLast(new RequestDecoder(connection::onInput), new HttpResponseEncoder(), connection);
    connections.add(connection);
    channel.closeFuture().addListener(_ -> connections.remove(connection));
  }

  private void enforceDeadlines() {
    long nowNanos = getNanoTime();
    connections.stream()
        .filter(connection -> connection.isOverdue(nowNanos))
        .toList()
        .forEach(HttpConnection::handleTimeout);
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
      cors.answerPreflight(exchange);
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
      throw new HttpError(NOT_FOUND, "unknown-path", "path=" + path + " is not part of the API");
    }
    return route;
  }
}
