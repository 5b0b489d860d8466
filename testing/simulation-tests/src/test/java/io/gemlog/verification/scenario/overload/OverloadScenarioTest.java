package io.gemlog.verification.scenario.overload;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.controller.ControllerSettings;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.protocol.message.PeerMessage.SnapshotResult;
import io.gemlog.runtime.Settings;
import io.gemlog.simulation.Delay;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Published failures in which the reaction to one fault overloaded a cluster. */
final class OverloadScenarioTest extends ClusterScenario {
  private static final int SHARD_COUNT = 512;
  private static final int MAX_LEARNERS = 4;

  private final List<ShardConfiguration> initialShards = cluster.getMonitor().getShards();
  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();

  OverloadScenarioTest() {
    super(
        /* serverCount= */ 6,
        SHARD_COUNT,
        SERVER_SETTINGS,
        Settings.DEFAULTS
            .with(ControllerSettings.REPAIR_DELAY, "10s")
            .with(ControllerSettings.MAX_LEARNERS, MAX_LEARNERS));
    appendToEveryLog(1);
  }

  /** KAFKA-15019, KAFKA-3436: one departure queues so many changes that healthy servers expire. */
  @Test
  void departureIsBatchedAndRemovesNoOtherServer() {
    // One sync per change would take about 13 s.
    cluster.getControllers().forEach(node -> node.getDisk().setLatency(Delay.ofMillis(40, 60)));
    ClusterNode departed = cluster.getServer(1);

    powerOff(departed);
    appendToEveryLog(2);
    runFor(ofSeconds(2));

    for (ShardConfiguration initial : initialShards) {
      assertThat(cluster.getMonitor().getView().getShard(initial.shard()).members())
          .containsExactlyInAnyOrderElementsOf(
              initial.members().stream()
                  .filter(member -> member.serverId() != departed.getId())
                  .toList());
    }
    assertThat(awaitResult(cluster.getAdmin().getStatus()).servers())
        .allMatch(server -> server.live() || server.info().id() == departed.getId());
  }

  /** Amazon EBS, April 2011: after a partition, every shard seeks a new replica at once. */
  @Test
  void repairIsThrottledAndPrefersReturningReplicas() {
    List<ClusterNode> isolated = cluster.getServers().subList(0, 2);
    var copies = messages.select(SnapshotResult.class).drop();
    network.partition(isolated.stream().map(ClusterNode::getMachine).toList());
    runFor(ofSeconds(20));

    assertThat(copies.wasSent()).isTrue();
    for (ClusterNode receiver : cluster.getServers().subList(2, 6)) {
      assertThat(cluster.getMonitor().getShards())
          .filteredOn(shard -> shard.getLearners().contains(receiver.getId()))
          .hasSizeLessThanOrEqualTo(MAX_LEARNERS);
    }
    var proposals = messages.select(Propose.class);
    appendToEveryLog(2);
    assertThat(proposals.getSent()).hasSizeLessThan(10);

    copies.stopDropping();
    network.healAllLinks();
    appendToEveryLog(3);
    recoverCluster();

    assertThat(initialShards)
        .filteredOn(
            initial ->
                !initial
                    .targets()
                    .containsAll(
                        cluster.getMonitor().getView().getShard(initial.shard()).targets()))
        .as("shards that moved, of about 400 that lost a member")
        .hasSizeLessThan(SHARD_COUNT / 4);
  }

  /** Appends to logs all over the cluster, and requires every answer within 3 s. */
  private void appendToEveryLog(long expectedNumber) {
    GemlogClient writer = client.withTimeout(ofSeconds(3));
    var appends =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(index -> writer.append("log/" + index, encode("data")))
            .toList();
    assertThat(appends).allMatch(append -> awaitResult(append).lastEntryNumber() == expectedNumber);
  }
}
