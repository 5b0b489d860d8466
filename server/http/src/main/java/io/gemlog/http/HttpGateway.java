package io.gemlog.http;

import io.gemlog.client.ClientBuilder;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.http.operations.Measurements;
import io.gemlog.http.operations.OperationsApi;
import io.gemlog.http.operations.TenantApi;
import io.gemlog.http.presence.PresenceMemory;
import io.gemlog.http.stream.ReaderLimit;
import io.gemlog.http.stream.StreamApi;
import io.gemlog.http.stream.write.ForkScheduler;
import io.gemlog.http.transport.Drain;
import io.gemlog.http.transport.HttpListener;
import io.gemlog.http.transport.HttpSettings;
import io.gemlog.http.transport.Route;
import io.gemlog.protocol.Address;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.netty.NettyRuntime;
import io.gemlog.runtime.security.NodeCredentials;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The HTTP API of one data server. It has event loops of its own, each with an ordinary {@link
 * GemlogClient}, so any server answers for any log.
 */
public final class HttpGateway {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpGateway.class);
  private static final int MAX_LISTING_BYTES = 8 << 20;

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(5);

  private HttpGateway() {}

  /**
   * Starts listening, or returns null if {@code http-port} is {@code off}.
   *
   * @param credentials with these, the API is HTTPS and each route checks the bearer token
   * @param measurements fetches those of the data server in this process
   * @param readiness asks that server whether another may stop
   * @param failureHandler gets an exception that has stopped the event loop
   */
  public static @Nullable HttpListener start(
      Settings settings,
      @Nullable NodeCredentials credentials,
      Supplier<CompletableFuture<Measurements>> measurements,
      Supplier<CompletableFuture<Boolean>> readiness,
      Consumer<Throwable> failureHandler)
      throws IOException {
    Address address = HttpSettings.findBindAddress(settings);
    if (address == null) {
      return null;
    }
    NettyRuntime runtime = new NettyRuntime("gemlog-http", failureHandler, credentials);
    List<Address> seeds = new ArrayList<>(settings.get(NodeSettings.CONTROLLERS));
    seeds.add(redirectOwnAddress(settings, runtime)); // It knows of replaced controllers.
    AdminClient admin = new AdminClient(runtime, runtime, seeds, STATUS_TIMEOUT);
    Drain drain = new Drain(settings);
    CompletableFuture<HttpListener> started = new CompletableFuture<>();
    Map<String, Route> operationsRoutes =
        new OperationsApi(admin, measurements, () -> started.join().getMetrics(), readiness, drain)
            .createRoutes();
    Duration operationTimeout = Duration.ofNanos(settings.get(HttpSettings.OPERATION_TIMEOUT));
    operationsRoutes.putAll(
        new TenantApi(new AdminClient(runtime, runtime, seeds, operationTimeout).getTenants())
            .createRoutes());
    ReaderLimit readerLimit = new ReaderLimit(settings);
    PresenceMemory presenceMemory = new PresenceMemory(settings);
    ForkScheduler forkScheduler = new ForkScheduler(settings);
    HttpListener listener =
        new HttpListener(
            settings,
            drain,
            runtime,
            number -> new NettyRuntime("gemlog-http-" + number, failureHandler, credentials),
            (loop, memory, watches) -> {
              Map<String, Route> routes = new TreeMap<>(operationsRoutes);
              routes.putAll(
                  new StreamApi(
                          createClientBuilder(settings, loop).build(loop, loop, watches),
                          createClientBuilder(settings, loop).build(loop, loop),
                          loop,
                          settings,
                          readerLimit,
                          presenceMemory,
                          forkScheduler,
                          memory)
                      .createRoutes());
              return routes;
            });
    started.complete(listener);
    listener.bind(address);
    LOGGER.info("The HTTP API listens on {}", address);
    return listener;
  }

  /** Returns the address that this server advertises, which it may not reach behind NAT. */
  private static Address redirectOwnAddress(Settings settings, NettyRuntime runtime) {
    Address address = settings.get(NodeSettings.ADDRESS);
    runtime.redirectAddress(address, NodeSettings.getBindAddress(settings));
    return address;
  }

  private static ClientBuilder createClientBuilder(Settings settings, NettyRuntime runtime) {
    NodeCredentials credentials = runtime.getCredentials();
    return GemlogClient.builder(List.of(redirectOwnAddress(settings, runtime)))
        .rulesIndexListener(credentials == null ? null : credentials::requireViewIndex)
        .clusterId(settings.get(NodeSettings.CLUSTER_ID))
        .timeout(Duration.ofNanos(settings.get(HttpSettings.OPERATION_TIMEOUT)))
        .maxPendingRequests(HttpSettings.getMaxPendingRequests(settings))
        .chainConditionalWrites(false)
        .ordersMultiStepCalls(false)
        .markAsGateway()
        .maxResultBytes(MAX_LISTING_BYTES);
  }
}
