package io.gemlog.verification.fault;

import io.gemlog.protocol.cluster.ShardMap;
import io.gemlog.protocol.message.ArbiterMessage;
import io.gemlog.protocol.message.ControlMessage;
import io.gemlog.protocol.message.Message;
import io.gemlog.protocol.message.PeerMessage;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.Simulation;
import io.gemlog.verification.Choices;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.cluster.SimulatedCluster;
import io.gemlog.verification.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Injects a random subset of all faults, both at random times and right after messages that show a
 * reconfiguration in progress. Each seed has its own subset, since some faults mask others.
 */
public final class FaultInjector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultInjector.class);

  private static final List<Class<? extends Message>> TRIGGERS =
      List.of(
          ControlMessage.Propose.class,
          ControlMessage.Register.class,
          ControlMessage.RaiseFloors.class,
          ControlMessage.FloorsRaised.class,
          ArbiterMessage.RequestVote.class,
          ArbiterMessage.RecordLogEnd.class,
          PeerMessage.RequestStream.class,
          PeerMessage.StartStream.class,
          PeerMessage.Inventory.class,
          PeerMessage.SnapshotResult.class,
          PeerMessage.ChangesResult.class,
          PeerMessage.ViewMarker.class);

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final Choices choices;
  private final FaultContext context;
  private final StaggeredPowerCut staggeredCut;
  private final Splits splits;
  private final List<Fault> faults = new ArrayList<>();
  private final int maxIntervalMillis;
  private final double controllerProbability;
  private final double enabledProbability;
  private final boolean targeted;
  private Class<? extends Message> trigger = ControlMessage.Propose.class;
  private int messagesUntilTrigger;
  private int seenShardCount;
  private boolean stopped;

  public FaultInjector(
      Simulation simulation,
      SimulatedCluster cluster,
      LossBudget budget,
      Workload workload,
      Choices choices) {
    this.simulation = simulation;
    this.cluster = cluster;
    this.choices = choices;
    this.context = new FaultContext(simulation, cluster, choices);
    this.maxIntervalMillis = choices.drawLogUniform(1_000, 8_000);
    this.controllerProbability = choices.drawElement(List.of(0.0, 0.15, 0.4));
    this.enabledProbability = choices.random().nextDouble(0.1, 0.7);
    this.targeted = choices.drawBoolean(0.75);
    ProcessFaults processes = new ProcessFaults(context);
    NetworkFaults network = new NetworkFaults(context, simulation.getNetwork());
    DiskFaults disks = new DiskFaults(context, budget);
    ShardFaults shards = new ShardFaults(context, disks, network, workload);
    OperatorFaults commands = new OperatorFaults(context, budget, disks, network);
    ControllerFaults controllers = new ControllerFaults(context, budget);
    this.splits = new Splits(cluster, choices, workload.getLogs());
    this.staggeredCut = new StaggeredPowerCut(context, processes, disks);
    while (faults.isEmpty()) {
      addFault("crash", 4, processes::crashProcess);
      addFault("power loss", 4, processes::losePower);
      addFault("power loss in a group", 2, processes::losePowerInGroup);
      addFault("a restart with a bare majority", 2, controllers::restartWithBareMajority);
      addFault("crash during a disk task", 4, processes::crashDuringDiskTask);
      addFault("clean restart", 2, processes::restartCleanly);
      addFault("another number of partitions", 1, processes::resizeServer);
      addFault("clean restart of a group", 1, processes::restartGroupCleanly);
      addFault("pause", 4, processes::pauseProcess);
      addFault("a pause that may cause a suspension", 6, processes::pauseBriefly);
      addFault("a CPU quota", 2, processes::throttleCpu);
      addFault("CPU starvation", 2, processes::starveCpu);
      addFault("wall clock jump", 2, processes::jumpWallClock);
      addFault("monotonic clock drift", 1, processes::driftMonotonicClock);
      addFault("partition", 4, network::partitionNetwork);
      addFault(
          "isolation from nodes",
          3,
          faultyNode -> network.isolateFromNodes(faultyNode, context.drawDuration()));
      addFault("link cuts", 3, network::cutSomeLinks);
      addFault("one-way cuts", 3, network::cutOneWay);
      addFault("stream stalls", 3, network::stallStreams);
      addFault("link delays", 2, network::delayLinks);
      addFault("packet loss", 2, network::losePackets);
      addFault("a bandwidth limit", 1, network::limitBandwidth);
      addFault("connection resets", 4, network::resetConnections);
      addFault("datagram loss", 1, _ -> network.injectDatagramFaults());
      addFault("disk stall", 2, disks::stallDisk);
      addFault("slow disk", 2, disks::slowDown);
      addFault("failed sync", 2, disks::failSync);
      addFault("full disk", 1, disks::fillDisk);
      addFault("empty disk", 3, disks::wipeDisk);
      addFault("empty disks in a group", 1, disks::wipeDuringOutage);
      addFault("old disk", 3, disks::rollBack);
      addFault("old disk without a reboot", 1, disks::rollBackWithoutReboot);
      addFault("old disks in a group", 2, disks::rollBackGroup);
      addFault("staggered power cut", 1, _ -> staggeredCut.inject());
      addFault("bit flip", 2, disks::flipBit);
      addFault("a primary's isolation with a reader", 2, _ -> shards.isolatePrimaryWithReader());
      addFault("a late return of the last intact disk", 1, _ -> shards.delayLastIntactDisk());
      addFault("empty disks on all members", 1, _ -> shards.strandShard());
      addFault("empty disks on all but a deposed primary", 2, _ -> shards.strandDeposedPrimary());
      addFault("an early return of an old disk", 1, _ -> shards.restartOldDiskFirst());
      addFault("a takeover from witnesses", 2, _ -> shards.forceTakeoverFromWitnesses());
      addFault("drain", 2, commands::drainServer);
      addFault("decommission", 1, commands::decommissionServer);
      addFault("declare-lost", 1, commands::declareLost);
      addFault("salvage", 3, _ -> commands.salvageShard());
    }
  }

  /** Runs a staggered power cut with one lost disk, until its last servers have lost power. */
  public void runStaggeredPowerCut() {
    simulation.runFor(staggeredCut.inject());
  }

  public void start() {
    simulation.getNetwork().addObserver(this::onSend);
    seenShardCount = cluster.getMonitor().getView().getShardCount();
    scheduleNextFault();
    if (choices.drawBoolean(0.6)) {
      LOGGER.debug("Splitting shards throughout");
      scheduleNextSplit(choices.drawLogUniform(500, 15_000));
    }
    if (choices.drawBoolean(0.7)) {
      LOGGER.debug("Injecting short stalls throughout");
      new ProcessFaults(context).stallServersRepeatedly(choices.drawLogUniform(400, 3_000));
    }
  }

  /** Ends every fault, and lets the supervisors restart every node. */
  public void stop() {
    stopped = true;
    context.repairAll();
    simulation.getNetwork().healAllLinks();
    for (ClusterNode node : cluster.getNodes()) {
      node.getDisk().cancelFaults();
      node.setDowntime(Duration.ZERO);
    }
  }

  private void addFault(String name, int maxWeight, Fault fault) {
    if (choices.drawBoolean(enabledProbability)) {
      String template = "Injecting " + name + " on {}";
      Fault logged =
          faultyNode -> {
            LOGGER.debug(template, faultyNode);
            fault.inject(faultyNode);
          };
      faults.addAll(Collections.nCopies(choices.drawInt(1, maxWeight), logged));
    }
  }

  private void scheduleNextFault() {
    simulation.schedule(
        choices.drawMillis(100, maxIntervalMillis),
        () -> {
          if (!stopped) {
            boolean controller = choices.drawBoolean(controllerProbability);
            injectFault(
                choices.drawElement(controller ? cluster.getControllers() : cluster.getServers()));
            armTrigger();
            scheduleNextFault();
          }
        });
  }

  private void scheduleNextSplit(int maxDelayMillis) {
    context.scheduleFault(
        choices.drawMillis(10, maxDelayMillis),
        () -> {
          splits.splitRandomShard();
          scheduleNextSplit(maxDelayMillis);
        });
  }

  private void armTrigger() {
    if (targeted && choices.drawBoolean(0.6)) {
      trigger = choices.drawElement(TRIGGERS);
      messagesUntilTrigger = choices.drawLogUniform(1, 4);
    }
  }

  private void onSend(SimulatedMachine source, SimulatedMachine target, Message message) {
    ShardMap map = cluster.getMonitor().getView().getShardMap();
    if (map.getShardCount() > seenShardCount) {
      seenShardCount = map.getShardCount();
      if (targeted && choices.drawBoolean(0.5)) {
        injectIntoSplit(map.getParent(seenShardCount - 1), cluster.getNode(source));
      }
    }
    if (messagesUntilTrigger > 0 && trigger.isInstance(message) && --messagesUntilTrigger == 0) {
      ClusterNode faultyNode = cluster.getNode(choices.drawBoolean(0.6) ? source : target);
      simulation.schedule(
          1_000L * choices.drawLogUniform(1, 10_000),
          () -> {
            if (!stopped) {
              LOGGER.debug("Triggered by {}", message.getClass().getSimpleName());
              injectFault(faultyNode);
              armTrigger();
            }
          });
    }
  }

  /** Strikes a member or the leader while the news of a split spreads. */
  private void injectIntoSplit(int parent, ClusterNode leader) {
    int memberId =
        choices.drawElement(cluster.getMonitor().getView().getShard(parent).members()).serverId();
    ClusterNode faultyNode = choices.drawBoolean(0.2) ? leader : cluster.getServer(memberId);
    context.scheduleFault(
        Duration.ofNanos(1_000L * choices.drawLogUniform(1, 50_000)),
        () -> {
          LOGGER.debug("Triggered by a split");
          injectFault(faultyNode);
        });
  }

  private void injectFault(ClusterNode faultyNode) {
    choices.drawElement(faults).inject(faultyNode);
  }
}
