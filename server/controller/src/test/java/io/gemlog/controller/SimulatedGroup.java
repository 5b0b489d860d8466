package io.gemlog.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.admin.AdminClient;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerStatus;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.shard.Position;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Controllers, three scripted servers and an administration client in a simulation. */
final class SimulatedGroup {
  static final Duration TIMEOUT = Duration.ofSeconds(20);

  final Simulation simulation;
  final List<SimulatedMachine> machines = new ArrayList<>();
  final List<Address> addresses = new ArrayList<>();
  final List<ScriptedServer> servers = new ArrayList<>();
  final AdminClient admin;
  private long decisionCount;

  SimulatedGroup(long seed, int controllerCount) {
    simulation = new Simulation(seed);
    for (int id = 1; id <= controllerCount; id++) {
      machines.add(simulation.addMachine("controller" + id));
      addresses.add(new Address("controller" + id, 1));
    }
    IntStream.range(0, controllerCount).forEach(this::startController);
    for (int id = 1; id <= 3; id++) {
      servers.add(new ScriptedServer(simulation.addMachine("server" + id), id, addresses));
    }
    SimulatedProcess process = simulation.addMachine("admin").startProcess();
    admin = new AdminClient(process, process.getNetwork(), addresses, Duration.ofSeconds(10));
  }

  SimulatedGroup bootstrapCluster(int shardCount) {
    awaitResult(admin.bootstrap(shardCount, servers.size()));
    simulation.runUntil(
        () -> servers.stream().allMatch(server -> server.view.getShardCount() > 0), TIMEOUT);
    return this;
  }

  Settings createSettings(int index) {
    return Settings.DEFAULTS
        .with(NodeSettings.CLUSTER_ID, "test")
        .with(NodeSettings.ID, index + 1)
        .with(NodeSettings.ADDRESS, addresses.get(index))
        .with(
            NodeSettings.CONTROLLERS,
            addresses.stream().map(Address::toString).collect(Collectors.joining(",")));
  }

  void startController(int index) {
    machines.get(index).startNode(Controller::start, createSettings(index));
  }

  /** Starts the controllers and servers that are down, except {@code excluded}. */
  void startMachinesExcept(SimulatedMachine... excluded) {
    Predicate<SimulatedMachine> isDue =
        machine -> !machine.isRunning() && !List.of(excluded).contains(machine);
    machines.stream().filter(isDue).map(machines::indexOf).forEach(this::startController);
    servers.stream()
        .filter(server -> isDue.test(server.machine))
        .forEach(ScriptedServer::startProcess);
  }

  List<SimulatedMachine> getNodeMachines() {
    return Stream.concat(machines.stream(), servers.stream().map(server -> server.machine))
        .toList();
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    return simulation.awaitResult(future, TIMEOUT);
  }

  int getLeaderIndex() {
    return awaitResult(admin.getStatus()).controllers().stream()
            .filter(controller -> controller.role() == ControllerRole.LEADER)
            .findFirst()
            .orElseThrow()
            .id()
        - 1;
  }

  /** Waits until every controller is a voter that follows the leader. */
  void awaitFullGroup() {
    List<ControllerStatus> controllers = List.of();
    for (int attempt = 0; attempt < 13; attempt++) {
      // Longer than a dead controller's last answer counts.
      simulation.runFor(Duration.ofMillis(1500));
      controllers = awaitResult(admin.getStatus()).controllers();
      if (controllers.size() == machines.size()
          && controllers.stream()
              .allMatch(
                  controller ->
                      controller.role() == ControllerRole.LEADER
                          || controller.role() == ControllerRole.FOLLOWER)) {
        return;
      }
    }
    throw new AssertionError("the group is incomplete: " + controllers);
  }

  /** Returns a proposal that raises the version of {@code shard} and keeps its members. */
  static Proposal createProposal(ShardConfiguration shard, String reason) {
    return new Proposal(
        shard.shard(),
        shard.version(),
        shard.members(),
        Position.ZERO,
        Proposal.Kind.MEMBERS,
        reason,
        List.of(),
        null);
  }

  /** Repeats a proposal on shard 0, and returns whether it was decided within {@code timeout}. */
  boolean tryDecide(Duration timeout) {
    ScriptedServer primary = servers.getFirst();
    ShardConfiguration shard = primary.view.getShard(0);
    Propose request =
        new Propose(
            primary.getMember(), List.of(createProposal(shard, "decision " + ++decisionCount)));
    for (long elapsedMillis = 0; elapsedMillis < timeout.toMillis(); elapsedMillis += 20) {
      primary.sendCommand(request);
      if (simulation.tryRunUntil(
          () -> primary.view.getShard(0).version() > shard.version(), Duration.ofMillis(20))) {
        return true;
      }
    }
    return false;
  }

  /** Raises the version of every shard of the first server, in one entry. */
  void decideAllShards() {
    ScriptedServer server = servers.getFirst();
    int lastShard = server.view.getShardCount() - 1;
    long version = server.view.getShard(lastShard).version();
    server.sendCommand(
        new Propose(
            server.getMember(),
            IntStream.rangeClosed(0, lastShard)
                .mapToObj(shard -> createProposal(server.view.getShard(shard), "x".repeat(100)))
                .toList()));
    simulation.runUntil(
        () -> server.view.getShard(lastShard).version() > version, Duration.ofSeconds(1));
  }

  /** Verifies that the log decides, and holds every decision that the servers have seen. */
  void checkProgress() {
    assertThat(tryDecide(TIMEOUT)).as("a proposal is decided").isTrue();
    assertThat(awaitResult(admin.getStatus()).reconfigurations().getLast().version())
        .isGreaterThanOrEqualTo(servers.getFirst().view.getShard(0).version());
  }
}
