package io.gemlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.sun.management.OperatingSystemMXBean;
import io.gemlog.cluster.NodeId.Role;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * How a {@link LocalCluster} launches node processes. The options are not stored with the cluster,
 * and a change applies to later launches. Nodes inherit the caller's environment, which includes
 * every {@code GEMLOG_*} variable, and get the JVM options in {@code GEMLOG_JAVA_OPTIONS}.
 */
public final class LaunchOptions {
  private static final String MAIN_CLASS = "io.gemlog.cli.GemlogCommand";
  private static final long MIN_SERVER_MEMORY_BYTES = 512 << 20;

  /** A server that shares the cores with other nodes sizes itself for this many. */
  private static final int MAX_SHARED_CORE_COUNT = 2;

  // As in the gemlog script. Each event loop would otherwise make the collections more frequent.
  private static final int YOUNG_MIB_PER_CORE = 128;
  private static final int MAX_YOUNG_MIB = 1536;

  /** With more servers than this, and than two a core, the machine is <i>crowded</i>. */
  private static final int MAX_UNCROWDED_SERVERS = 16;

  /**
   * Up to five times the defaults, since work that all servers get at once makes each wait for a
   * core.
   */
  private static final Map<String, String> CROWDED_TIMEOUTS =
      Map.of(
          "GEMLOG_HEARTBEAT_INTERVAL", "250ms",
          "GEMLOG_MIN_SUSPENSION_TIMEOUT", "75ms",
          "GEMLOG_SLOW_PEER_DELAY", "200ms",
          "GEMLOG_STALL_TIMEOUT", "1500ms",
          "GEMLOG_FAILURE_TIMEOUT", "2s",
          "GEMLOG_SOLE_FAILURE_TIMEOUT", "7500ms",
          "GEMLOG_SOLE_STALL_TIMEOUT", "25s");

  private static final Predicate<String> SELECTS_COLLECTOR =
      Pattern.compile("-XX:\\+Use\\w+GC").asMatchPredicate();

  private final Map<Role, Map<String, String>> settings = new EnumMap<>(Role.class);
  private final Map<Role, List<String>> jvmOptions = new EnumMap<>(Role.class);
  private final Map<NodeId, Map<String, String>> environments = new HashMap<>();
  private final Map<NodeId, List<Integer>> cores = new HashMap<>();
  private String serverCommand = Role.SERVER.toString();
  private String classPath = System.getProperty("java.class.path");
  private boolean detached;
  private boolean secure;
  private boolean recordsAotCaches;
  private int serverCount = 1;

  /** Gives a new cluster {@link LocalCredentials}, which it then uses for good. */
  public synchronized LaunchOptions enableSecurity() {
    secure = true;
    return this;
  }

  synchronized void setServerCount(int serverCount) {
    this.serverCount = serverCount;
  }

  synchronized boolean isSecure() {
    return secure;
  }

  /** Runs data servers with another subcommand, which must accept the flags of {@code server}. */
  public synchronized LaunchOptions setServerCommand(String name) {
    serverCommand = name;
    return this;
  }

  /** Runs the nodes from another build than that of this process. */
  public synchronized LaunchOptions setClassPath(String classPath) {
    this.classPath = classPath;
    return this;
  }

  /** Makes each node record a new {@link AotCache}, instead of using that of its build. */
  public synchronized LaunchOptions recordAotCaches() {
    recordsAotCaches = true;
    return this;
  }

  /** Passes {@code --name=value} to every node of {@code role}. */
  public synchronized LaunchOptions putSetting(Role role, String name, String value) {
    settings.computeIfAbsent(role, _ -> new TreeMap<>()).put(name, value);
    return this;
  }

  /** Adds JVM options after the defaults, which they therefore override. */
  public synchronized LaunchOptions addJvmOptions(Role role, List<String> options) {
    jvmOptions.computeIfAbsent(role, _ -> new ArrayList<>()).addAll(options);
    return this;
  }

  /** Limits the heap of data servers, from which they derive all other sizes. */
  public LaunchOptions setServerMemory(int heapMib) {
    return addJvmOptions(Role.SERVER, List.of("-Xmx" + heapMib + "m"));
  }

  public synchronized LaunchOptions putEnvironmentVariable(NodeId id, String name, String value) {
    environments.computeIfAbsent(id, _ -> new TreeMap<>()).put(name, value);
    return this;
  }

  /** Restricts a node to the given cores. It needs the {@code taskset} program. */
  public synchronized LaunchOptions pinNode(NodeId id, List<Integer> coreNumbers) {
    cores.put(id, List.copyOf(coreNumbers));
    return this;
  }

  /** Gives {@code coresPerServer} consecutive elements of {@code coreNumbers} to each server. */
  public LaunchOptions pinServers(List<Integer> coreNumbers, int coresPerServer) {
    for (int number = 1; number * coresPerServer <= coreNumbers.size(); number++) {
      int end = number * coresPerServer;
      pinNode(NodeId.ofServer(number), coreNumbers.subList(end - coresPerServer, end));
    }
    return this;
  }

  /**
   * Starts each node in its own session where {@code setsid} exists, so that a signal to the
   * caller's process group does not reach it. The servers of a crowded machine are exempt.
   */
  public synchronized LaunchOptions detachProcesses() {
    detached = true;
    return this;
  }

  /**
   * Returns the command for a node, on the JVM of this process.
   *
   * @param marker a JVM option that goes first, since Java truncates a long command line
   * @param nodeSettings settings that {@link #putSetting} may override
   */
  synchronized ProcessBuilder createCommand(
      NodeId id, String marker, Map<String, String> nodeSettings) {
    List<String> command = new ArrayList<>();
    if (isCrowdedServer(id)) {
      // Linux divides its time among sessions first, so a controller would get one server's share.
      command.addAll(List.of("nice", "-n", "15"));
    } else if (detached && isInstalled("setsid")) {
      command.add("setsid");
    }
    if (cores.containsKey(id)) {
      command.addAll(List.of("taskset", "--cpu-list", joinWithCommas(cores.get(id))));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add(marker);
    Path cache = AotCache.getPath(classPath, id.role());
    if (recordsAotCaches) {
      Path dataDirectory = Path.of(requireNonNull(nodeSettings.get("data-directory")));
      command.add("-XX:AOTCacheOutput=" + AotCache.getRecordingPath(dataDirectory));
    } else if (Files.exists(cache)) {
      command.add("-XX:AOTCache=" + cache);
    }
    command.addAll(getJvmOptions(id));
    command.addAll(List.of("-cp", classPath));
    command.addAll(
        List.of(MAIN_CLASS, id.role() == Role.SERVER ? serverCommand : id.role().toString()));
    Map<String, String> flags = new TreeMap<>(nodeSettings);
    flags.putAll(settings.getOrDefault(id.role(), Map.of()));
    flags.forEach((name, value) -> command.add("--" + name + "=" + value));
    ProcessBuilder builder = new ProcessBuilder(command);
    // Otherwise glibc keeps the memory of freed socket buffers.
    builder.environment().putIfAbsent("MALLOC_MMAP_THRESHOLD_", "1048576");
    if (isCrowdedServer(id)) {
      CROWDED_TIMEOUTS.forEach(builder.environment()::putIfAbsent);
    }

    builder.environment().putAll(environments.getOrDefault(id, Map.of()));
    return builder;
  }

  private List<String> getJvmOptions(NodeId id) {
    Role role = id.role();
    List<String> overrides = new ArrayList<>(jvmOptions.getOrDefault(role, List.of()));
    Pattern.compile("\\S+")
        .matcher(System.getenv().getOrDefault("GEMLOG_JAVA_OPTIONS", ""))
        .results()
        .forEach(option -> overrides.add(option.group()));
    List<String> options = new ArrayList<>(readJvmOptions("common"));
    options.addAll(readJvmOptions(role.toString()));
    if (role == Role.SERVER) {
      options.add("-XX:MaxRAM=" + getServerMemoryBytes());
    }
    if (role == Role.SERVER && !cores.containsKey(id)) {
      int coreCount = Math.min(MAX_SHARED_CORE_COUNT, Runtime.getRuntime().availableProcessors());
      options.add("-XX:ActiveProcessorCount=" + coreCount);
    }
    if (role == Role.SERVER && countCores(id) == 1) {
      options.addAll(readJvmOptions("single-core-server"));
    } else if (role == Role.SERVER && cores.containsKey(id) && countCores(id) > 2) {
      int youngMib = Math.min(YOUNG_MIB_PER_CORE * countCores(id), MAX_YOUNG_MIB);
      options.add("-XX:MaxNewSize=" + youngMib + "m");
    }
    if (isCrowdedServer(id)) {
      options.removeIf(SELECTS_COLLECTOR);
      options.addAll(readJvmOptions("crowded-server"));
    } else if (role == Role.CONTROLLER && serverCount <= MAX_UNCROWDED_SERVERS) {
      options.removeIf(SELECTS_COLLECTOR);
      options.addAll(readJvmOptions("small-controller"));
    }
    if (overrides.stream().anyMatch(SELECTS_COLLECTOR)) {
      options.removeIf(SELECTS_COLLECTOR); // The JVM refuses to start with two.
    }
    options.addAll(overrides);
    return options;
  }

  private int countCores(NodeId id) {
    List<Integer> pinnedCores = cores.get(id);
    return pinnedCores == null ? Runtime.getRuntime().availableProcessors() : pinnedCores.size();
  }

  private boolean isCrowdedServer(NodeId id) {
    return id.role() == Role.SERVER
        && serverCount
            > Math.max(MAX_UNCROWDED_SERVERS, 2 * Runtime.getRuntime().availableProcessors());
  }

  /** Divides the machine among the servers, with one more part for the other processes. */
  private long getServerMemoryBytes() {
    long totalBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    return Math.max(MIN_SERVER_MEMORY_BYTES, totalBytes / (serverCount + 1));
  }

  /** Reads one of the argument files that the launch script passes to the JVM. */
  private static List<String> readJvmOptions(String name) {
    try (InputStream input = LaunchOptions.class.getResourceAsStream(name + ".jvm-options")) {
      return new String(input.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String joinWithCommas(List<?> values) {
    return values.stream().map(Object::toString).collect(Collectors.joining(","));
  }

  private static boolean isInstalled(String program) {
    return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(File.pathSeparator))
        .anyMatch(directory -> Files.isExecutable(Path.of(directory, program)));
  }
}
