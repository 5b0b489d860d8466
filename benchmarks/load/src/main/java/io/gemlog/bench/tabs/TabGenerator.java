package io.gemlog.bench.tabs;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.bench.check.CheckedLog;
import io.gemlog.bench.load.Load;
import io.gemlog.bench.load.TaskWindow;
import io.gemlog.bench.load.Waits;
import io.gemlog.bench.result.Counter;
import io.gemlog.bench.result.Findings;
import io.gemlog.bench.result.Interval;
import io.gemlog.bench.result.Latency;
import io.gemlog.bench.result.LoadPoint;
import io.gemlog.bench.result.Measurement;
import io.gemlog.bench.result.Metrics;
import io.gemlog.bench.result.RunResult;
import io.gemlog.bench.workload.Partition;
import io.gemlog.bench.workload.Workload;
import io.gemlog.cluster.ClientCredentials;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.NodeId;
import io.gemlog.runtime.netty.NettyRuntime;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drives browser tabs, each with a WebSocket of its own, and checks what each of them receives. It
 * uses only the HTTP API. Every start of the load has new rooms, whose tabs replace the previous
 * ones and grow in proportion to the rate.
 */
public final class TabGenerator implements Load {
  /** A tab retries for ever, so its operations fail once none has completed for this long. */
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(20);

  private static final int CONCURRENT_READ_BACKS = 64;
  private static final Duration READ_BACK_TIMEOUT = Duration.ofMinutes(2);

  private final Workload workload;
  private final Partition partition;
  private final long seed;
  private final TabContext context;
  private final List<NettyRuntime> loops = new ArrayList<>();

  /** As on separate machines, the other tabs do not wait for the deliveries of the large room. */
  private final List<NettyRuntime> largeRoomLoops = new ArrayList<>();

  private final List<Room> rooms = new ArrayList<>();
  private final CompletableFuture<Void> loopFailure = new CompletableFuture<>();
  private List<TabUser> users = List.of();
  private double offeredRate;

  /** The tabs connect to the workload's {@code tabs.urls}, or else to {@code cluster}. */
  public TabGenerator(
      Workload workload,
      @Nullable LocalCluster cluster,
      ClientCredentials credentials,
      Partition partition,
      long seed) {
    this.workload = workload;
    this.partition = partition;
    this.seed = seed;
    List<URI> urls = workload.tabs().urls();
    if (urls.isEmpty() && cluster != null) {
      urls =
          cluster.getNodes(NodeId.Role.SERVER).stream()
              .map(server -> URI.create(server.getHttpUrl()))
              .toList();
    }
    checkArgument(!urls.isEmpty(), "tabs need --set tabs.urls=URL[,...] with --bootstrap");
    checkArgument(
        credentials.tls() != null || urls.stream().allMatch(url -> url.getScheme().equals("http")),
        "tabs.urls=%s needs the cluster's TLS options",
        urls);
    context =
        new TabContext(
            workload.tabs(),
            Endpoints.resolveAddresses(urls, workload.tabs().localAddresses(), credentials));
    for (int index = 0; index < workload.generator().eventLoops(); index++) {
      loops.add(new NettyRuntime("bench-tabs-" + index, loopFailure::completeExceptionally));
      if (workload.tabs().rooms().largeRoomTabs() > 0) {
        largeRoomLoops.add(
            new NettyRuntime("bench-large-room-" + index, loopFailure::completeExceptionally));
      }
    }
  }

  @Override
  public Metrics getMetrics() {
    return context.metrics;
  }

  @Override
  public void startLoad(double rate, Duration ramp) {
    runForUsers(TabUser::stopActions);
    runForUsers(TabUser::closeTab);
    List<RoomPlan> plans = RoomPlan.createPlans(workload, rate, partition);
    offeredRate = plans.stream().mapToDouble(RoomPlan::getOfferedRate).sum();
    users = new ArrayList<>();
    long startNanos = System.nanoTime();
    for (RoomPlan plan : plans) {
      Room room = Room.create(context.checker, rooms.size(), plan.large());
      rooms.add(room);
      for (int index = 0; index < plan.tabCount(); index++) {
        UserScript script = plan.createScript(workload, index, ramp, seed);
        NettyRuntime loop =
            (plan.large() ? largeRoomLoops : loops).get(users.size() % loops.size());
        users.add(new TabUser(context, loop, room, script, startNanos));
      }
    }
    runForUsers(TabUser::scheduleNextAction);
  }

  @Override
  public double getOfferedRate() {
    return offeredRate;
  }

  @Override
  public void changeRate(double rate) {
    startLoad(rate, Duration.ZERO);
  }

  @Override
  public void stopLoad() throws InterruptedException {
    runForUsers(TabUser::stopActions);
    Waits.waitWhileProgressing(
        PROGRESS_TIMEOUT, context.outstandingCount::get, () -> context.outstandingCount.get() == 0);
    if (context.outstandingCount.get() > 0) {
      runForTabs(
          tab -> {
            if (tab.isBusy()) {
              tab.close();
            }
          });
    }
    waitForDeliveries(PROGRESS_TIMEOUT); // A late delivery counts for the measurement.
  }

  @Override
  public Duration getStepWarmup() {
    return workload.warmup();
  }

  /** Judges deliveries. The rate is scaled, since bursts make the due edits of a step vary. */
  @Override
  public LoadPoint createLoadPoint(Measurement measurement) {
    Interval period = measurement.sumSeries();
    Interval all = measurement.sumWithDrain();
    double completedShare =
        (double) period.getCount(Latency.APPEND) / Math.max(1, period.getCount(Counter.DUE_EDITS));
    return new LoadPoint(
        measurement.offeredRate(),
        measurement.offeredRate() * Math.min(1, completedShare),
        all.getPercentileMillis(Latency.DELIVERY, 50),
        all.getPercentileMillis(Latency.DELIVERY, 99),
        all.getErrorCount());
  }

  @Override
  public RunResult verify(Measurement measurement, Duration deliveryTimeout)
      throws InterruptedException {
    runForUsers(TabUser::stopActions);
    // A state that is acknowledged after the wait for deliveries would count as undelivered.
    Waits.waitUntil(deliveryTimeout, () -> streamPresenceLags().findAny().isEmpty());
    waitForDeliveries(deliveryTimeout);
    Findings violations = context.checker.getViolations();
    streamPresenceLags().forEach(violations::add);
    streamSubscriptions()
        .filter(CheckedSubscription::isLagging)
        .forEach(subscription -> violations.add(subscription.describeLag()));
    runForTabs(Tab::close);
    long logCount = readBackDocuments();
    return RunResult.of(measurement, violations, getMetrics().getErrors(), logCount);
  }

  private void waitForDeliveries(Duration timeout) throws InterruptedException {
    Waits.waitWhileProgressing(
        timeout,
        () -> streamSubscriptions().mapToLong(CheckedSubscription::getLastReceived).sum(),
        () -> streamSubscriptions().noneMatch(CheckedSubscription::isLagging));
  }

  private Stream<String> streamPresenceLags() {
    return context.openTabs.stream().flatMap(tab -> Stream.ofNullable(tab.findPresenceLag()));
  }

  private Stream<CheckedSubscription> streamSubscriptions() {
    return context.openTabs.stream().flatMap(Tab::streamSubscriptions);
  }

  /** Returns the number of documents that were compared with their acknowledgments. */
  private long readBackDocuments() throws InterruptedException {
    SplittableRandom random = new SplittableRandom(seed);
    List<CheckedLog> documents =
        rooms.stream()
            .map(Room::document)
            .filter(document -> document.getPossibleLast() > 0)
            .filter(_ -> random.nextDouble() < workload.generator().readBackShare())
            .toList();
    TaskWindow window = new TaskWindow("reading the documents back", CONCURRENT_READ_BACKS);
    for (int index = 0; index < documents.size(); index++) {
      CheckedLog document = documents.get(index);
      NettyRuntime loop = loops.get(index % loops.size());
      window.startTask(1, () -> readBackDocument(loop, document));
    }
    window.waitUntilEmpty();
    return documents.stream().filter(CheckedLog::checkDigest).count();
  }

  private CompletableFuture<Void> readBackDocument(NettyRuntime loop, CheckedLog document) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    loop.execute(
        () -> {
          TabClient client = new TabClient(context, loop);
          CheckedSubscription subscription =
              new CheckedSubscription(context, document, Integer.MAX_VALUE, Latency.READ);
          client.subscribe(
              TabClient.formatTarget(document.getName()),
              "offset=-1",
              page -> {
                subscription.checkPage(page);
                document.subtractFromDigest(page.entries());
                if (page.upToDate()) {
                  client.close();
                  completion.complete(null);
                }
              });
        });
    return completion.orTimeout(READ_BACK_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
  }

  private void runForUsers(Consumer<TabUser> action) {
    users.forEach(user -> user.loop.execute(() -> action.accept(user)));
    waitForLoops();
  }

  private void runForTabs(Consumer<Tab> action) {
    context.openTabs.forEach(tab -> tab.loop.execute(() -> action.accept(tab)));
    waitForLoops();
  }

  /** Returns once the tasks submitted so far have run, or throws the failure of a loop. */
  private void waitForLoops() {
    for (NettyRuntime loop : listAllLoops()) {
      CompletableFuture.anyOf(loopFailure, CompletableFuture.runAsync(() -> {}, loop)).join();
    }
  }

  private List<NettyRuntime> listAllLoops() {
    return Stream.concat(loops.stream(), largeRoomLoops.stream()).toList();
  }

  @Override
  public void close() {
    listAllLoops().forEach(NettyRuntime::close);
  }
}
