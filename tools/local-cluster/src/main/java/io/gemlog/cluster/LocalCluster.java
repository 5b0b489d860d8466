package io.gemlog.cluster;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.client.ClientBuilder;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.LocalNode.Launch;
import io.gemlog.cluster.NodeId.Role;
import io.gemlog.protocol.Address;
import io.gemlog.protocol.cluster.ClusterStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A cluster of node processes on loopback, kept under one directory. The processes outlive the
 * caller; {@link TemporaryCluster} removes them. They run on the caller's JVM and class path, which
 * must include {@code gemlog-cli}.
 *
 * <pre>
 * cluster.properties
 * credentials/{ca.pem, ca.key, node.pem, node.key, token.keys}, if it is secure
 * server-1/{data/, node.log, pid}
 * controller-1/{data/, node.log, pid}
 * </pre>
 */
public final class LocalCluster {
  public static final Duration DEFAULT_HEALTH_TIMEOUT = Duration.ofMinutes(2);

  private static final String CREDENTIALS_DIRECTORY = "credentials";
  private static final int MIN_STARTING_NODES = 16;

  private final Path directory;
  private final LaunchOptions launchOptions;
  private volatile ClusterFile file;

  private LocalCluster(Path directory, ClusterFile file, LaunchOptions launchOptions)
      throws IOException {
    this.directory = directory.toRealPath();
    this.file = file;
    this.launchOptions = launchOptions;
  }

  public static Path getDefaultDirectory() {
    return Path.of(System.getProperty("user.home"), ".gemlog", "cluster");
  }

  public static boolean existsIn(Path directory) {
    return Files.exists(directory.resolve(ClusterFile.NAME));
  }

  /** Defines a new cluster with a random id, without starting it. */
  public static LocalCluster create(Path directory, ClusterLayout layout, LaunchOptions options)
      throws IOException {
    if (existsIn(directory)) {
      throw new IOException("directory=" + directory + " already holds a cluster");
    }
    Files.createDirectories(directory);
    String clusterId = "local-" + UUID.randomUUID().toString().substring(0, 8);
    ClusterFile file = new ClusterFile(clusterId, layout, false);
    if (options.isSecure()) {
      LocalCredentials.create(directory.resolve(CREDENTIALS_DIRECTORY), clusterId);
    }
    file.writeTo(directory);
    return new LocalCluster(directory, file, options);
  }

  public static LocalCluster open(Path directory) throws IOException {
    return open(directory, new LaunchOptions());
  }

  public static LocalCluster open(Path directory, LaunchOptions options) throws IOException {
    if (!existsIn(directory)) {
      throw new IOException(
          "directory=" + directory + " holds no cluster; create one with: gemlog cluster start");
    }
    return new LocalCluster(directory, ClusterFile.readFrom(directory), options);
  }

  public Path getDirectory() {
    return directory;
  }

  public String getClusterId() {
    return file.clusterId();
  }

  public ClusterLayout getLayout() {
    return file.layout();
  }

  public LaunchOptions getLaunchOptions() {
    return launchOptions;
  }

  /** Returns whether the nodes use TLS and demand tokens. */
  public boolean isSecure() {
    return Files.exists(getCredentials().directory());
  }

  /** Returns the credentials, whose files exist only if the cluster {@link #isSecure}. */
  public LocalCredentials getCredentials() {
    return new LocalCredentials(directory.resolve(CREDENTIALS_DIRECTORY));
  }

  /** Returns what a client needs to do anything on this cluster. */
  public ClientCredentials createOwnerCredentials() throws IOException {
    return isSecure() ? getCredentials().createOwnerCredentials() : ClientCredentials.NONE;
  }

  /** Returns a builder with the addresses, the cluster id and the owner's credentials. */
  public ClientBuilder createClientBuilder() throws IOException {
    return createOwnerCredentials()
        .createClientBuilder(getBootstrapAddresses())
        .clusterId(getClusterId());
  }

  public AdminClient connectAdmin(Duration timeout) throws IOException {
    return createOwnerCredentials().connectAdmin(getControllerAddresses(), getClusterId(), timeout);
  }

  /** Returns the addresses for a client. */
  public List<Address> getBootstrapAddresses() {
    return getLayout().getAddresses(Role.SERVER);
  }

  public List<Address> getControllerAddresses() {
    return getLayout().getAddresses(Role.CONTROLLER);
  }

  /** Returns the servers, then the controllers. */
  public List<LocalNode> getNodes() {
    return Stream.of(Role.values()).flatMap(role -> getNodes(role).stream()).toList();
  }

  public List<LocalNode> getNodes(Role role) {
    return getLayout().getNodeIds(role).stream().map(this::getNode).toList();
  }

  public LocalNode getNode(NodeId id) {
    ClusterLayout layout = getLayout();
    checkArgument(
        layout.getNodeIds(id.role()).contains(id),
        "node=%s is not in this cluster of %d servers and %d controllers",
        id,
        layout.serverCount(),
        layout.controllerCount());
    return new LocalNode(id, layout.getAddress(id), directory.resolve(id.toString()), isSecure());
  }

  public LocalNode getServer(int serverId) {
    return getNode(NodeId.ofServer(serverId));
  }

  /**
   * Starts whichever nodes are down, bootstraps a new cluster, and returns when every shard serves
   * with all of its replicas. If a node fails to start, the nodes that this call started are
   * stopped.
   */
  public void start() throws IOException {
    start(_ -> {});
  }

  /** Like {@link #start()}, and passes the reason of each unsuccessful health check. */
  public void start(Consumer<String> waitListener) throws IOException {
    startNodes(
        Stream.concat(getNodes(Role.CONTROLLER).stream(), getNodes(Role.SERVER).stream()).toList());
    if (!file.bootstrapped()) {
      ClusterHealth.bootstrap(this, DEFAULT_HEALTH_TIMEOUT);
      updateFile(new ClusterFile(getClusterId(), getLayout(), true));
    }
    ClusterHealth.waitUntilHealthy(
        this, DEFAULT_HEALTH_TIMEOUT, ClusterStatus::isAtFullStrength, waitListener);
  }

  /** Starts one node unless it is running, and returns once it listens. */
  public void startNode(NodeId id) throws IOException {
    startNodes(List.of(getNode(id)));
  }

  /** Starts in parallel those of {@code nodes} that are down, and returns once they listen. */
  public void startNodes(List<LocalNode> nodes) throws IOException {
    Map<String, String> settings =
        new TreeMap<>(isSecure() ? getCredentials().getNodeSettings() : Map.of());
    settings.put("cluster-id", getClusterId());
    settings.put("controllers", LaunchOptions.joinWithCommas(getControllerAddresses()));
    launchOptions.setServerCount(getNodes(Role.SERVER).size());
    List<Launch> launches = new ArrayList<>();
    // More starting processes would leave the running ones no time for their heartbeats.
    int maxStartingCount = Math.max(MIN_STARTING_NODES, Runtime.getRuntime().availableProcessors());
    int listeningCount = 0;
    try {
      for (LocalNode node : nodes) {
        if (launches.size() - listeningCount == maxStartingCount) {
          launches.get(listeningCount++).waitUntilListening();
        }
        if (!node.isRunning()) {
          launches.add(node.launch(launchOptions, settings));
        }
      }
      while (listeningCount < launches.size()) {
        launches.get(listeningCount++).waitUntilListening();
      }
    } catch (IOException e) {
      launches.forEach(launch -> launch.process().destroy());
      launches.forEach(launch -> launch.process().onExit().join());
      throw e;
    }
  }

  /** Returns whether the cluster has never been formed and has no running node. */
  public boolean isUnused() {
    return !file.bootstrapped() && getNodes().stream().noneMatch(LocalNode::isRunning);
  }

  /** Replaces the layout of an unused cluster, as after a start that found a port in use. */
  public void replaceLayout(ClusterLayout layout) throws IOException {
    checkArgument(isUnused(), "the cluster in directory=%s is in use", directory);
    updateFile(new ClusterFile(getClusterId(), layout, false));
  }

  /** Adds servers to the layout. They run after the next {@link #start}. */
  public void addServers(int count) throws IOException {
    checkArgument(count >= 0, "count=%d of added servers is negative", count);
    ClusterLayout layout = getLayout().withServerCount(getLayout().serverCount() + count);
    updateFile(new ClusterFile(getClusterId(), layout, file.bootstrapped()));
  }

  /** Returns when every shard answers a linearizable read and has all of its targets as members. */
  public void waitUntilHealthy(Duration timeout) throws IOException {
    ClusterHealth.waitUntilHealthy(this, timeout, ClusterStatus::isAtFullStrength, _ -> {});
  }

  /**
   * Returns when the cluster is healthy and no replica or primary is moving. A shard that moves, as
   * after a repair, has more than three members for a while.
   */
  public void waitUntilSettled(Duration timeout) throws IOException {
    ClusterHealth.waitUntilHealthy(this, timeout, ClusterStatus::isSettled, _ -> {});
  }

  /**
   * Shuts every node down cleanly, and keeps the data. The controllers exit first, so that no
   * server can be removed from a configuration for stopping before the others.
   */
  public void stop() throws IOException {
    LocalNode.stopAll(getNodes(Role.CONTROLLER));
    LocalNode.stopAll(getNodes(Role.SERVER));
  }

  /** Kills every node at the same moment. */
  public void kill() throws IOException {
    LocalNode.killAll(getNodes());
  }

  private void updateFile(ClusterFile updated) throws IOException {
    updated.writeTo(directory);
    file = updated;
  }
}
