package io.gemlog.verification;

import static io.gemlog.protocol.WriteCondition.ANY_ENTRY_NUMBER;
import static io.gemlog.verification.history.Invariant.CONVERGENCE;
import static io.gemlog.verification.history.Invariant.REDUNDANCY;
import static io.gemlog.verification.history.Invariant.SELF_RECOVERY;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.cluster.Fence;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.shard.Position;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.simulation.Simulation;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.cluster.SimulatedCluster;
import io.gemlog.verification.cluster.Topology;
import io.gemlog.verification.durability.CopyLedger;
import io.gemlog.verification.durability.CopyLedger.AcknowledgedAppend;
import io.gemlog.verification.durability.HolderAudit;
import io.gemlog.verification.durability.ReplicaAudit;
import io.gemlog.verification.durability.SalvageAudit;
import io.gemlog.verification.fault.FaultInjector;
import io.gemlog.verification.fault.LossBudget;
import io.gemlog.verification.fault.Splits;
import io.gemlog.verification.history.LogHistory;
import io.gemlog.verification.trace.Trace;
import io.gemlog.verification.workload.CheckedClient;
import io.gemlog.verification.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed: bootstraps a random cluster, runs a workload under faults, ends the faults, and then
 * requires that the cluster converges and that every member holds every entry.
 */
public final class ClusterSimulation {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterSimulation.class);
  private static final Duration FINAL_TIMEOUT = Duration.ofSeconds(60);

  /** Without a fault, every member stores a split within this time of its decision. */
  private static final Duration SPLIT_STORAGE_TIMEOUT = Duration.ofSeconds(2);

  private final Simulation simulation;
  private final Choices choices;
  private final Topology topology;
  private final SimulatedCluster cluster;
  private final LossBudget budget;
  private final ConfirmationAudit confirmations;
  private final CopyLedger ledger;
  private final Workload workload;
  private final Splits splits;
  private final Map<Integer, Position> sealsByShard = new HashMap<>();

  /** By shard, when the view first had it. */
  private final List<Long> creationNanos = new ArrayList<>();

  private ClusterSimulation(Simulation simulation) {
    this.simulation = simulation;
    this.choices = new Choices(simulation.getRandom());
    this.topology = Topology.draw(choices);
    this.cluster = new SimulatedCluster(simulation, topology);
    this.budget =
        new LossBudget(cluster.getMonitor(), topology.controllerCount(), choices.drawBoolean(0.25));
    this.confirmations = new ConfirmationAudit(simulation, cluster, budget);
    this.ledger = new CopyLedger(simulation, cluster);
    this.workload = new Workload(simulation, choices, ledger, cluster.getServerAddresses());
    this.splits = new Splits(cluster, choices, workload.getLogs());
  }

  /**
   * Runs {@code seedCount} seeds on all cores, each of which calls {@code onResult}. A core takes
   * one seed at a time, since the fixed ranges of a parallel stream end at different times.
   */
  public static void runSeeds(long firstSeed, long seedCount, Consumer<SeedResult> onResult) {
    AtomicLong nextSeed = new AtomicLong(firstSeed);
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            _ ->
                LongStream.generate(nextSeed::getAndIncrement)
                    .takeWhile(seed -> seed < firstSeed + seedCount)
                    .forEach(seed -> onResult.accept(runSeed(seed))));
  }

  public static SeedResult runSeed(long seed) {
    return traceSeed(seed, null, false);
  }

  /** Runs {@code seed}, and passes each log line to {@code output}. That changes no event. */
  public static SeedResult traceSeed(
      long seed, @Nullable Consumer<String> output, boolean includeMessages) {
    Simulation simulation = new Simulation(seed);
    if (includeMessages) {
      simulation
          .getNetwork()
          .addObserver((_, target, message) -> LOGGER.trace("To {}: {}", target, message));
    }
    Trace trace = new Trace(simulation, output);
    Throwable failure = null;
    try {
      trace.capture(() -> new ClusterSimulation(simulation).run());
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      failure = e;
    }
    return new SeedResult(
        seed,
        simulation.getNowNanos(),
        simulation.getTraceHash(),
        trace.getStatementCounts(),
        failure);
  }

  private void run() {
    LOGGER.trace("{}", topology);
    cluster.getMonitor().addListener(this::recordNewShards);
    // With fewer servers at bootstrap, the others count as growth, for which the controllers split.
    cluster.start(choices.drawBoolean(0.3) ? 3 : topology.serverCount());
    cluster.getMonitor().addListener(this::checkRecoveries);

    workload.start();
    MemoryAudit.scheduleChecks(simulation, cluster.getServers(), /* maxRequestBytes= */ 256 << 10);
    new HolderAudit(ledger, budget::isLost)
        .scheduleChecks(simulation, choices, cluster.getServers());
    Operator operator = new Operator(simulation, cluster, budget);
    FaultInjector faults = new FaultInjector(simulation, cluster, budget, workload, choices);
    if (choices.drawBoolean(0.15)) {
      loseControllers(operator);
    } else if (choices.drawBoolean(0.3)) {
      checkStaggeredPowerCut(faults, operator);
    }

    faults.start();
    simulation.runFor(choices.drawMillis(10_000, 60_000));

    LOGGER.debug("Ending the faults");
    faults.stop();
    simulation.getNetwork().addObserver(new SpareAudit(simulation, cluster));
    simulation.runFor(choices.drawMillis(100, 5_000));
    workload.stop();

    operator.waitForConvergence();

    LOGGER.debug("Checking that every log serves");
    checkAvailability();
    simulation.runFor(Topology.SCRUB_TIME);
    operator.waitForConvergence();
    checkSalvagedLogs(operator);
    long limitNanos = simulation.getNowNanos() - SPLIT_STORAGE_TIMEOUT.toNanos();
    long requiredShardCount = creationNanos.stream().filter(nanos -> nanos <= limitNanos).count();
    new ReplicaAudit(cluster, workload.getLogs(), (int) requiredShardCount).checkReplicas();
  }

  private void recordNewShards() {
    while (creationNanos.size() < cluster.getMonitor().getView().getShardCount()) {
      creationNanos.add(simulation.getNowNanos());
    }
  }

  /** Empties the disks of most or all controllers while replicas move, and forces a recovery. */
  private void loseControllers(Operator operator) {
    cluster.getAdmin().drain(choices.drawElement(cluster.getServers()).getId());
    simulation.runFor(choices.drawMillis(1, 3_000));
    if (choices.drawBoolean(0.5)) {
      splits.splitRandomShard();
      simulation.runFor(choices.drawMillis(1, 300));
    }
    // A forced recovery keeps only the decisions that reached a server, so those in flight must
    // arrive.
    cluster.getControllers().forEach(controller -> controller.getMachine().getProcess().pause());
    simulation.runFor(Duration.ofSeconds(1));
    int lostCount = choices.drawInt(topology.controllerCount() / 2 + 1, topology.controllerCount());
    for (ClusterNode controller : cluster.getControllers()) {
      controller.getMachine().losePower();
      if (controller.getId() <= lostCount) {
        controller.getDisk().wipe();
      }
    }
    operator.forceRecovery();
    operator.waitForControllers();
  }

  /** Without another fault, a second server is reachable at every acknowledgment. */
  private void checkStaggeredPowerCut(FaultInjector faults, Operator operator) {
    simulation.runFor(choices.drawMillis(1_000, 5_000));
    LOGGER.debug("Starting a staggered power cut of a healthy cluster");
    faults.runStaggeredPowerCut();
    for (AcknowledgedAppend append : ledger.getAppends()) {
      REDUNDANCY.check(
          append.result().copyCount() > 1,
          "log=%s answered with %s while a second server was reachable",
          append.log().getName(),
          append.result());
    }
    operator.confirmLastDisks();
    CheckedClient client = createClient("reader");
    workload.getLogs().forEach(log -> checkSuccess(client.read(log, 1, Integer.MAX_VALUE), log));
  }

  private CheckedClient createClient(String machineName) {
    return workload.createClient(simulation.addMachine(machineName).startProcess(), FINAL_TIMEOUT);
  }

  private void checkRecoveries() {
    for (ShardConfiguration shard : cluster.getMonitor().getShards()) {
      if (shard.hasFenceState(Fence.State.INCOMPLETE)
          || (shard.hasFenceState(Fence.State.SALVAGING)
              && !confirmations.hasAskedForConfirmation(shard))) {
        SELF_RECOVERY.check(
            budget.isStranded(shard.shard()) || confirmations.isEmptyAndUnconfirmed(shard),
            "%s is not stranded",
            shard);
      }
      Position seal = shard.recoveries().getSeal();
      Position previousSeal = sealsByShard.put(shard.shard(), seal);
      if (previousSeal != null && !seal.equals(previousSeal)) {
        workload.recordSalvage();
        workload.getLogs().stream()
            .filter(log -> cluster.getMonitor().getShardOf(log.getName()).shard() == shard.shard())
            .forEach(log -> ledger.recordSalvage(log, shard, budget::isLost));
      }
    }
  }

  private void checkSalvagedLogs(Operator operator) {
    SimulatedProcess process = simulation.addMachine("salvage-auditor").startProcess();
    GemlogClient client =
        GemlogClient.builder(cluster.getServerAddresses())
            .timeout(FINAL_TIMEOUT)
            .build(process, process.getNetwork());
    SalvageAudit audit = new SalvageAudit(simulation, client, ledger);
    for (LogHistory log : workload.getLogs()) {
      if (log.isSalvaged()) {
        audit.checkSurvivingEntries(log);
        if (choices.drawBoolean(0.3)) {
          operator.acceptLoss(cluster.getMonitor().getShardOf(log.getName()).shard());
          if (choices.drawBoolean(0.5)) {
            simulation.awaitResult(splits.splitShardOf(log), FINAL_TIMEOUT);
            audit.checkSurvivingEntries(log);
          }
          audit.checkReopening(log);
        }
      }
    }
  }

  private void checkAvailability() {
    CheckedClient client = createClient("auditor");
    for (LogHistory log : workload.getLogs()) {
      if (!log.isSalvaged()) {
        checkSuccess(client.append(log, 1, 1, ANY_ENTRY_NUMBER), log);
        checkSuccess(client.read(log, 1, Integer.MAX_VALUE), log);
      }
    }
    waitForUnfinishedWork();
  }

  /** A subscription with a tiny buffer gets one entry per round trip, so only a stall fails. */
  private void waitForUnfinishedWork() {
    List<String> work = workload.describeUnfinishedWork();
    long progressNanos = simulation.getNowNanos();
    while (!work.isEmpty()) {
      simulation.runFor(Duration.ofSeconds(1));
      List<String> previous = work;
      work = workload.describeUnfinishedWork();
      progressNanos = work.equals(previous) ? progressNanos : simulation.getNowNanos();
      CONVERGENCE.check(
          simulation.getNowNanos() - progressNanos < FINAL_TIMEOUT.toNanos(),
          "no progress: %s",
          work);
    }
  }

  private void checkSuccess(CompletableFuture<?> request, LogHistory log) {
    Throwable failure =
        simulation.awaitResult(
            request.handle((_, thrown) -> thrown), FINAL_TIMEOUT.multipliedBy(2));
    CONVERGENCE.check(failure == null, "log=%s does not serve: %s", log.getName(), failure);
  }
}
