package io.gemlog.bench.http;

import static java.util.Objects.requireNonNull;

import io.gemlog.bench.BenchCluster;
import io.gemlog.bench.load.TaskWindow;
import io.gemlog.bench.result.Metrics;
import io.gemlog.bench.workload.Workload;
import io.gemlog.client.GemlogClient;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.LogProperties;
import io.gemlog.protocol.WriteCondition;
import io.gemlog.runtime.netty.NettyRuntime;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures appends and SSE deliveries over HTTP on a temporary cluster, and checks every entry. */
public final class HttpBenchmark {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpBenchmark.class);
  private static final int CONCURRENT_SETUP_REQUESTS = 256;
  private static final int CONCURRENT_READ_BACKS = 4;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(50);

  /**
   * The measured period, with the checks of the whole run.
   *
   * @param violationCount logs and subscribers whose entries differ from the acknowledged ones. An
   *     error with an unknown outcome can also cause that
   */
  public record Result(
      long appendsPerSecond,
      double appendP50Millis,
      double appendP99Millis,
      double appendMaxMillis,
      long deliveriesPerSecond,
      double deliveryP50Millis,
      double deliveryP99Millis,
      double serverCoresUsed,
      double generatorCoresUsed,
      long errorCount,
      long violationCount) {}

  private final HttpWorkload workload;
  private final Ledger ledger;
  private final List<NettyRuntime> runtimes = new ArrayList<>();
  private final List<AppendLoad> loads = new ArrayList<>();
  private final List<EventSubscriber> subscribers = new ArrayList<>();

  public HttpBenchmark(HttpWorkload workload) {
    this.workload = workload;
    this.ledger = new Ledger(workload.logCount());
  }

  /** Runs once, with the cluster of the workload append-only. */
  public Result runBenchmark(
      Path parentDirectory,
      @Nullable String serverCores,
      LaunchOptions options,
      Consumer<String> progress)
      throws IOException, InterruptedException {
    // The subscribers do not reconnect.
    options.putSetting(NodeId.Role.SERVER, "sse-lifetime", "24h");
    Workload.Cluster shape =
        Workload.load(
                "append-only",
                Map.of("cluster.coresPerServer", Integer.toString(workload.coresPerServer())))
            .cluster();
    try (BenchCluster cluster =
            BenchCluster.startTemporary(shape, parentDirectory, serverCores, options);
        GemlogClient client =
            requireNonNull(cluster.getLocalCluster())
                .createClientBuilder()
                .timeout(DRAIN_TIMEOUT)
                .maxResultBytes(Integer.MAX_VALUE)
                .build()) {
      LocalCluster nodes = requireNonNull(cluster.getLocalCluster());
      List<LocalNode> servers = nodes.getNodes(NodeId.Role.SERVER);
      try {
        createLogs(client);
        openConnections(
            new Connector(nodes.createOwnerCredentials()),
            servers.stream().map(server -> URI.create(server.getHttpUrl())).toList());
        return measureLoad(
            client,
            servers.stream().flatMap(server -> server.findProcess().stream()).toList(),
            progress);
      } finally {
        runtimes.forEach(NettyRuntime::close);
      }
    }
  }

  private void createLogs(GemlogClient client) throws InterruptedException {
    LogProperties text = LogProperties.of(Map.of("media-type", "text/plain"));
    TaskWindow window = new TaskWindow("creating the logs", CONCURRENT_SETUP_REQUESTS);
    for (int index = 0; index < workload.logCount(); index++) {
      String log = Ledger.getLogName(index);
      window.startTask(1, () -> client.appendBatchIf(log, WriteCondition.NONE, List.of(), text));
    }
    window.waitUntilEmpty();
  }

  private void openConnections(Connector connector, List<URI> servers) throws InterruptedException {
    for (int index = 0; index < workload.threadCount(); index++) {
      runtimes.add(
          new NettyRuntime(
              "bench-http-" + index, failure -> LOGGER.error("an event loop stopped", failure)));
      loads.add(new AppendLoad(runtimes.getLast(), workload, ledger));
    }
    byte[][] requestHeads = Http1Appender.encodeRequestHeads(connector, workload.logCount());
    for (int index = 0; index < workload.connectionCount(); index++) {
      NettyRuntime runtime = runtimes.get(index % runtimes.size());
      AppendLoad load = loads.get(index % loads.size());
      connector.connect(
          runtime,
          servers.get(index / loads.size() % servers.size()),
          workload.streamCount() == 0
              ? new Http1Appender(load, requestHeads)
              : new Http2Appender(load, runtime, connector, workload.streamCount()));
    }
    TaskWindow window = new TaskWindow("subscribing", CONCURRENT_SETUP_REQUESTS);
    for (int index = 0; index < workload.subscriberCount(); index++) {
      EventSubscriber subscriber =
          new EventSubscriber(ledger, connector, index % workload.logCount());
      subscribers.add(subscriber);
      URI server = servers.get(index % Math.min(workload.subscriberServerCount(), servers.size()));
      connector.connect(runtimes.get(index % runtimes.size()), server, subscriber);
      window.startTask(
          1, () -> subscriber.started.orTimeout(DRAIN_TIMEOUT.toSeconds(), TimeUnit.SECONDS));
    }
    window.waitUntilEmpty();
  }

  private Result measureLoad(
      GemlogClient client, List<ProcessHandle> servers, Consumer<String> progress)
      throws InterruptedException {
    Duration warmup = Duration.ofSeconds(workload.warmupSeconds());
    loads.forEach(load -> load.start(warmup.toNanos()));
    Thread.sleep(warmup);
    progress.accept("measuring");
    ledger.appendMicros.reset();
    ledger.deliveryMicros.reset();
    List<ProcessHandle> generator = List.of(ProcessHandle.current());
    long startCpuNanos = Metrics.sumCpuNanos(servers);
    long startGeneratorCpuNanos = Metrics.sumCpuNanos(generator);
    long startNanos = System.nanoTime();
    Thread.sleep(Duration.ofSeconds(workload.durationSeconds()));
    Histogram appends = ledger.appendMicros.getIntervalHistogram();
    Histogram deliveries = ledger.deliveryMicros.getIntervalHistogram();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    double serverCores = computeCores(Metrics.sumCpuNanos(servers) - startCpuNanos, seconds);
    double generatorCores =
        computeCores(Metrics.sumCpuNanos(generator) - startGeneratorCpuNanos, seconds);
    loads.stream()
        .map(AppendLoad::stop)
        .toList()
        .forEach(drained -> drained.orTimeout(DRAIN_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join());
    long errorCount = ledger.errorCount.sum();
    return new Result(
        Math.round(appends.getTotalCount() / seconds),
        getMillis(appends, 50),
        getMillis(appends, 99),
        getMillis(appends, 100),
        Math.round(deliveries.getTotalCount() / seconds),
        getMillis(deliveries, 50),
        getMillis(deliveries, 99),
        serverCores,
        generatorCores,
        errorCount,
        countWrongSubscribers() + countWrongLogs(client));
  }

  private static double computeCores(long cpuNanos, double seconds) {
    return Math.round(cpuNanos / 1e7 / seconds) / 100.0;
  }

  private static double getMillis(Histogram micros, double percentile) {
    return micros.getValueAtPercentile(percentile) / 1000.0;
  }

  private long countWrongSubscribers() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    while (System.nanoTime() < deadlineNanos
        && !subscribers.stream().allMatch(EventSubscriber::hasEveryEntry)) {
      Thread.sleep(DRAIN_POLL_INTERVAL);
    }
    return subscribers.stream().filter(subscriber -> !subscriber.hasEveryEntry()).count();
  }

  private int countWrongLogs(GemlogClient client) throws InterruptedException {
    AtomicInteger wrongCount = new AtomicInteger();
    TaskWindow window = new TaskWindow("reading the logs back", CONCURRENT_READ_BACKS);
    for (int index = 0; index < workload.logCount(); index++) {
      String log = Ledger.getLogName(index);
      long expected = ledger.getChecksum(index);
      window.startTask(
          1,
          () ->
              client
                  .read(log, 1, Integer.MAX_VALUE)
                  .thenAccept(
                      slice -> {
                        if (slice.entries().stream().mapToLong(Ledger::hashEntry).sum()
                            != expected) {
                          wrongCount.incrementAndGet();
                        }
                      }));
    }
    window.waitUntilEmpty();
    return wrongCount.get();
  }
}
