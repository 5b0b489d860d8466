package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.protocol.cluster.Proposal;
import io.gemlog.protocol.cluster.ShardConfiguration;
import io.gemlog.protocol.message.ControlMessage.Propose;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Thousands of shards lose a server at once. */
final class ManyShardsScenarioTest {
  private static final int SHARD_COUNT = 2_400;

  abstract static class ManyShards extends ClusterScenario {
    final ClusterNode victim = cluster.getServers().getFirst();
    final GemlogClient client = createCaller(cluster.getServerAddresses()).client();
    final Set<Integer> proposedShards = new HashSet<>();

    final List<Integer> takeoverOrder = new ArrayList<>();

    ManyShards(int serverCount) {
      super(serverCount, SHARD_COUNT, SERVER_SETTINGS, Settings.DEFAULTS);
      network.addObserver(
          (_, _, message) -> {
            if (message instanceof Propose propose) {
              propose.proposals().stream()
                  .map(Proposal::shard)
                  .filter(proposedShards::add)
                  .forEach(takeoverOrder::add);
            }
          });
    }

    /** Returns a log in the middle of the shards' order, after a first append. */
    String prepareLog(Predicate<ShardConfiguration> condition) {
      String log =
          IntStream.range(0, 100_000)
              .mapToObj(index -> "log/" + index)
              .filter(name -> Math.abs(getShard(name).shard() - SHARD_COUNT / 2) < 100)
              .filter(name -> condition.test(getShard(name)))
              .findFirst()
              .orElseThrow();
      awaitResult(client.append(log, new byte[1]));
      runFor(ofSeconds(1));
      return log;
    }

    ShardConfiguration getShard(String log) {
      return cluster.getMonitor().getShardOf(log);
    }

    boolean isVictimRemoved() {
      return cluster.getMonitor().getShards().stream()
          .noneMatch(shard -> shard.hasCopyOn(victim.getId()));
    }
  }

  @Nested
  final class WithThreeServers extends ManyShards {
    WithThreeServers() {
      super(/* serverCount= */ 3);
    }

    @Test
    void takeoverForAWaitingWriteGoesAheadOfTheIdleShards() {
      IntStream.range(0, 20).forEach(index -> awaitResult(client.append("a" + index, new byte[1])));
      String log = prepareLog(shard -> shard.getPrimary().serverId() == victim.getId());
      crash(victim);

      awaitResult(client.append(log, new byte[1]));

      assertThat(takeoverOrder.indexOf(getShard(log).shard())).isLessThan(SHARD_COUNT / 4);
    }

    @Test
    void waitingWriteGoesAheadOfTheIdleShards() {
      String log = prepareLog(shard -> shard.getPrimary().serverId() != victim.getId());
      crash(victim);

      awaitResult(client.append(log, new byte[1]));

      assertThat(proposedShards).hasSizeLessThan(SHARD_COUNT / 2);
      runFor(ofMillis(300));
      assertThat(isVictimRemoved()).isTrue();
      restart(victim);
      runFor(ofSeconds(3));
      assertThat(cluster.getUnconvergedShards()).isEmpty();
    }
  }

  @Nested
  final class WithFourServers extends ManyShards {
    WithFourServers() {
      super(/* serverCount= */ 4);
    }

    @Test
    void suspensionContinuesOverSeveralDecisions() {
      runFor(ofSeconds(10));
      victim.getMachine().getProcess().pause();

      runFor(ofMillis(250));

      assertThat(isVictimRemoved()).isTrue();
      assertThat(proposedShards).isEmpty();
    }
  }
}
