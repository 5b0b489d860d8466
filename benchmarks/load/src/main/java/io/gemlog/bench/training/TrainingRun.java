package io.gemlog.bench.training;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import io.gemlog.bench.driver.GemlogDriver;
import io.gemlog.bench.load.Load;
import io.gemlog.bench.load.LoadGenerator;
import io.gemlog.bench.tabs.TabGenerator;
import io.gemlog.bench.workload.Partition;
import io.gemlog.bench.workload.Workload;
import io.gemlog.client.admin.AdminClient;
import io.gemlog.cluster.AotCache;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.cluster.NodeId.Role;
import io.gemlog.cluster.TemporaryCluster;
import io.gemlog.protocol.cluster.ClusterStatus.ControllerRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Creates the {@link AotCache} of servers and of controllers, by recording a temporary cluster
 * through failovers under load. A node that starts with it links and compiles that code early, and
 * for the branches of a failover too. See journal/ahead-of-time-cache.md.
 */
public final class TrainingRun {
  /** The fewest with a spare server, which becomes a witness. */
  private static final int SERVER_COUNT = 4;

  private static final int CONTROLLER_COUNT = 3;
  private static final int SERVER_HEAP_MIB = 768;
  private static final long SEED = 1;
  private static final Duration PHASE_DURATION = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = LocalCluster.DEFAULT_HEALTH_TIMEOUT;

  private static final Map<String, String> CLIENT_LOAD =
      Map.of(
          "rate", "6000",
          "logs.count", "10000",
          "logs.activeCount", "2000",
          "logs.initialActiveEntries", "20",
          "generator.clients", "8",
          "generator.eventLoops", "1",
          "generator.threads", "1");
  private static final Map<String, String> TAB_LOAD = Map.of("rate", "200", "tabs.count", "200");

  private final LocalCluster cluster;
  private final Consumer<String> progressListener;

  private TrainingRun(LocalCluster cluster, Consumer<String> progressListener) {
    this.cluster = cluster;
    this.progressListener = progressListener;
  }

  /** Replaces the caches of this process's build. Running nodes keep the files they have open. */
  public static void createCaches(Path temporaryDirectory, Consumer<String> progressListener)
      throws IOException, InterruptedException {
    Path libraryDirectory = getCachePath(Role.SERVER).resolveSibling("");
    if (!Files.isWritable(libraryDirectory)) {
      throw new IOException("directory=" + libraryDirectory + " is not writable for this user");
    }
    LaunchOptions options =
        new LaunchOptions()
            .setServerMemory(SERVER_HEAP_MIB)
            .putSetting(Role.SERVER, "handoff-delay", "200ms")
            .recordAotCaches();
    ClusterLayout layout = ClusterLayout.onFreePorts(SERVER_COUNT, CONTROLLER_COUNT);
    progressListener.accept("starting a temporary cluster");
    try (TemporaryCluster temporary = TemporaryCluster.start(temporaryDirectory, layout, options)) {
      new TrainingRun(temporary.getCluster(), progressListener).recordFailovers();
    }
  }

  /** The recorded server returns to the cluster, and then survives a crash and a pause. */
  private void recordFailovers() throws IOException, InterruptedException {
    LocalNode recorded = cluster.getServer(1);
    Workload clientWorkload = Workload.load("gemline", CLIENT_LOAD);
    Workload tabWorkload = Workload.load("tabs", TAB_LOAD);
    try (GemlogDriver driver = new GemlogDriver(cluster.createClientBuilder(), clientWorkload);
        Load clients = LoadGenerator.prepare(driver, clientWorkload, Partition.ALL, SEED)) {
      clients.warmUp(clientWorkload.rate(), PHASE_DURATION);
      crashServer(recorded);
      try (Load tabs =
          new TabGenerator(
              tabWorkload, cluster, cluster.createOwnerCredentials(), Partition.ALL, SEED)) {
        tabs.warmUp(tabWorkload.rate(), PHASE_DURATION);
        crashServer(cluster.getServer(2));
        pauseServer(cluster.getServer(3));
      }
      LocalNode leader = findLeader();
      storeCache(recorded);
      clients.close();
      storeCache(leader);
    }
  }

  private void crashServer(LocalNode server) throws IOException, InterruptedException {
    progressListener.accept("killing and restarting " + server);
    server.kill();
    Thread.sleep(PHASE_DURATION);
    cluster.startNode(server.getId());
    cluster.waitUntilSettled(TIMEOUT);
  }

  private void pauseServer(LocalNode server) throws IOException, InterruptedException {
    progressListener.accept("pausing " + server);
    server.pause();
    Thread.sleep(PHASE_DURATION);
    server.resume();
    cluster.waitUntilSettled(TIMEOUT);
  }

  private LocalNode findLeader() throws IOException {
    try (AdminClient admin = cluster.connectAdmin(TIMEOUT)) {
      return admin.getStatus().join().controllers().stream()
          .filter(controller -> controller.role() == ControllerRole.LEADER)
          .map(controller -> cluster.getNode(NodeId.ofController(controller.id())))
          .findFirst()
          .orElseThrow();
    }
  }

  /** The JVM writes its cache when it exits. */
  private void storeCache(LocalNode node) throws IOException {
    node.stop();
    Path recording = AotCache.getRecordingPath(node.getDataDirectory());
    if (!Files.exists(recording)) {
      throw new IOException(
          node + " has written no cache. Its log:\n" + Files.readString(node.getLogFile()));
    }
    Path cache = getCachePath(node.getId().role());
    Path copy = cache.resolveSibling(cache.getFileName() + ".new");
    Files.move(Files.copy(recording, copy, REPLACE_EXISTING), cache, ATOMIC_MOVE);
    progressListener.accept("wrote " + cache);
  }

  private static Path getCachePath(Role role) {
    return AotCache.getPath(System.getProperty("java.class.path"), role);
  }
}
