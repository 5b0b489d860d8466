package io.gemlog.bench.load;

import static io.gemlog.bench.load.Waits.waitUntil;
import static io.gemlog.protocol.Checks.checkState;

import io.gemlog.bench.check.CheckedLog;
import io.gemlog.bench.check.Checker;
import io.gemlog.bench.driver.Driver;
import io.gemlog.bench.driver.FullDriver;
import io.gemlog.bench.result.Counter;
import io.gemlog.bench.result.Findings;
import io.gemlog.bench.result.LoadPoint;
import io.gemlog.bench.result.Measurement;
import io.gemlog.bench.result.Metrics;
import io.gemlog.bench.result.RunResult;
import io.gemlog.bench.workload.Hashes;
import io.gemlog.bench.workload.Partition;
import io.gemlog.bench.workload.Workload;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drives a workload through a {@link Driver}, open loop, and checks every answer. One thread at a
 * time controls it. Nothing else may write to the workload's logs meanwhile.
 *
 * <pre>{@code
 * try (LoadGenerator generator = LoadGenerator.prepare(driver, workload, Partition.ALL, seed)) {
 *   generator.warmUp(rate, warmup);
 *   long faultNanos = System.nanoTime();
 *   server.kill();
 *   Measurement measurement = generator.measure(duration);
 *   Duration longestSave = generator.getMetrics().getLongestSave(faultNanos - 1s, faultNanos + 5s);
 *   RunResult result = generator.verify(measurement, timeout);
 * }
 * }</pre>
 */
public final class LoadGenerator implements Load {
  /** Lets bursts and queues reach their steady state after a change of rate. */
  private static final Duration STEP_WARMUP = Duration.ofSeconds(1);

  /** Every operation must end within this time, so a driver's timeout must be shorter. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(5);

  private final LoadContext context;
  private final SplittableRandom random;
  private final List<Worker> workers = new ArrayList<>();
  private final DocumentPopulation documents;
  private final SessionScheduler sessions;
  private final List<Pacer> pacers = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile @Nullable Throwable pacerFailure;
  private double offeredRate;

  /** The state of one thread, which outlives its pacer. */
  private record Worker(LogPopulation population, Operations operations, SplittableRandom random) {}

  private LoadGenerator(Driver driver, Workload workload, Partition partition, long seed) {
    context = new LoadContext(workload, driver, new Checker(), new Metrics());
    context.metrics().setSource(Counter.PACER_CPU_NANOS, this::sumPacerCpuNanos);
    random = new SplittableRandom(Hashes.hashPair(seed, partition.index()));
    int threadCount = workload.generator().threads();
    for (int index = 0; index < threadCount; index++) {
      SplittableRandom threadRandom = random.split();
      workers.add(
          new Worker(
              new LogPopulation(context, partition.getPart(index, threadCount), threadRandom),
              new Operations(context, threadRandom),
              threadRandom));
    }
    documents = new DocumentPopulation(context, partition);
    sessions = new SessionScheduler(context, documents, random.split());
  }

  /** Opens and fills the partition's logs, and subscribes. The caller closes {@code driver}. */
  public static LoadGenerator prepare(
      Driver driver, Workload workload, Partition partition, long seed)
      throws InterruptedException {
    LoadGenerator generator = new LoadGenerator(driver, workload, partition, seed);
    LogPreparer preparer = new LogPreparer(generator.context);
    for (Worker worker : generator.workers) {
      worker.population.prepareLogs(preparer);
    }
    generator.documents.prepareDocuments(preparer);
    return generator;
  }

  @Override
  public Metrics getMetrics() {
    return context.metrics();
  }

  @Override
  public void startLoad(double rate, Duration ramp) {
    checkState(pacers.isEmpty(), "the load is already running");
    offeredRate = rate * workers.stream().mapToDouble(worker -> worker.population.getShare()).sum();
    for (Worker worker : workers) {
      Pacer pacer =
          new Pacer(context, worker.population, worker.operations, worker.random, rate, ramp);
      pacers.add(pacer);
      startThread(pacer);
    }
    if (documents.getShare() > 0) {
      sessions.scheduleArrivals(ramp);
      startThread(sessions);
    }
  }

  private void startThread(Runnable pacer) {
    threads.add(
        Thread.ofPlatform()
            .daemon()
            .name("bench-pacer-" + threads.size())
            .uncaughtExceptionHandler((_, failure) -> pacerFailure = failure)
            .start(pacer));
  }

  @Override
  public double getOfferedRate() {
    return offeredRate;
  }

  @Override
  public Duration getStepWarmup() {
    return STEP_WARMUP;
  }

  @Override
  public LoadPoint createLoadPoint(Measurement measurement) {
    return LoadPoint.of(measurement);
  }

  @Override
  public void changeRate(double rate) throws InterruptedException {
    stopPacers();
    startLoad(rate, Duration.ZERO);
  }

  private void stopPacers() throws InterruptedException {
    sessions.stop();
    pacers.forEach(Pacer::stop);
    for (Thread thread : threads) {
      thread.join();
    }
    pacers.clear();
    threads.clear();
    if (pacerFailure != null) {
      throw new IllegalStateException("a pacer failed: " + pacerFailure, pacerFailure);
    }
  }

  @Override
  public void stopLoad() throws InterruptedException {
    stopPacers();
    checkState(
        waitUntil(DRAIN_TIMEOUT, () -> countOutstanding() == 0),
        "%d operations did not complete within %s",
        countOutstanding(),
        DRAIN_TIMEOUT);
  }

  @Override
  public RunResult verify(Measurement measurement, Duration deliveryTimeout)
      throws InterruptedException {
    stopLoad();
    Findings violations = context.checker().getViolations();
    waitUntil(deliveryTimeout, () -> streamSubscribers().noneMatch(LiveSubscriber::isLagging));
    waitForSessionDeliveries(deliveryTimeout);
    Stream.concat(streamSubscribers(), sessions.streamSubscribers())
        .filter(LiveSubscriber::isLagging)
        .forEach(subscriber -> violations.add(subscriber.describeLag()));
    long logCount = 0;
    if (context.driver() instanceof FullDriver) {
      double share = context.workload().generator().readBackShare();
      List<CheckedLog> logs =
          Stream.concat(
                  workers.stream()
                      .flatMap(worker -> worker.population.streamUsedLogs())
                      .map(log -> log.checked),
                  documents.streamUsedDocuments())
              .filter(_ -> random.nextDouble() < share)
              .toList();
      logCount = ReadBack.checkLogs(context, logs);
    }
    return RunResult.of(measurement, violations, getMetrics().getErrors(), logCount);
  }

  /** A large room can have a long backlog, so {@code timeout} limits the time without progress. */
  private void waitForSessionDeliveries(Duration timeout) throws InterruptedException {
    Waits.waitWhileProgressing(
        timeout,
        this::sumSessionProgress,
        () -> sessions.streamSubscribers().noneMatch(LiveSubscriber::isLagging));
  }

  private long sumSessionProgress() {
    return sessions.streamSubscribers().mapToLong(LiveSubscriber::getNextNumber).sum();
  }

  /**
   * Stops the pacers and cancels the subscriptions, without waiting for answers. Those of editing
   * sessions end with the driver.
   */
  @Override
  public void close() {
    sessions.stop();
    pacers.forEach(Pacer::stop);
    streamSubscribers().forEach(LiveSubscriber::cancel);
  }

  private Stream<LiveSubscriber> streamSubscribers() {
    return workers.stream().flatMap(worker -> worker.population.streamSubscribers());
  }

  private long countOutstanding() {
    return sessions.countOutstanding()
        + workers.stream().mapToLong(worker -> worker.operations.countOutstanding()).sum();
  }

  private long sumPacerCpuNanos() {
    return threads.stream()
        .mapToLong(
            thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
        .sum();
  }
}
