package io.gemlog.verification.cluster;

import static java.util.stream.Collectors.joining;

import io.gemlog.client.admin.AdminClient;
import io.gemlog.controller.Controller;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.Partitions;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.server.DataServer;
import io.gemlog.simulation.Delay;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The production servers and controllers of one {@link Topology}, and an administration client. */
public final class SimulatedCluster {
  private static final int COPY_COUNT = 3;
  private static final Duration ADMIN_TIMEOUT = Duration.ofSeconds(20);

  private final Simulation simulation;
  private final Topology topology;
  private final ConfigurationMonitor monitor = new ConfigurationMonitor();
  private final List<ClusterNode> nodes = new ArrayList<>();
  private final AdminClient admin;

  public SimulatedCluster(Simulation simulation, Topology topology) {
    this.simulation = simulation;
    this.topology = topology;
    simulation.getNetwork().addObserver(monitor);
    simulation.getNetwork().setDelay(topology.networkDelay());
    simulation.getNetwork().setSocketBufferBytes(topology.socketBufferBytes());
    IntStream.rangeClosed(1, topology.controllerCount()).forEach(id -> addNode(id, false));
    IntStream.rangeClosed(1, topology.serverCount()).forEach(id -> addNode(id, true));
    SimulatedProcess operator = simulation.addMachine("operator").startProcess();
    this.admin =
        new AdminClient(
            operator,
            operator.getNetwork(),
            getControllers().stream().map(ClusterNode::getAddress).toList(),
            ADMIN_TIMEOUT);
  }

  /** Starts all nodes, and runs until the shards are placed. */
  public void start() {
    start(topology.serverCount());
  }

  /** Does the same, but may place the shards on the first {@code expectedServerCount} servers. */
  public void start(int expectedServerCount) {
    nodes.forEach(ClusterNode::supervise);
    simulation.awaitResult(
        admin.bootstrap(topology.shardCount(), expectedServerCount), ADMIN_TIMEOUT.plusSeconds(1));
    simulation.runUntil(
        () ->
            monitor.getView().getShardCount() > 0
                && monitor.getView().getServerCount() == topology.serverCount(),
        ADMIN_TIMEOUT);
  }

  /** Starts a server with the next id. */
  public void addServer() {
    addNode(getServers().size() + 1, true);
    nodes.getLast().supervise();
  }

  public List<ClusterNode> getNodes() {
    return nodes;
  }

  public List<ClusterNode> getControllers() {
    return nodes.subList(0, topology.controllerCount());
  }

  public List<ClusterNode> getServers() {
    return nodes.subList(topology.controllerCount(), nodes.size());
  }

  /** Returns the server that has the partition with {@code id}. */
  public ClusterNode getServer(int id) {
    return getServers().get(Partitions.getServerId(id) - 1);
  }

  public ClusterNode getNode(SimulatedMachine machine) {
    return nodes.stream()
        .filter(node -> node.getMachine().equals(machine))
        .findFirst()
        .orElseThrow();
  }

  public List<Address> getServerAddresses() {
    return getServers().stream().map(ClusterNode::getAddress).toList();
  }

  public ConfigurationMonitor getMonitor() {
    return monitor;
  }

  public AdminClient getAdmin() {
    return admin;
  }

  public Delay getDiskLatency() {
    return topology.diskLatency();
  }

  /** Returns the shards whose members are not yet exactly their three targets, all current. */
  public List<ShardConfiguration> getUnconvergedShards() {
    return monitor.getShards().stream().filter(shard -> !isConverged(shard)).toList();
  }

  private boolean isConverged(ShardConfiguration shard) {
    return shard.members().size() == COPY_COUNT
        && shard.getLearners().isEmpty()
        && shard.members().stream()
            .allMatch(member -> monitor.getView().getServer(member.serverId()).isCurrent(member));
  }

  private void addNode(int id, boolean server) {
    SimulatedMachine machine = simulation.addMachine((server ? "server-" : "controller-") + id);
    machine.getDisk().setLatency(topology.diskLatency());
    String controllers =
        IntStream.rangeClosed(1, topology.controllerCount())
            .mapToObj(controllerId -> "controller-" + controllerId + ":" + ClusterNode.PORT)
            .collect(joining(","));
    Settings settings =
        (server ? topology.serverSettings() : topology.controllerSettings())
            .with(NodeSettings.CLUSTER_ID, "simulation")
            .with(NodeSettings.ID, id)
            .with(NodeSettings.ADDRESS, new Address(machine.getName(), ClusterNode.PORT))
            .with(NodeSettings.CONTROLLERS, controllers);
    nodes.add(
        new ClusterNode(
            simulation,
            machine,
            id,
            server,
            server ? DataServer::start : Controller::start,
            settings));
  }
}
