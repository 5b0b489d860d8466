package io.gemlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gemlog.protocol.Address;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;

/**
 * One node of a {@link LocalCluster}. All state is in the node's directory, so any process can
 * control a node that another one started. The node writes its pid file once it listens.
 */
public final class LocalNode {
  /** The JVM option that identifies a node's process. Its value is the node's directory. */
  static final String MARKER_OPTION = "-Dgemlog.node=";

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_QUOTED_LOG_LINES = 5;

  /** A process that has been created, and may not be listening yet. */
  record Launch(LocalNode node, Process process, long logOffset) {
    void waitUntilListening() throws IOException {
      node.waitUntilListening(this);
    }
  }

  private final NodeId id;
  private final Address address;
  private final Path directory;
  private final boolean secure;

  LocalNode(NodeId id, Address address, Path directory, boolean secure) {
    this.secure = secure;
    this.id = id;
    this.address = address;
    this.directory = directory;
  }

  public NodeId getId() {
    return id;
  }

  public Address getAddress() {
    return address;
  }

  /** Returns the base URL of a server's HTTP API, at the default {@code http-port}. */
  public String getHttpUrl() {
    return (secure ? "https://" : "http://") + new Address(address.host(), address.port() + 1);
  }

  public Path getDataDirectory() {
    return directory.resolve("data");
  }

  /** Returns the file to which every run of the node appends its output. */
  public Path getLogFile() {
    return directory.resolve("node.log");
  }

  /**
   * Returns the process, unless the node is down. The command line must match, which excludes both
   * a zombie and an unrelated process that has reused the pid.
   */
  public Optional<ProcessHandle> findProcess() {
    return readPid()
        .flatMap(ProcessHandle::of)
        .filter(process -> getCommandLine(process).contains(getMarker() + " "));
  }

  public boolean isRunning() {
    return findProcess().isPresent();
  }

  /** Sends SIGKILL, and returns once the ports and the data directory are released. */
  public void kill() throws IOException {
    killAll(List.of(this));
  }

  /** Shuts the node down cleanly with SIGTERM, and returns once it has exited. */
  public void stop() throws IOException {
    stopAll(List.of(this));
  }

  /** Freezes the process with SIGSTOP. Its connections stay open. */
  public void pause() throws IOException {
    sendSignal("STOP");
    // The other threads run until the one that receives the signal is scheduled.
    Optional<ProcessHandle> process = findProcess();
    for (int count = 0;
        count < 5_000 && process.isPresent() && !isStopped(process.get());
        count++) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  /** Returns true if the process has stopped or exited, or the system has no /proc. */
  private static boolean isStopped(ProcessHandle process) {
    try {
      return Files.readString(Path.of("/proc/" + process.pid() + "/stat")).contains(") T ");
    } catch (IOException _) {
      return true;
    }
  }

  public void resume() throws IOException {
    sendSignal("CONT");
  }

  /** Kills the nodes at the same moment, and returns once all have exited. */
  public static void killAll(List<LocalNode> nodes) throws IOException {
    List<ProcessHandle> processes = findProcesses(nodes);
    processes.forEach(ProcessHandle::destroyForcibly);
    if (!waitForExit(processes)) {
      throw new IOException("a process of " + nodes + " did not exit after SIGKILL");
    }
  }

  /** Stops the nodes in parallel, and kills those that exceed the timeout. */
  public static void stopAll(List<LocalNode> nodes) throws IOException {
    List<ProcessHandle> processes = findProcesses(nodes);
    processes.forEach(ProcessHandle::destroy);
    for (LocalNode node : nodes) {
      node.resume();
    }
    if (!waitForExit(processes)) {
      killAll(nodes);
    }
  }

  Launch launch(LaunchOptions options, Map<String, String> clusterSettings) throws IOException {
    Files.createDirectories(directory);
    Map<String, String> settings = new TreeMap<>(clusterSettings);
    settings.put("id", Integer.toString(id.number()));
    settings.put("address", address.toString());
    settings.put("data-directory", getDataDirectory().toString());
    settings.put("pid-file", getPidFile().toString());
    if (id.role() == NodeId.Role.SERVER) {
      // Placement keeps the copies of a shard on distinct hosts.
      settings.put("host", id.toString());
    }
    File logFile = getLogFile().toFile();
    long logOffset = logFile.length();
    Process process =
        options
            .createCommand(id, getMarker(), settings)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(logFile))
            .redirectErrorStream(true)
            .start();
    return new Launch(this, process, logOffset);
  }

  /** Returns once the node listens, or throws with the node's own message. */
  private void waitUntilListening(Launch launch) throws IOException {
    Process process = launch.process();
    Optional<Long> expectedPid = Optional.of(process.pid());
    if (!Polling.waitUntil(
        START_TIMEOUT, () -> !process.isAlive() || readPid().equals(expectedPid))) {
      throw new IOException(
          "%s did not start within %d s; see %s"
              .formatted(id, START_TIMEOUT.toSeconds(), getLogFile()));
    }
    if (!process.isAlive()) {
      throw new IOException(id + " failed to start: " + readLogTail(launch.logOffset()));
    }
  }

  /** Returns the last lines that the node wrote after {@code offset}. */
  String readLogTail(long offset) throws IOException {
    try (InputStream input = Files.newInputStream(getLogFile())) {
      input.skipNBytes(offset);
      List<String> lines = new String(input.readAllBytes(), UTF_8).lines().toList();
      int firstIndex = Math.max(0, lines.size() - MAX_QUOTED_LOG_LINES);
      return String.join("\n", lines.subList(firstIndex, lines.size()));
    }
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }

  private String getMarker() {
    return MARKER_OPTION + directory;
  }

  private Optional<Long> readPid() {
    try {
      return Optional.of(Long.parseLong(Files.readString(getPidFile()).strip()));
    } catch (IOException | NumberFormatException absentOrIncomplete) {
      return Optional.empty();
    }
  }

  /** Uses the shell's built-in command, since Java sends only SIGTERM and SIGKILL. */
  private void sendSignal(String signal) throws IOException {
    Optional<ProcessHandle> process = findProcess();
    if (process.isPresent()) {
      new ProcessBuilder("sh", "-c", "kill -s " + signal + " " + process.get().pid())
          .redirectError(Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    }
  }

  private static List<ProcessHandle> findProcesses(List<LocalNode> nodes) {
    List<ProcessHandle> processes = new ArrayList<>();
    List<String> missingCommands = new ArrayList<>();
    for (LocalNode node : nodes) {
      node.findProcess()
          .ifPresentOrElse(
              processes::add, () -> missingCommands.add("/java " + node.getMarker() + " "));
    }
    // A node that does not listen yet has written no pid file.
    if (!missingCommands.isEmpty()) {
      ProcessHandle.allProcesses()
          .filter(process -> missingCommands.stream().anyMatch(getCommandLine(process)::contains))
          .forEach(processes::add);
    }
    return processes;
  }

  private static String getCommandLine(ProcessHandle process) {
    return process.info().commandLine().orElse("");
  }

  private static boolean waitForExit(List<ProcessHandle> processes) throws IOException {
    return Polling.waitUntil(EXIT_TIMEOUT, () -> processes.stream().allMatch(LocalNode::hasExited));
  }

  /**
   * Java reports a zombie as alive, and the init process of a container may never reap it. A zombie
   * has closed its files once its other threads are gone.
   */
  private static boolean hasExited(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return !process.isAlive()
          || (status.contains("\nState:\tZ") && status.contains("\nThreads:\t1\n"));
    } catch (IOException noProcessFile) {
      return !process.isAlive();
    }
  }

  @Override
  public String toString() {
    return id.toString();
  }
}
