package io.gemlog.verification.scenario.membership;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.cluster.ClusterNode;
import io.gemlog.verification.scenario.ClusterScenario;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Simulated code takes no time, so a slow save here shows a wait for a timer or a retry. */
final class PlannedChangeScenarioTest extends ClusterScenario {
  private static final Duration MAX_SAVE = ofMillis(20);

  private final GemlogClient client = createCaller(cluster.getServerAddresses()).client();
  private int appendCount;
  private int failureCount;
  private long longestSaveNanos;

  PlannedChangeScenarioTest() {
    super(/* serverCount= */ 5, /* shardCount= */ 30, Settings.DEFAULTS, Settings.DEFAULTS);
    keepAppending();
    runFor(ofSeconds(1));
  }

  @Test
  void rollingRestartDelaysNoSave() {
    for (ClusterNode server : cluster.getServers()) {
      server.setDowntime(ofSeconds(1));
      server.getMachine().stopNode();
      waitUntil(() -> !server.getMachine().isRunning());
      waitUntil(() -> server.getMachine().isRunning() && cluster.getUnconvergedShards().isEmpty());
    }
    assertSavesWereQuick();
  }

  @Test
  void drainDelaysNoSave() {
    awaitResult(cluster.getAdmin().drain(1));
    waitUntil(
        () ->
            cluster.getMonitor().getShards().stream().noneMatch(shard -> shard.involvesServer(1)));
    assertSavesWereQuick();
  }

  private void keepAppending() {
    long startNanos = simulation.getNowNanos();
    var _ =
        client
            .append("log/" + appendCount++ % 200, encode("data"))
            .whenComplete(
                (_, failure) -> {
                  failureCount += failure == null ? 0 : 1;

                  longestSaveNanos =
                      Math.max(longestSaveNanos, simulation.getNowNanos() - startNanos);
                });
    simulation.schedule(ofMillis(1), this::keepAppending);
  }

  private void assertSavesWereQuick() {
    runFor(ofSeconds(5));
    assertThat(failureCount).isZero();
    assertThat(Duration.ofNanos(longestSaveNanos)).isLessThan(MAX_SAVE);
  }
}
