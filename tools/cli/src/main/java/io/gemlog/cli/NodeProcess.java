package io.gemlog.cli;

import static io.gemlog.protocol.Checks.checkArgument;

import io.gemlog.cluster.NodeId;
import io.gemlog.http.HttpGateway;
import io.gemlog.http.operations.Measurements;
import io.gemlog.http.transport.HttpListener;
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
import io.gemlog.runtime.netty.ConnectionSettings;
import io.gemlog.runtime.netty.NettyRuntime;
import io.gemlog.runtime.security.NodeCredentials;
import io.gemlog.runtime.security.SecuritySettings;
import io.gemlog.server.DataServer;
import io.gemlog.storage.Storage;
import io.gemlog.storage.StorageFormat;
import java.io.IOException;
import java.io.PrintStream;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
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
    DirectoryLayout.of(id.role()).checkDirectory(settings.get(DATA_DIRECTORY));
    LocalDisk disk = LocalDisk.open(settings.get(DATA_DIRECTORY), process::haltProcess);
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
    NettyRuntime runtime =
        new NettyRuntime(id.toString(), process::haltProcess, credentials, settings);
    NodeContext nodeContext = new NodeContext(runtime, runtime, disk, settings);
    if (id.role() == NodeId.Role.SERVER && StorageFormat.needsMigration(disk)) {
      CountDownLatch gate = new CountDownLatch(1);
      runtime.execute(() -> MigrationGate.waitForControllers(nodeContext, gate::countDown));
      gate.await();
    }
    Node node =
        startNode(context -> shareClock(factory.start(context), runtime, credentials), nodeContext);
    // Only now is the directory known to belong to this node.
    PrivateFiles.restrictDirectory(settings.get(DATA_DIRECTORY));
    process.logger.info("{} listens on {}", id, NodeSettings.getBindAddress(settings));
    if (node instanceof DataServer server) {
      HeapPrefaulter.start();
      runtime.execute(CoreSeparator::start);
      Supplier<Measurements> measure =
          () ->
              new Measurements(
                  server.getStatistics(),
                  server.getMetrics().getCommitLatency(),
                  credentials == null ? null : credentials.getCertificateExpiry());
      process.httpListener =
          HttpGateway.start(
              settings,
              credentials,
              () -> CompletableFuture.supplyAsync(measure, runtime),
              () -> CompletableFuture.supplyAsync(server::isReady, runtime),
              process::haltProcess);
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
      Reference.reachabilityFence(disk); // Collecting it would release the directory's lock.
    }
  }

  /** Passes a server's time to {@code credentials}, from before its first connection. */
  private static Node shareClock(
      Node node, NettyRuntime runtime, @Nullable NodeCredentials credentials) {
    if (node instanceof DataServer server && credentials != null) {
      credentials.setClockConfirmed(false);
      runtime.scheduleRepeatedly(
          CLOCK_UPDATE_INTERVAL.toNanos(),
          () -> {
            credentials.setClockMillis(server.getClusterClockMillis());
            credentials.setClockConfirmed(server.isClusterClockConfirmed());
          });
    }
    return node;
  }

  private static Node startNode(Node.Factory factory, NodeContext context) {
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
    return started.join();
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
