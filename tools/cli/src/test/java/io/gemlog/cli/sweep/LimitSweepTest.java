package io.gemlog.cli.sweep;

import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.cli.ClusterExtension;
import io.gemlog.cluster.ClusterLayout;
import io.gemlog.cluster.LaunchOptions;
import io.gemlog.cluster.LocalCluster;
import io.gemlog.cluster.LocalNode;
import io.gemlog.cluster.NodeId;
import io.gemlog.cluster.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends each request at its largest size, count and rate to nodes with 512 MiB. No node may exit or
 * exceed that memory, other logs must be served, and the cluster must restart after a crash.
 *
 * <p>{@code -Dgemlog.sweep=REGEX} runs the probes whose names match, each on a new cluster.
 */
@Timeout(600)
@EnabledOnOs(OS.LINUX)
final class LimitSweepTest {
  private static final String SELECTION_PROPERTY = "gemlog.sweep";
  private static final int MEMORY_MIB = 512;
  private static final long HEAP_BYTES = (MEMORY_MIB * 60L / 100) << 20;
  private static final long SMALL_DISK_BYTES = 1L << 30;
  private static final String QUICK_PROBES =
      "native/(ping|resubscribe-conditions)|controller/status|http/longest-keys|"
          + "http2/(reads|largest-heads)|websocket/largest-parts";
  private static final String CONCURRENT_PROBES =
      "write/largest-entries|native/(unread-results|fan-out|subscribe-beyond-end|sessions)|"
          + "http/(largest-bodies|fan-out)";
  private static final String TLS_PROBES =
      "native/(idle-connections|unread-results)|write/largest-entries|http/(largest-bodies|producers|incomplete-headers)";

  @Test
  void clusterSurvivesQuickProbes() throws Exception {
    Probe.Load sequence =
        sweep -> {
          for (Probe probe : selectProbes(createBasicProbes(), QUICK_PROBES)) {
            probe.load().applyTo(sweep);
          }
        };
    runProbe(new Probe("quick", sequence), Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @MethodSource("getSelectedProbes")
  @EnabledIfSystemProperty(named = SELECTION_PROPERTY, matches = ".+")
  void clusterSurvivesProbe(Probe probe) throws Exception {
    runProbe(probe, Duration.ofSeconds(Long.getLong(SELECTION_PROPERTY + ".seconds", 3)));
  }

  static List<Probe> getSelectedProbes() {
    List<Probe> basic = createBasicProbes();
    List<Probe> probes = new ArrayList<>(basic);
    selectProbes(basic, TLS_PROBES).forEach(probe -> probes.add(probe.withTls()));
    List<Probe.Load> loads =
        selectProbes(basic, CONCURRENT_PROBES).stream().map(Probe::load).toList();
    probes.add(new Probe("concurrent/empty-index", sweep -> sweep.applyConcurrently(loads)));
    probes.add(
        new Probe(
            "concurrent/full-index",
            sweep -> {
              WriteProbes.fillMostOfIndex(sweep, HEAP_BYTES);
              sweep.applyConcurrently(loads);
            }));
    return selectProbes(probes, System.getProperty(SELECTION_PROPERTY));
  }

  private static List<Probe> createBasicProbes() {
    return Stream.of(
            MessageProbes.createProbes(),
            WriteProbes.createProbes(),
            LifecycleProbes.createProbes(),
            ReaderProbes.createProbes(),
            HttpProbes.createProbes(),
            new MultiplexingProbes(Framing.HTTP2).createProbes(),
            new MultiplexingProbes(Framing.WEBSOCKET).createProbes())
        .flatMap(List::stream)
        .toList();
  }

  private static List<Probe> selectProbes(List<Probe> probes, String regex) {
    return probes.stream().filter(probe -> probe.name().matches(regex)).toList();
  }

  private static void runProbe(Probe probe, Duration duration) throws Exception {
    Outcomes outcomes = new Outcomes();
    try (TemporaryCluster temporary = startCluster(probe.environment());
        Sweep sweep = new Sweep(temporary.getCluster(), duration, outcomes)) {
      LocalCluster cluster = temporary.getCluster();
      try {
        if (probe.environment() == Probe.Environment.SMALL_DISK) {
          probe.load().applyTo(sweep); // A full disk refuses the appends to other logs too.
        } else {
          applyBesideBaseline(probe, sweep);
        }
        verifyNodes(cluster);
        cluster.kill();
        cluster.start();
        outcomes.verifyLogs(sweep.client);
        verifyNodes(cluster);
      } catch (Exception | AssertionError e) {
        ClusterExtension.printLogs(cluster);
        throw e;
      } finally {
        System.out.println("outcomes of probe=" + probe + outcomes);
      }
    }
  }

  private static void applyBesideBaseline(Probe probe, Sweep sweep) throws Exception {
    try (BaselineClient baseline = new BaselineClient(sweep)) {
      probe.load().applyTo(sweep);
      List<String> failures = baseline.stopRequests();
      countPausesAndRemovals(sweep);
      System.out.printf(
          "probe=%s %s peakResidentMib=%s%n",
          probe, baseline, readPeakResidentMib(sweep.cluster).values());
      assertThat(failures).as("failures on other logs").isEmpty();
    }
  }

  private static void countPausesAndRemovals(Sweep sweep) throws IOException {
    for (LocalNode node : sweep.cluster.getNodes()) {
      Pattern.compile("(?:Proposing to|paused for)(?!.*(handoff|caught up|witness)).*")
          .matcher(Files.readString(node.getLogFile()))
          .results()
          .forEach(
              line ->
                  sweep.outcomes.countOutcome(
                      node + ": " + line.group().replaceAll("\\d\\d ms", "00 ms")));
    }
  }

  private static TemporaryCluster startCluster(Probe.Environment environment) throws IOException {
    LaunchOptions options = new LaunchOptions();
    for (NodeId.Role role : NodeId.Role.values()) {
      options.addJvmOptions(
          role, List.of("-XX:MaxRAM=" + MEMORY_MIB + "m", "-XX:ActiveProcessorCount=2"));
    }
    Path directory = Path.of(System.getProperty("java.io.tmpdir"));
    if (environment == Probe.Environment.TLS) {
      options.enableSecurity();
    } else if (environment == Probe.Environment.SMALL_DISK) {
      directory = Path.of("/dev/shm"); // Other processes rarely change its free space.
      long reserveBytes =
          Math.max(256 << 20, Files.getFileStore(directory).getUsableSpace() - SMALL_DISK_BYTES);
      options.putSetting(NodeId.Role.SERVER, "disk-reserve", reserveBytes + "B");
    }
    TemporaryCluster temporary =
        TemporaryCluster.start(directory, ClusterLayout.onFreePorts(3, 1), options);
    temporary.getCluster().waitUntilSettled(LocalCluster.DEFAULT_HEALTH_TIMEOUT);
    return temporary;
  }

  private static void verifyNodes(LocalCluster cluster) throws IOException {
    assertThat(cluster.getNodes()).allMatch(LocalNode::isRunning, "is running");
    assertThat(readPeakResidentMib(cluster))
        .allSatisfy(
            (node, mib) ->
                assertThat(mib)
                    .as("peak resident MiB of %s", node)
                    .isLessThanOrEqualTo(MEMORY_MIB));
  }

  private static Map<NodeId, Long> readPeakResidentMib(LocalCluster cluster) throws IOException {
    Map<NodeId, Long> peaks = new LinkedHashMap<>();
    for (LocalNode node : cluster.getNodes()) {
      Optional<ProcessHandle> process = node.findProcess();
      String status =
          process.isEmpty()
              ? ""
              : Files.readString(Path.of("/proc/" + process.get().pid() + "/status"));
      Matcher peak = Pattern.compile("VmHWM:\\s+(\\d+) kB").matcher(status);
      peaks.put(node.getId(), peak.find() ? Long.parseLong(peak.group(1)) >> 10 : 0);
    }
    return peaks;
  }
}
