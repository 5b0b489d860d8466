package io.gemlog.cli.sweep;

import io.gemlog.client.BackupClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.runtime.security.AccessToken;
import io.gemlog.runtime.security.Operation;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.agrona.CloseHelper;

/**
 * What a probe works with: a cluster, the server that it loads, and its threads and connections.
 */
final class Sweep implements AutoCloseable {
  @FunctionalInterface
  interface Step {
    /** {@code index} counts the calls of all threads. */
    void run(int index) throws Exception;
  }

  /** Makes a client that does not read fill the server's buffers instead of the kernel's. */
  private static final int SOCKET_BUFFER_BYTES = 128 << 10;

  final LocalCluster cluster;
  final LocalNode server;
  final BackupClient client;
  final Outcomes outcomes;
  private final Duration duration;
  private final ClusterView view;
  private final SSLContext tls;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private String token;

  /** {@code duration} is that of each {@link #repeatStep}. */
  Sweep(LocalCluster cluster, Duration duration, Outcomes outcomes) throws IOException {
    this.cluster = cluster;
    this.duration = duration;
    this.outcomes = outcomes;
    server = cluster.getServer(1);
    client = cluster.createClientBuilder().timeout(Duration.ofSeconds(30)).buildBackupClient();
    token = cluster.createOwnerCredentials().tokenSupplier().get();
    SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    if (cluster.isSecure()) {
      builder.trustManager(cluster.getCredentials().getCaFile().toFile());
    }
    tls = ((JdkSslContext) builder.build()).context();
    try (AdminClient admin = cluster.connectAdmin(LocalCluster.DEFAULT_HEALTH_TIMEOUT)) {
      view = admin.getView().join();
    }
  }

  /** Applies {@code loads} at the same time, each with its own clients. */
  void applyConcurrently(List<Probe.Load> loads) throws Exception {
    runThreads(
        loads.size(),
        index -> {
          try (Sweep part = new Sweep(cluster, duration, outcomes)) {
            loads.get(index).applyTo(part);
          }
        });
  }

  String getToken() {
    return token;
  }

  void useReadOnlyToken() {
    Instant expiry = Instant.now().plus(Duration.ofHours(1));
    token =
        cluster
            .getCredentials()
            .issueToken(new AccessToken("reader", List.of(Operation.READ), List.of(""), expiry));
  }

  /** Returns an unused name of {@code length} bytes, whose primary is {@link #server}. */
  String createLogName(int length) {
    return createLogName(length, server.getId().number());
  }

  String createLogName(int length, int primaryId) {
    while (true) {
      String name = UUID.randomUUID().toString().repeat(length / 36 + 1).substring(0, length);
      int shard = view.getShardMap().getShard(LogName.of(name));
      if (view.getShard(shard).getPrimary().serverId() == primaryId) {
        return name;
      }
    }
  }

  /** Returns a socket that is closed at the end of the next {@link #repeatStep}, at the latest. */
  Socket openSocket(int port) throws IOException {
    Socket socket =
        new Socket() {
          @Override
          public void close() throws IOException {
            sockets.remove(this);
            super.close();
          }
        };
    sockets.add(socket);
    socket.setReceiveBufferSize(SOCKET_BUFFER_BYTES);
    socket.setSendBufferSize(SOCKET_BUFFER_BYTES);
    socket.setSoLinger(true, 0); // Frees the local port at once.
    socket.connect(new InetSocketAddress(InetAddress.ofLiteral(ClusterLayout.HOST), port));
    return cluster.isSecure()
        ? tls.getSocketFactory().createSocket(socket, ClusterLayout.HOST, port, true)
        : socket;
  }

  HttpClient createHttpClient(HttpClient.Version version) {
    return HttpClient.newBuilder().version(version).sslContext(tls).build();
  }

  /**
   * Calls {@code step} in a loop on each thread for the probe's duration, then closes all sockets.
   */
  void repeatStep(int threadCount, Step step) throws Exception {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    AtomicInteger nextIndex = new AtomicInteger();
    try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
      var _ =
          timer.scheduleWithFixedDelay(
              this::closeSockets, duration.toMillis(), 100, TimeUnit.MILLISECONDS);
      runThreads(
          threadCount,
          _ -> {
            while (System.nanoTime() < deadlineNanos) {
              try {
                step.run(nextIndex.getAndIncrement());
              } catch (IOException e) {
                outcomes.countOutcome(
                    System.nanoTime() < deadlineNanos ? "disconnected" : "open at the end");
                Thread.sleep(100);
              }
            }
          });
    }
  }

  /** Starts {@code count} requests, at most {@code window} at a time, until one yields false. */
  int pipelineRequests(int count, int window, IntFunction<CompletableFuture<Boolean>> request)
      throws InterruptedException {
    Semaphore permits = new Semaphore(window);
    AtomicBoolean failed = new AtomicBoolean();
    int startedCount = 0;
    while (startedCount < count && !failed.get()) {
      permits.acquire();
      var _ =
          request
              .apply(startedCount++)
              .thenAccept(
                  succeeded -> {
                    failed.compareAndSet(false, !succeeded);
                    permits.release();
                  });
    }
    permits.acquire(window);
    return startedCount;
  }

  static void runThreads(int threadCount, Step step)
      throws InterruptedException, ExecutionException {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Boolean>> tasks =
          IntStream.range(0, threadCount)
              .<Callable<Boolean>>mapToObj(
                  index ->
                      () -> {
                        step.run(index);
                        return true;
                      })
              .toList();
      for (Future<Boolean> result : threads.invokeAll(tasks)) {
        result.get();
      }
    }
  }

  private void closeSockets() {
    CloseHelper.quietCloseAll(List.copyOf(sockets));
  }

  @Override
  public void close() {
    closeSockets();
    client.close();
  }
}
