package io.gemlog.cli.node;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.cli.ErrorReporter;
import io.gemlog.cluster.NodeId;
import io.gemlog.controller.Controller;
import io.gemlog.controller.ControllerMeasurements;
import io.gemlog.http.HttpGateway;
import io.gemlog.http.operations.ControllerEndpoint;
import io.gemlog.http.operations.Measurements;
import io.gemlog.http.transport.HttpListener;
import io.gemlog.replication.control.ClusterClock;
import io.gemlog.replication.control.MigrationGate;
import io.gemlog.runtime.DnsCache;
import io.gemlog.runtime.LocalDisk;
import io.gemlog.runtime.Node;
import io.gemlog.runtime.NodeContext;
import io.gemlog.runtime.NodeFailureException;
import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.PrivateFiles;
import io.gemlog.runtime.Setting;
import io.gemlog.runtime.Settings;
import io.gemlog.runtime.SpaceLedger;
import io.gemlog.runtime.netty.ConnectionSettings;
import io.gemlog.runtime.netty.NettyRuntime;
import io.gemlog.runtime.security.NodeCredentials;
import io.gemlog.runtime.security.SecuritySettings;
import io.gemlog.server.DataServer;
import io.gemlog.server.PartitionedServer;
import io.gemlog.server.PartitionedServer.Partition;
import io.gemlog.storage.Storage;
import io.gemlog.storage.StorageFormat;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node as this process: startup, clean shutdown on SIGTERM, and halting on failure. */
final class NodeProcess {
  static final Setting<Path> DATA_DIRECTORY =
      new Setting<>(
          "data-directory",
          null,
          "Directory of this node's files. An absent or empty one is formatted as a new disk.",
          NodeProcess::parseDirectory);
  static final Setting<String> PID_FILE =
      Setting.ofText("pid-file", "", "File to which the node writes its pid once it listens.");
  static final List<Setting<?>> SETTINGS =
      Stream.of(
              List.<Setting<?>>of(DATA_DIRECTORY, PID_FILE),
              SecuritySettings.ALL,
              ConnectionSettings.ALL)
          .flatMap(List::stream)
          .toList();

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(25);
  private static final Duration LOG_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CLOCK_UPDATE_INTERVAL = Duration.ofMillis(100);

  private final Logger logger = LoggerFactory.getLogger(NodeProcess.class);
  private final AsynchronousOutput logOutput = new AsynchronousOutput(System.err);
  private final NodeId id;
  private final SpaceLedger spaceLedger = new SpaceLedger();

  /** Collecting a disk would release the lock of its directory. */
  private final List<LocalDisk> disks = new ArrayList<>();

  private @Nullable HttpListener httpListener;

  private NodeProcess(NodeId id) {
    this.id = id;
  }

  /** Throws if the node cannot start, and otherwise never returns. */
  static void runNode(NodeId id, Settings settings, Node.Factory factory)
      throws IOException, InterruptedException {
    DnsCache.shortenDefaultTtl();
    SecuritySettings.checkBindHost(settings, settings.get(NodeSettings.BIND_HOST));
    NodeCredentials credentials = NodeCredentials.load(settings);
    if (id.role() == NodeId.Role.SERVER) {
      ClassInitializer.initializeServerClasses();
    }
    NodeProcess process = new NodeProcess(id);
    Thread.setDefaultUncaughtExceptionHandler((_, cause) -> process.haltProcess(cause));
    Settings firstSettings =
        id.role() == NodeId.Role.SERVER ? PartitionedServer.selectSettings(settings, 0) : settings;
    LocalDisk disk = process.openDisk(settings.get(DATA_DIRECTORY));
    PartitionLayout.storeCountIfNew(settings);
    PartitionLayout.spreadSkipRequest(settings.get(DATA_DIRECTORY));
    NettyRuntime runtime =
        new NettyRuntime(id.toString(), process::haltProcess, credentials, firstSettings);
    NodeContext nodeContext = process.createContext(runtime, disk, firstSettings);
    if (id.role() == NodeId.Role.SERVER && StorageFormat.needsMigration(disk)) {
      CountDownLatch gate = new CountDownLatch(1);
      runtime.execute(() -> MigrationGate.waitForControllers(nodeContext, gate::countDown));
      gate.await();
    }
    Node first =
        startNode(context -> shareClock(factory.start(context), runtime, credentials), nodeContext)
            .join();
    // Only now is the directory known to belong to this node.
    PrivateFiles.restrictDirectory(settings.get(DATA_DIRECTORY));
    Node node =
        first instanceof DataServer server
            ? process.startSiblings(new Partition(runtime, server), runtime, settings, factory)
            : first;
    process.logger.info("{} listens on {}", id, NodeSettings.getBindAddress(settings));
    if (node instanceof Controller controller) {
      serveControllerEndpoint(controller, runtime, credentials);
    }
    if (node instanceof PartitionedServer server) {
      HeapSizer.start();
      if (server.partitions().size() == 1) {
        runtime.execute(CoreSeparator::start);
        runtime.execute(() -> IterationPacer.start(runtime));
      }
      Function<DataServer, Measurements> measure =
          partition ->
              new Measurements(
                  partition.getStatistics(),
                  partition.getMetrics().getCommitLatency(),
                  partition.getMetrics().getReadLatency(),
                  credentials == null ? null : credentials.getCertificateExpiry());
      process.httpListener =
          HttpGateway.start(
              settings,
              credentials,
              () ->
                  server
                      .queryPartitions(measure)
                      .thenApply(
                          all -> all.stream().reduce(Measurements::combineWith).orElseThrow()),
              () ->
                  server
                      .queryPartitions(DataServer::isReady)
                      .thenApply(all -> !all.contains(false)),
              process::haltProcess);
      CompilerPriority.start(); // It looks for the gateway's thread.
    }

    // The hook precedes the pid file, whose reader may send SIGTERM at once.
    Thread shutdownHook = new Thread(() -> process.stopNode(node, runtime), "gemlog-shutdown");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      if (!settings.get(PID_FILE).isEmpty()) {
        Files.writeString(Path.of(settings.get(PID_FILE)), ProcessHandle.current().pid() + "\n");
      }
      System.setErr(new PrintStream(process.logOutput, false, System.err.charset()));
      Thread.currentThread().join();
    } finally {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
      Reference.reachabilityFence(process.disks);
    }
  }

  private static void serveControllerEndpoint(
      Controller controller, NettyRuntime runtime, @Nullable NodeCredentials credentials) {
    ControllerEndpoint endpoint =
        new ControllerEndpoint(
            credentials,
            controller::isReady,
            () -> {
              ControllerMeasurements measurements = controller.getMeasurements();
              return page -> ControllerMetrics.addMetrics(measurements, page);
            });
    CompletableFuture.runAsync(() -> runtime.setInputFilter(endpoint::createDetector), runtime)
        .join();
  }

  private LocalDisk openDisk(Path directory) throws IOException {
    DirectoryLayout.of(id.role()).checkDirectory(directory);
    LocalDisk disk = LocalDisk.open(directory, this::haltProcess);
    disks.add(disk);
    disk.setThreadInitializer(
        name -> {
          if (name.equals(Storage.LOG_WORKER_NAME)) {
            ThreadScheduling.requestShortSlice();
          } else if (Storage.BACKGROUND_WORKER_NAMES.contains(name)) {
            ThreadScheduling.requestBackgroundPriority();
          }
        });
    disk.setFileInitializer(
        (name, channel) -> {
          if (Storage.isReadAtRandom(name)) {
            KernelReadAhead.disableFor(channel);
          }
        });
    return disk;
  }

  private NodeContext createContext(NettyRuntime runtime, LocalDisk disk, Settings settings) {
    // Behind NAT, a partition may not reach its siblings at the advertised address.
    runtime.redirectAddress(
        settings.get(NodeSettings.ADDRESS), NodeSettings.getBindAddress(settings));
    return new NodeContext(runtime, runtime, disk, spaceLedger, settings);
  }

  /** Recovers the other partitions in parallel, once the first has the directory and the port. */
  private PartitionedServer startSiblings(
      Partition first, NettyRuntime firstRuntime, Settings serverSettings, Node.Factory factory)
      throws IOException {
    List<CompletableFuture<Partition>> starts = new ArrayList<>();
    starts.add(CompletableFuture.completedFuture(first));
    for (int partition = 1; partition < serverSettings.get(NodeSettings.PARTITIONS); partition++) {
      Settings settings = PartitionedServer.selectSettings(serverSettings, partition);
      LocalDisk disk =
          openDisk(PartitionLayout.getDirectory(settings.get(DATA_DIRECTORY), partition));
      NettyRuntime runtime =
          firstRuntime.startSibling(id + "/" + partition, this::haltProcess, settings);
      starts.add(
          startNode(factory, createContext(runtime, disk, settings))
              .thenApply(node -> new Partition(runtime, (DataServer) node)));
    }
    return new PartitionedServer(starts.stream().map(CompletableFuture::join).toList());
  }

  /** Passes the revocations and a server's time to {@code credentials}, before any connection. */
  private static Node shareClock(
      Node node, NettyRuntime runtime, @Nullable NodeCredentials credentials) {
    if (credentials != null) {
      credentials.setRuleSource(node::findTenantRules, node::mayLackRevocations);
    }
    if (node instanceof DataServer server && credentials != null) {
      ClusterClock clock = server.getClock();
      credentials.setViewRequirement(server::requireViewIndex);
      credentials.setTokenClock(clock::getLatestMillis);
      credentials.setClockConfirmed(false);
      runtime.scheduleRepeatedly(
          CLOCK_UPDATE_INTERVAL.toNanos(),
          () -> {
            credentials.setClockMillis(clock.getMillis());
            credentials.setClockConfirmed(clock.isConfirmed() && !clock.hasSteppedBack());
          });
    }
    return node;
  }

  private static CompletableFuture<Node> startNode(Node.Factory factory, NodeContext context) {
    CompletableFuture<Node> started = new CompletableFuture<>();
    context
        .loop()
        .execute(
            () -> {
              try {
                started.complete(factory.start(context));
              } catch (IOException | IllegalArgumentException | NodeFailureException e) {
                started.completeExceptionally(e);
              }
            });
    return started;
  }

  /** Halts rather than returns, since the JVM would report a clean stop as exit status 143. */
  private void stopNode(Node node, NettyRuntime runtime) {
    if (httpListener != null) {
      httpListener.drainConnections();
    }
    CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    runtime.execute(() -> node.stop(() -> stopped.complete(true)));
    if (!stopped.completeOnTimeout(false, STOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join()) {
      haltProcess(
          new NodeFailureException("shutdown exceeded " + STOP_TIMEOUT.toSeconds() + " seconds"));
    }
    logger.info("{} stopped cleanly", id);
    haltAfterLogOutput(0);
  }

  /** Skips the shutdown hook, which would mark possibly inconsistent state as clean. */
  private void haltProcess(Throwable cause) {
    try {
      if (cause instanceof NodeFailureException) {
        logger.error("{} halts: {}", id, cause.getMessage());
      } else {
        logger.error("{} halts after an internal error: {}", id, cause.toString(), cause);
      }
    } finally {
      haltAfterLogOutput(ErrorReporter.EXIT_FAILURE);
    }
  }

  private void haltAfterLogOutput(int exitStatus) {
    try {
      logOutput.waitUntilWritten(LOG_TIMEOUT);
    } finally {
      Runtime.getRuntime().halt(exitStatus);
    }
  }

  private static Path parseDirectory(String text) {
    checkArgument(!text.isEmpty(), "expected a path");
    return Path.of(text);
  }
}
