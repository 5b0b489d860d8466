package io.gemlog.verification.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.gemlog.client.GemlogClient;
import io.gemlog.client.GemlogException;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.Entry;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.protocol.cluster.ClusterStatus.BlockedShard;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.cluster.ServerInfo;
import io.gemlog.protocol.message.ControlMessage.PeerObservation;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.SessionMessage.ViewUpdate;
import io.gemlog.replication.ReplicationSettings;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedNetwork;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.simulation.Simulation;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.cluster.SimulatedCluster;
import io.gemlog.verification.cluster.Topology;
import io.gemlog.verification.trace.Trace;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A simulated cluster of production nodes, and the faults that a test applies to it. All durations
 * are simulated. {@code -Dscenario.seed=N} changes the latencies, and {@code -Dscenario.trace=true}
 * prints the nodes' logs.
 */
public abstract class ClusterScenario {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_INTERVAL = ofMillis(1);

  /** Without handoffs, a primary changes only when the schedule makes it fail. */
  public static final Settings SERVER_SETTINGS =
      Settings.DEFAULTS.with(ReplicationSettings.HANDOFF_DELAY, "1h");

  public final Simulation simulation = new Simulation(Long.getLong("scenario.seed", 1));
  public final SimulatedNetwork network = simulation.getNetwork();
  public final MessageScript messages = new MessageScript(network);
  public final SimulatedCluster cluster;

  private final Trace trace =
      new Trace(simulation, Boolean.getBoolean("scenario.trace") ? System.out::println : null);

  private final Set<Long> poweredOffProcessIds = new HashSet<>();

  /** A production client on a machine of its own. */
  public record Caller(SimulatedMachine machine, GemlogClient client) {}

  public ClusterScenario(
      int serverCount, int shardCount, Settings serverSettings, Settings controllerSettings) {
    cluster =
        new SimulatedCluster(
            simulation,
            new Topology(
                serverCount,
                /* controllerCount= */ 3,
                shardCount,
                Delay.ofMicros(50, 250),
                Delay.ofMicros(100, 1_000),
                /* socketBufferBytes= */ 256 << 10,
                serverSettings,
                controllerSettings));
    prepareMachines();
    trace.capture(cluster::start);
    runFor(ofSeconds(2));
  }

  /** Runs before the nodes start, and before the fields of a subclass are initialized. */
  public void prepareMachines() {}

  /** Creates a client whose requests time out after 30 s. */
  public final Caller createCaller(List<Address> bootstrapAddresses) {
    SimulatedMachine machine = simulation.addMachine("client-" + simulation.getMachines().size());
    SimulatedProcess process = machine.startProcess();
    return new Caller(
        machine,
        GemlogClient.builder(bootstrapAddresses)
            .timeout(ofSeconds(30))
            .build(process, process.getNetwork()));
  }

  public final void runFor(Duration duration) {
    trace.capture(() -> simulation.runFor(duration));
  }

  public final void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = simulation.getNowNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (simulation.getNowNanos() > deadlineNanos) {
        throw new AssertionError(
            "timeout=" + TIMEOUT + " expired with unconverged " + cluster.getUnconvergedShards());
      }
      runFor(POLL_INTERVAL);
    }
  }

  /** Returns at the instant of the completion, so that a fault can follow it at once. */
  public final <T> T awaitResult(CompletableFuture<T> future) {
    trace.capture(() -> simulation.runUntil(future::isDone, TIMEOUT));
    return future.join();
  }

  /** Runs for a second, in which none of {@code futures} may complete. */
  public final void assertPending(CompletableFuture<?>... futures) {
    runFor(ofSeconds(1));
    assertThat(futures).noneMatch(CompletableFuture::isDone);
  }

  public final void assertFails(
      CompletableFuture<?> future, Class<? extends GemlogException> type) {
    assertThatThrownBy(() -> awaitResult(future)).hasCauseInstanceOf(type);
  }

  /** Returns whether a node has logged a statement whose template contains {@code text}. */
  public final boolean wasLogged(String text) {
    return trace.getStatementCounts().keySet().stream().anyMatch(key -> key.contains(text));
  }

  /** Cuts the power of {@code nodes} at one instant. They stay down until {@link #restart}. */
  public final void powerOff(ClusterNode... nodes) {
    for (ClusterNode node : nodes) {
      ServerInfo registered = cluster.getMonitor().getView().findServer(node.getId());
      if (registered != null && cluster.getServers().contains(node)) {
        poweredOffProcessIds.add(registered.processId());
      }
      node.setDowntime(Duration.ofDays(1));
      node.getMachine().losePower();
    }
  }

  /** Kills the processes of {@code nodes} at one instant. They stay down until {@link #restart}. */
  public final void crash(ClusterNode... nodes) {
    for (ClusterNode node : nodes) {
      node.setDowntime(Duration.ofDays(1));
      node.getMachine().crash();
    }
  }

  /** From their next start, the nodes trust two rebooted disks after 2 s. */
  public final void limitColdRecoveryWait() {
    for (ClusterNode node : cluster.getNodes()) {
      node.setSettings(node.getSettings().with(NodeSettings.COLD_RECOVERY_WAIT, "2s"));
    }
  }

  /** Starts those of {@code nodes} that are down. */
  public final void restart(ClusterNode... nodes) {
    for (ClusterNode node : nodes) {
      node.setDowntime(Duration.ZERO);
    }
    waitUntil(() -> Stream.of(nodes).allMatch(node -> node.getMachine().isRunning()));
  }

  /** Cuts the power of {@code nodes}, and empties their disks. */
  public final void wipe(ClusterNode... nodes) {
    powerOff(nodes);
    Stream.of(nodes).forEach(node -> node.getDisk().wipe());
  }

  /** Cuts both directions between {@code node} and each of {@code others}. */
  public final void cutLinks(ClusterNode node, List<ClusterNode> others) {
    for (ClusterNode other : others) {
      network.cutLink(node.getMachine(), other.getMachine());
      network.cutLink(other.getMachine(), node.getMachine());
    }
  }

  public final void resetControllerConnections(ClusterNode server) {
    for (ClusterNode controller : cluster.getControllers()) {
      network.resetConnections(server.getMachine(), controller.getMachine());
    }
  }

  /** Hides silence from the leader, for a test of the members' proposals or of slowness. */
  public final void disableSuspensions() {
    messages.select(PeerObservation.class).where(sent -> !sent.silentPeers().isEmpty()).drop();
  }

  /** Selects the proposals of {@code server}, including those that a peer relays. */
  public final MessageScript.Selection<Propose> selectProposals(ClusterNode server) {
    return messages
        .select(Propose.class)
        .where(propose -> propose.proposer().serverId() == server.getId());
  }

  /** Hides every later decision of the controllers, until the returned action runs. */
  public final Runnable freezeViews() {
    long index = cluster.getMonitor().getView().getIndex();
    var updates =
        messages.select(ViewUpdate.class).where(update -> update.delta().index() > index).drop();
    return () -> {
      updates.stopDropping();
      cluster.getServers().forEach(this::resetControllerConnections);
    };
  }

  public final List<String> selectLogsWithBackup(ClusterNode backup, int count) {
    return IntStream.range(0, 100 * count)
        .mapToObj(index -> "log/" + index)
        .filter(
            log ->
                cluster.getMonitor().getShardOf(log).getBackups().stream()
                    .anyMatch(member -> member.serverId() == backup.getId()))
        .limit(count)
        .toList();
  }

  public final ClusterNode findController(ControllerRole role) {
    return awaitResult(cluster.getAdmin().getStatus()).controllers().stream()
        .filter(controller -> controller.role() == role)
        .map(controller -> cluster.getControllers().get(controller.id() - 1))
        .findFirst()
        .orElseThrow();
  }

  /** Ends every fault, and waits until each shard has three running members. */
  public final void recoverCluster() {
    messages.stopDropping();
    network.healAllLinks();
    restart(cluster.getNodes().toArray(ClusterNode[]::new));
    waitUntil(
        () ->
            cluster.getUnconvergedShards().isEmpty()
                && isAtFullStrength(awaitResult(cluster.getAdmin().getStatus())));
  }

  /** Checks that some shards are blocked, each until {@code admin reopen}, and runs that. */
  public final void reopenBlockedShards() {
    runFor(Duration.ofSeconds(10));
    List<BlockedShard> blockedShards = awaitResult(cluster.getAdmin().getStatus()).blockedShards();
    assertThat(blockedShards).isNotEmpty();
    for (BlockedShard blocked : blockedShards) {
      assertThat(blocked.command()).isEqualTo("gemlog admin reopen " + blocked.shard());
      awaitResult(cluster.getAdmin().reopen(blocked.shard()));
    }
  }

  /** A power cut closes no connection, so {@code status} shows it only after a delay. */
  private boolean isAtFullStrength(ClusterStatus status) {
    return status.isAtFullStrength()
        && status.servers().stream()
            .filter(server -> server.memberCount() > 0)
            .noneMatch(server -> poweredOffProcessIds.contains(server.info().processId()));
  }

  public static byte[] encode(String text) {
    return text.getBytes(UTF_8);
  }

  public static List<String> decode(List<Entry> entries) {
    return entries.stream().map(entry -> new String(entry.data(), UTF_8)).toList();
  }
}
