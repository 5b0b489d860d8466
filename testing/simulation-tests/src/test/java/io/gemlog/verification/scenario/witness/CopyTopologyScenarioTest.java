package io.gemlog.verification.scenario.witness;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.runtime.NodeSettings;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every combination of at most one crash and lasting cuts after which the running servers are
 * connected, so that one of them reaches two others. Of those with five servers, it runs every
 * {@code -Dscenario.topologyStride}th.
 */
final class CopyTopologyScenarioTest {
  private static final int STRIDE = Integer.getInteger("scenario.topologyStride", 23);

  /** The indexes of two servers. The members have the lowest, the primary first. */
  record Link(int first, int second) {}

  /** {@code crashedIndex} is -1 if every server runs. */
  record Faults(int serverCount, int partitionCount, int crashedIndex, List<Link> cuts) {}

  static Stream<Faults> listFaults() {
    List<Faults> large = new ArrayList<>(listCombinations(5, 1));
    large.addAll(listCombinations(5, 2));
    return Stream.of(
            listCombinations(4, 1).stream(),
            listCombinations(4, 2).stream(),
            IntStream.range(0, large.size()).filter(i -> i % STRIDE == 0).mapToObj(large::get))
        .flatMap(faults -> faults);
  }

  private static List<Faults> listCombinations(int serverCount, int partitionCount) {
    List<Faults> combinations = new ArrayList<>();
    for (int crashedIndex = -1; crashedIndex < serverCount; crashedIndex++) {
      List<Link> links = new ArrayList<>();
      for (int first = 0; first < serverCount; first++) {
        for (int second = first + 1; second < serverCount; second++) {
          if (first != crashedIndex && second != crashedIndex) {
            links.add(new Link(first, second));
          }
        }
      }
      for (int mask = 0; mask < 1 << links.size(); mask++) {
        List<Link> cuts = new ArrayList<>();
        List<Link> intact = new ArrayList<>();
        for (int index = 0; index < links.size(); index++) {
          ((mask >> index & 1) == 1 ? cuts : intact).add(links.get(index));
        }
        if (countConnectedServers(intact) == serverCount - (crashedIndex < 0 ? 0 : 1)) {
          combinations.add(new Faults(serverCount, partitionCount, crashedIndex, cuts));
        }
      }
    }
    return combinations;
  }

  /** Counts the servers that have a path to the first of {@code links}. */
  private static int countConnectedServers(List<Link> links) {
    int reached = links.isEmpty() ? 0 : 1 << links.getFirst().first();
    for (int round = 0; round < links.size(); round++) {
      for (Link link : links) {
        int ends = 1 << link.first() | 1 << link.second();
        reached |= (reached & ends) == 0 ? 0 : ends;
      }
    }
    return Integer.bitCount(reached);
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void shardRegainsThreeCopies(Faults faults) {
    ShardScenario scenario = createScenario(faults.serverCount(), faults.partitionCount());
    List<ClusterNode> servers = new ArrayList<>(scenario.getMembers());
    servers.addAll(scenario.listSpareServers());
    List<Runnable> steps = new ArrayList<>();
    for (Link cut : faults.cuts()) {
      steps.add(
          () -> scenario.cutLinks(servers.get(cut.first()), List.of(servers.get(cut.second()))));
    }
    if (faults.crashedIndex() >= 0) {
      steps.add(() -> scenario.powerOff(servers.get(faults.crashedIndex())));
    }
    Random random = new Random(faults.hashCode());
    Collections.shuffle(steps, random);

    for (Runnable step : steps) {
      step.run();
      scenario.runFor(ofMillis(random.nextInt(1_000)));
      var _ = scenario.client.append(ShardScenario.LOG, ShardScenario.encode("during"));
    }
    scenario.runFor(ofSeconds(12));

    for (int second = 0; second < 8; second++) {
      assertThat(scenario.append("after").copyCount())
          .as("second=%d %s", second, scenario.getConfiguration())
          .isGreaterThanOrEqualTo(3);
      scenario.runFor(ofSeconds(1));
    }
  }

  @ParameterizedTest(name = "partitionCount={0} failedIndex={1}")
  @CsvSource({"1, 0", "1, 2", "2, 0", "2, 2"})
  void drainedServerStoresTheThirdCopy(int partitionCount, int failedIndex) {
    ShardScenario scenario = createScenario(4, partitionCount);
    ClusterNode drained = scenario.listSpareServers().getFirst();
    scenario.awaitResult(scenario.cluster.getAdmin().drain(drained.getId()));
    scenario.runFor(ofSeconds(1));

    scenario.powerOff(scenario.getMembers().get(failedIndex));

    assertThat(scenario.append("b").copyCount()).isEqualTo(3);
    scenario.recoverCluster();
    scenario.awaitResult(scenario.cluster.getAdmin().decommission(drained.getId()));
    scenario.runFor(ofSeconds(1));
    scenario.powerOff(scenario.getMembers().get(failedIndex));
    assertThat(scenario.append("c").copyCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void activeServerIsPreferredToADrainedOne(int drainedIndex) {
    ShardScenario scenario = createScenario(5, 1);
    List<ClusterNode> spares = scenario.listSpareServers();
    scenario.awaitResult(scenario.cluster.getAdmin().drain(spares.get(drainedIndex).getId()));
    scenario.runFor(ofSeconds(1));

    scenario.powerOff(scenario.backup2);
    scenario.append("b");

    assertThat(scenario.getConfiguration().hasCopyOn(spares.get(1 - drainedIndex).getId()))
        .isTrue();
  }

  private static ShardScenario createScenario(int serverCount, int partitionCount) {
    return new ShardScenario(
        serverCount, Settings.DEFAULTS.with(NodeSettings.PARTITIONS, partitionCount)) {};
  }
}
