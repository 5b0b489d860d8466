package io.gemlog.bench.host;

import static io.gemlog.protocol.Checks.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reserves cores for servers, and keeps this process and its other children off them until closed.
 * It needs Linux and {@code taskset}.
 */
public final class CoreAssignment implements AutoCloseable {

  private static final String STATUS_KEY = "Cpus_allowed_list:";
  private static final int MIN_GENERATOR_CORES = 2;

  private final int machineCoreCount = Runtime.getRuntime().availableProcessors();
  private final List<Integer> allowedCores;
  private final List<Integer> serverCores;

  private CoreAssignment(List<Integer> allowedCores, List<Integer> serverCores) {
    this.allowedCores = allowedCores;
    this.serverCores = serverCores;
  }

  /**
   * Reserves {@code coreCount} cores of {@code coreList}. Without a list it takes the first allowed
   * cores, or none if the machine is too small.
   *
   * @param coreList for example {@code 0-3,8,9}
   */
  public static CoreAssignment reserveCores(int coreCount, @Nullable String coreList)
      throws IOException {
    List<Integer> allowed = readAllowedCores(ProcessHandle.current());
    List<Integer> candidates = allowed;
    if (coreList != null) {
      candidates = parseCoreList(coreList);
      checkArgument(
          candidates.size() >= coreCount && allowed.containsAll(candidates),
          "server cores=%s must be at least %d of the allowed cores %s",
          coreList,
          coreCount,
          allowed);
      checkArgument(
          !candidates.subList(0, coreCount).containsAll(allowed),
          "server cores=%s leave none for the generator",
          coreList);
    } else if (allowed.size() < coreCount + MIN_GENERATOR_CORES) {
      return new CoreAssignment(allowed, List.of());
    }
    CoreAssignment assignment = new CoreAssignment(allowed, candidates.subList(0, coreCount));
    assignment.pinThisProcess(
        allowed.stream().filter(core -> !assignment.serverCores.contains(core)).toList());
    return assignment;
  }

  /** Returns the reserved cores, which is empty if nothing is pinned. */
  public List<Integer> getServerCores() {
    return serverCores;
  }

  /** Returns the number of cores that this process could use before the reservation. */
  public int getMachineCoreCount() {
    return machineCoreCount;
  }

  /** Returns the argument of {@code taskset --cpu-list} for {@code cores}. */
  public static String formatCoreList(List<Integer> cores) {
    return cores.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  static List<Integer> parseCoreList(String text) {
    List<Integer> cores = new ArrayList<>();
    for (String range : text.strip().split(",", -1)) {
      checkArgument(
          range.matches("[0-9]{1,4}(-[0-9]{1,4})?"), "cores=%s is not a list like 0-3,8,9", text);
      String[] ends = range.split("-", -1);
      IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
          .forEach(cores::add);
    }
    return cores;
  }

  /** Returns the cores on which {@code process} may run, or none if the system does not tell. */
  public static List<Integer> readAllowedCores(ProcessHandle process) throws IOException {
    Path statusFile = Path.of("/proc", Long.toString(process.pid()), "status");
    if (!Files.exists(statusFile)) {
      return List.of();
    }
    return Files.readAllLines(statusFile).stream()
        .filter(line -> line.startsWith(STATUS_KEY))
        .flatMap(line -> parseCoreList(line.substring(STATUS_KEY.length())).stream())
        .toList();
  }

  private void pinThisProcess(List<Integer> cores) throws IOException {
    if (!serverCores.isEmpty()) {
      pinProcess(ProcessHandle.current(), cores);
    }
  }

  public static void pinProcess(ProcessHandle process, List<Integer> cores) throws IOException {
    String pid = Long.toString(process.pid());
    Process taskset =
        new ProcessBuilder(
                "taskset", "--all-tasks", "--cpu-list", "--pid", formatCoreList(cores), pid)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    String message = new String(taskset.getErrorStream().readAllBytes(), UTF_8).strip();
    // The exit status is no guide: taskset also fails if a thread ends while it iterates.
    taskset.onExit().join();
    if (!readAllowedCores(process).equals(cores)) {
      throw new IOException("taskset could not pin pid=" + pid + ": " + message);
    }
  }

  @Override
  public void close() throws IOException {
    pinThisProcess(allowedCores);
  }
}
