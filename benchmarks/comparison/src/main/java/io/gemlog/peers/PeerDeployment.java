package io.gemlog.peers;

import io.gemlog.bench.host.CoreAssignment;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A peer's JVMs, started from this process's class path, with their temporary directory. */
abstract class PeerDeployment implements Deployment {
  static final String HOST = ClusterLayout.HOST;
  static final List<String> JVM_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "--add-opens=java.base/java.io=ALL-UNNAMED",
          "--add-opens=java.base/java.nio=ALL-UNNAMED",
          "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
          "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
          // A bookie fails on the IPv6 address of its interface, which is no valid bookie id.
          "-Djava.net.preferIPv4Stack=true",
          "-Dio.netty.tryReflectionSetAccessible=true",
          "-Dio.netty.leakDetection.level=disabled",
          "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
          "-XX:+PerfDisableSharedMem",
          "-XX:+UseG1GC",
          "-XX:MaxGCPauseMillis=10",
          "-XX:+AlwaysPreTouch",
          "-XX:+UseTransparentHugePages",
          "-XX:MaxDirectMemorySize=4g");

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final int DEFAULT_HEAP_MIB = 2048;
  private static final int MAX_QUOTED_LOG_LINES = 20;

  final Environment environment;
  final Path directory;

  /** The data servers, in order. */
  final List<PeerProcess> servers = new ArrayList<>();

  private final List<Process> processes = new CopyOnWriteArrayList<>();

  /** One request to a starting process. */
  @FunctionalInterface
  interface Probe {
    void checkReady() throws IOException;
  }

  /** A started JVM. */
  record PeerProcess(Process process, Path logFile) {
    /** Returns once the process accepts connections on {@code port}. */
    void waitUntilListening(int port) throws IOException, InterruptedException {
      waitUntilReady(port, () -> new Socket(InetAddress.getLoopbackAddress(), port).close());
    }

    /** Repeats {@code probe} until it succeeds. */
    void waitUntilReady(int port, Probe probe) throws IOException, InterruptedException {
      Instant deadline = Instant.now().plus(START_TIMEOUT);
      while (process.isAlive() && Instant.now().isBefore(deadline)) {
        try {
          probe.checkReady();
          return;
        } catch (IOException notReady) {
          Thread.sleep(50);
        }
      }
      throw createFailure("did not become ready on port=" + port);
    }

    void waitUntilSucceeded() throws IOException, InterruptedException {
      if (!process.waitFor(START_TIMEOUT) || process.exitValue() != 0) {
        throw createFailure("failed");
      }
    }

    private IOException createFailure(String problem) throws IOException {
      List<String> lines = Files.readAllLines(logFile);
      List<String> tail =
          lines.subList(Math.max(0, lines.size() - MAX_QUOTED_LOG_LINES), lines.size());
      return new IOException(
          "the process of " + logFile + " " + problem + ":\n" + String.join("\n", tail));
    }
  }

  PeerDeployment(Environment environment) throws IOException {
    this.environment = environment;
    directory = Files.createTempDirectory(environment.parentDirectory(), "gemlog-peer-");
  }

  /** Starts the processes, and returns once the system takes appends. */
  abstract void startProcesses() throws Exception;

  final Deployment start() throws Exception {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    try {
      startProcesses();
      return this;
    } catch (Exception e) {
      close();
      throw e;
    }
  }

  /** Starts a JVM on {@code cores}, or on this process's cores if there are none. */
  final PeerProcess startJvm(String name, List<Integer> cores, String... arguments)
      throws IOException {
    List<String> command = new ArrayList<>();
    if (!cores.isEmpty()) {
      command.addAll(List.of("taskset", "--cpu-list", CoreAssignment.formatCoreList(cores)));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM_OPTIONS);
    int heapMib = environment.workload().cluster().heapMib();
    String heap = (heapMib > 0 ? heapMib : DEFAULT_HEAP_MIB) + "m";
    command.addAll(List.of("-Xms" + heap, "-Xmx" + heap));
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(arguments));
    Path logFile = directory.resolve(name + ".log");
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()))
            .start();
    processes.add(process);
    return new PeerProcess(process, logFile);
  }

  /** Writes a configuration file, and returns its path. */
  final String writeConfiguration(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name + ".properties"), content).toString();
  }

  @Override
  public final void crashServer() {
    servers.getFirst().process.destroyForcibly();
  }

  @Override
  public final void pauseServer() throws IOException {
    long pid = servers.getFirst().process.pid();
    new ProcessBuilder("sh", "-c", "kill -s STOP " + pid).start().onExit().join();
  }

  @Override
  public final synchronized void close() {
    processes.forEach(Process::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
    try {
      if (Files.exists(directory)) {
        Directories.deleteTree(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
