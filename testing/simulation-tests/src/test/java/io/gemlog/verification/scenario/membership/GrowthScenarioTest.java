package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.cluster.ClusterStatus;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.SimulatedMachine;
import io.gemlog.simulation.SimulatedProcess;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A cluster of three servers and six shards gets nine more servers. */
final class GrowthScenarioTest extends ClusterScenario {
  private static final List<String> LOGS =
      IntStream.range(0, 100).mapToObj(index -> "doc/" + index).toList();

  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();

  GrowthScenarioTest() {
    super(/* serverCount= */ 3, /* shardCount= */ 6, Settings.DEFAULTS, Settings.DEFAULTS);
  }

  private void addServers() {
    IntStream.range(0, 9).forEach(_ -> cluster.addServer());
    runFor(ofSeconds(2));
  }

  private ClusterStatus getStatus() {
    return awaitResult(cluster.getAdmin().getStatus());
  }

  private void appendToEachLog(long expectedNumber) {
    LOGS.stream()
        .map(log -> client.append(log, encode(log)))
        .toList()
        .forEach(
            append -> assertThat(awaitResult(append).lastEntryNumber()).isEqualTo(expectedNumber));
  }

  @Test
  void theControllersSplitAndSpreadTheShardsUnderLoad() {
    appendToEachLog(1);

    addServers();
    long entryCount = 1;
    while (!getStatus().isSettled() && entryCount < 600) {
      appendToEachLog(++entryCount);
      runFor(ofSeconds(1).dividedBy(5));
    }

    assertThat(getStatus().isSettled()).isTrue();
    assertThat(getStatus().shardCount()).isEqualTo(24);
    assertThat(getStatus().servers()).allMatch(server -> Math.abs(server.memberCount() - 6) <= 1);
    assertThat(awaitResult(client.list("doc/"))).containsExactlyInAnyOrderElementsOf(LOGS);
    for (String log : LOGS) {
      assertThat(awaitResult(client.read(log, 1, 1_000)).entries()).hasSize((int) entryCount);
    }
  }

  @Test
  void theSplitsWaitWhileAnOldClientIsInUseAndTheStatusSaysSo() {
    SimulatedMachine machine = simulation.addMachine("old-client");
    machine.setMaxProtocolVersion(2);
    SimulatedProcess process = machine.startProcess();
    GemlogClient oldClient =
        GemlogClient.builder(cluster.getServerAddresses()).build(process, process.getNetwork());
    awaitResult(oldClient.append("old", encode("a")));

    addServers();
    runFor(ofSeconds(20));

    ClusterStatus status = getStatus();
    assertThat(status.shardCount()).isEqualTo(6);
    assertThat(status.splits().pendingCount()).isEqualTo(6);
    assertThat(status.splits().waitReason()).contains("Java clients of release 0.2.0");
    assertThat(status.isSettled()).isTrue();
    awaitResult(oldClient.append("old", encode("b")));

    awaitResult(cluster.getAdmin().split(0, /* refusesOldClients= */ true));
    waitUntil(() -> cluster.getMonitor().getView().getShardCount() == 24);
  }
}
