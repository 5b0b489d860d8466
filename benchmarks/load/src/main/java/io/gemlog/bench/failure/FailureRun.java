package io.gemlog.bench.failure;

import io.gemlog.bench.load.Load;
import io.gemlog.bench.result.Counter;
import io.gemlog.bench.result.Interval;
import io.gemlog.bench.result.Latency;
import io.gemlog.bench.result.Measurement;
import io.gemlog.bench.result.Metrics;
import io.gemlog.bench.result.RunResult;
import io.gemlog.bench.timeline.Timeline;
import io.gemlog.bench.workload.Workload;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.protocol.cluster.ClusterView;
import io.gemlog.protocol.cluster.Partitions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One run of a {@link Scenario} under load, on one thread. It has three consecutive phases: a
 * baseline, the fault, and an optional later phase, which is usually the recovery.
 */
final class FailureRun implements AutoCloseable {
  static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration BASELINE_DURATION = Duration.ofSeconds(5);
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration HANDOFF_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration SLOW_SAVE_THRESHOLD = Duration.ofMillis(30);
  private static final Duration SLOW_SAVE_STEP = Duration.ofMillis(10);
  private static final DateTimeFormatter LOG_TIME_FORMAT =
      DateTimeFormatter.ofPattern("yyyy-MM-dd'T'HH:mm:ss.SSSXXX");

  /** A save that was due this long before a phase may still be waiting when the phase begins. */
  private static final Duration PHASE_OVERLAP = Duration.ofMillis(100);

  /** The figures of a run and its timeline, and its first wrong answers and errors. */
  record Result(Map<Figure, Double> figures, Map<String, Double> timeline, List<String> findings) {}

  final LocalCluster cluster;
  final Workload workload;
  final Load generator;
  final GemlogClient client;
  final AdminClient admin;
  final long dataBytes;

  /** The server to which a fault of one server happens. */
  final LocalNode faultyServer;

  private final boolean traced;
  private final Metrics metrics;
  private final MembershipMonitor monitor;
  private final Map<Figure, Double> figures = new EnumMap<>(Figure.class);
  private final List<Long> phaseStartNanos = new ArrayList<>();
  private final List<Interval> phases = new ArrayList<>();
  private ClusterView viewBeforeFault = new ClusterView();

  FailureRun(
      LocalCluster cluster,
      Workload workload,
      Load generator,
      long dataBytes,
      int faultyServerId,
      boolean traced)
      throws IOException {
    this.cluster = cluster;
    this.workload = workload;
    this.generator = generator;
    this.dataBytes = dataBytes;
    this.traced = traced;
    faultyServer = cluster.getServer(faultyServerId);
    metrics = generator.getMetrics();
    client = cluster.createClientBuilder().build();
    admin = cluster.connectAdmin(ADMIN_TIMEOUT);
    monitor = new MembershipMonitor(admin);
  }

  List<LocalNode> getServers() {
    return cluster.getNodes(NodeId.Role.SERVER);
  }

  /** Declares that removing {@code server} from its shards is no false removal. */
  void expectRemoval(LocalNode server) {
    monitor.expectRemoval(server.getId().number());
  }

  /** Warms up, measures the baseline, and returns at the moment to inject the fault. */
  void beginFault() throws InterruptedException {
    generator.warmUp(workload.rate(), workload.warmup());
    metrics.collectInterval();
    monitor.takeReconfigurationCount();
    phaseStartNanos.add(System.nanoTime());
    Thread.sleep(BASELINE_DURATION);
    if (traced) {
      viewBeforeFault = waitForPrimaryOnFaultyServer();
    }
    beginNextPhase();
  }

  /**
   * A needless suspension takes all primaries from a server, and would leave no takeover to trace.
   */
  private ClusterView waitForPrimaryOnFaultyServer() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + HANDOFF_TIMEOUT.toNanos();
    while (true) {
      ClusterView view = admin.getView().exceptionally(_ -> monitor.getView()).join();
      if (System.nanoTime() >= deadlineNanos
          || IntStream.range(0, view.getShardCount())
              .map(shard -> Partitions.getServerId(view.getShard(shard).getPrimary().serverId()))
              .anyMatch(serverId -> serverId == faultyServer.getId().number())) {
        return view;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  void beginNextPhase() {
    phases.add(metrics.collectInterval());
    phaseStartNanos.add(System.nanoTime());
  }

  /** Discards what the current phase has measured so far. */
  void restartPhase() {
    metrics.collectInterval();
    phaseStartNanos.set(phaseStartNanos.size() - 1, System.nanoTime());
  }

  /** Waits until every shard has three members, and records the time since the phase began. */
  Duration waitForThreeCopies() throws IOException {
    cluster.waitUntilHealthy(RECOVERY_TIMEOUT);
    Duration elapsed = Duration.ofNanos(System.nanoTime() - phaseStartNanos.getLast());
    putFigure(Figure.THREE_COPIES_TIME, elapsed.toNanos() / 1e6);
    return elapsed;
  }

  /** Waits until replicas and primaries have stopped moving. */
  void waitUntilSettled() throws IOException {
    cluster.waitUntilSettled(RECOVERY_TIMEOUT);
  }

  void putFigure(Figure figure, double value) {
    figures.put(figure, value);
  }

  /** Stops the load and computes the figures, unless that has been done. */
  void endLoad() throws InterruptedException {
    if (phases.size() == phaseStartNanos.size()) {
      return;
    }
    Thread.sleep(PHASE_OVERLAP);
    generator.stopLoad();
    phases.add(metrics.collectInterval());
    putPhaseFigures(0, Figure.BASELINE_LONGEST_SAVE, Figure.BASELINE_P99);
    putPhaseFigures(1, Figure.LONGEST_SAVE, Figure.FAULT_P99);
    if (phases.size() > 2) {
      putPhaseFigures(phases.size() - 1, Figure.LONGEST_LATER_SAVE, Figure.LATER_P99);
    }
    putLongestLatency(Figure.LONGEST_READ, Latency.READ);
    putLongestLatency(Figure.LONGEST_DELIVERY, Latency.DELIVERY);
    putFigure(Figure.APPEND_RATE, phases.get(1).getRate(Latency.APPEND));
    putFigure(
        Figure.FAILED_SAVES,
        sumCounter(Counter.REJECTED_APPENDS) + sumCounter(Counter.UNKNOWN_OUTCOMES));
    putFigure(Figure.UNKNOWN_OUTCOMES, sumCounter(Counter.UNKNOWN_OUTCOMES));
    if (phases.get(1).getCount(Latency.REJECTION) > 0) {
      putFigure(Figure.REJECTION_MEDIAN, phases.get(1).getPercentileMillis(Latency.REJECTION, 50));
      putFigure(Figure.REJECTION_P99, phases.get(1).getPercentileMillis(Latency.REJECTION, 99));
    }
    putFigure(Figure.OTHER_ERRORS, sumCounter(Counter.OTHER_ERRORS));
    if (workload.tabs().isEnabled()) {
      putFigure(Figure.RECONNECTIONS, sumCounter(Counter.RECONNECTIONS));
      putFigure(Figure.BUSIEST_SERVER_TABS, phases.get(1).getMean(Counter.BUSIEST_SERVER_TABS));
    } else {
      putFigure(Figure.UNDER_REPLICATED, sumCounter(Counter.UNDER_REPLICATED_APPENDS));
    }
    putFigure(Figure.FALSE_REMOVALS, (double) monitor.getFalseRemovalCount());
    putFigure(Figure.RECONFIGURATIONS, (double) monitor.takeReconfigurationCount());
    putFigure(Figure.FAULT_P999, phases.get(1).getPercentileMillis(Latency.APPEND, 99.9));
    long faultNanos = phaseStartNanos.get(1);
    monitor.findRemovalNanos().stream()
        .filter(nanos -> nanos > faultNanos)
        .forEach(nanos -> putFigure(Figure.REMOVAL_TIME, (nanos - faultNanos) / 1e6));
  }

  /** Ends the run, and reads back everything that the load has written. */
  Result verifyAnswers() throws IOException, InterruptedException {
    long endNanos = phaseStartNanos.size() > 2 ? phaseStartNanos.get(2) : System.nanoTime();
    endLoad();
    RunResult result =
        generator.verify(
            new Measurement(workload.rate(), phases, metrics.collectInterval()), DELIVERY_TIMEOUT);
    figures.merge(Figure.VIOLATIONS, (double) result.violationCount(), Double::sum);
    return new Result(
        figures,
        traced ? computeTimeline(endNanos) : Map.of(),
        Stream.concat(result.violations().stream(), result.errors().stream()).toList());
  }

  private Map<String, Double> computeTimeline(long endNanos)
      throws IOException, InterruptedException {
    Set<Integer> faultyServerIds = monitor.getFaultyServerIds();
    Map<Integer, Path> dataDirectories = new HashMap<>();
    getServers()
        .forEach(node -> dataDirectories.put(node.getId().number(), node.getDataDirectory()));
    dataDirectories.keySet().removeAll(faultyServerIds);
    return Timeline.readTraces(dataDirectories, phaseStartNanos.get(1), endNanos)
        .computeFigures(viewBeforeFault, faultyServerIds);
  }

  /**
   * Returns a line for the start of each phase, and one for each 10 ms of due times with a slow
   * save. They begin with the wall clock, so that they can be merged with the nodes' logs.
   */
  List<String> describeSlowSaves() {
    long nowNanos = System.nanoTime();
    OffsetDateTime now = OffsetDateTime.now(ZoneId.systemDefault());
    LongFunction<String> formatTime =
        nanos -> LOG_TIME_FORMAT.format(now.minusNanos(nowNanos - nanos));
    List<String> lines = new ArrayList<>();
    for (int phase = 0; phase < phaseStartNanos.size(); phase++) {
      lines.add(formatTime.apply(phaseStartNanos.get(phase)) + " Beginning phase=" + phase);
    }
    for (long nanos = phaseStartNanos.getFirst();
        nanos < nowNanos;
        nanos += SLOW_SAVE_STEP.toNanos()) {
      Duration longest = metrics.getLongestSave(nanos, nanos);
      if (longest.compareTo(SLOW_SAVE_THRESHOLD) >= 0) {
        lines.add(formatTime.apply(nanos) + " A save due now took " + longest.toMillis() + " ms");
      }
    }
    return lines.stream().sorted().toList();
  }

  private void putPhaseFigures(int phase, Figure longestSave, Figure p99) {
    long overlapNanos = PHASE_OVERLAP.toNanos();
    long endNanos =
        phase + 1 < phaseStartNanos.size()
            ? phaseStartNanos.get(phase + 1) - overlapNanos
            : System.nanoTime();
    Duration longest = metrics.getLongestSave(phaseStartNanos.get(phase) - overlapNanos, endNanos);
    putFigure(longestSave, longest.toNanos() / 1e6);
    putFigure(p99, phases.get(phase).getPercentileMillis(Latency.APPEND, 99));
  }

  /** Covers the phases after the baseline. */
  private void putLongestLatency(Figure figure, Latency latency) {
    for (Interval phase : phases.subList(1, phases.size())) {
      if (phase.getCount(latency) > 0) {
        figures.merge(figure, phase.getPercentileMillis(latency, 100), Math::max);
      }
    }
  }

  private double sumCounter(Counter counter) {
    return phases.stream().mapToDouble(phase -> (double) phase.getCount(counter)).sum();
  }

  @Override
  public void close() {
    monitor.close();
    admin.close();
    client.close();
  }
}
