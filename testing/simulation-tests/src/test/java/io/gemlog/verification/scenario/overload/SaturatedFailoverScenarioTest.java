package io.gemlog.verification.scenario.overload;

import static io.gemlog.verification.scenario.OpenBugError.checkOpenBug;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.GemlogClient;
import io.gemlog.runtime.Settings;
import io.gemlog.verification.scenario.ClusterScenario;
import io.gemlog.verification.scenario.OpenBugError;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One of four servers fails under an open-loop load of nine tenths of their capacity. A simulated
 * loop makes ever larger batches, so the latency rises less than on real servers, and no append
 * fails.
 */
final class SaturatedFailoverScenarioTest extends ClusterScenario {
  private static final int CLIENT_COUNT = 150;
  private static final int APPEND_RATE = 3_600;
  private static final Duration MAX_MEDIAN_LATENCY = ofMillis(100);

  private final List<GemlogClient> clients =
      Stream.generate(() -> createCaller(cluster.getServerAddresses()).client())
          .limit(CLIENT_COUNT)
          .toList();

  SaturatedFailoverScenarioTest() {
    super(/* serverCount= */ 4, /* shardCount= */ 80, Settings.DEFAULTS, Settings.DEFAULTS);
    cluster.getServers().forEach(server -> server.getMachine().setMessageCost(ofNanos(100_000)));
  }

  @BeforeEach
  void verifyFourServersCarryTheLoad() {
    offerLoad(APPEND_RATE / 4, ofSeconds(2));
    offerLoad(APPEND_RATE, ofSeconds(2));
    assertThat(measureMedianLatency()).isLessThan(MAX_MEDIAN_LATENCY);
  }

  @Test
  @ExpectedToFail(
      value = "the remaining servers lack the capacity, and queue the excess",
      withExceptions = OpenBugError.class)
  void latencyRecoversAfterTheFailover() {
    powerOff(cluster.getServer(1));
    offerLoad(APPEND_RATE, ofSeconds(3));
    Duration medianLatency = measureMedianLatency();

    checkOpenBug(() -> assertThat(medianLatency).isLessThan(MAX_MEDIAN_LATENCY));
  }

  private Duration measureMedianLatency() {
    var appends = offerLoad(APPEND_RATE, ofSeconds(1));
    offerLoad(APPEND_RATE, ofSeconds(1));
    List<Duration> latencies = appends.stream().map(this::awaitResult).sorted().toList();
    return latencies.get(latencies.size() / 2);
  }

  private List<CompletableFuture<Duration>> offerLoad(int rate, Duration duration) {
    List<CompletableFuture<Duration>> appends = new ArrayList<>();
    for (long millis = 1; millis <= duration.toMillis(); millis++) {
      while (appends.size() < millis * rate / 1_000) {
        appends.add(startAppend());
      }
      runFor(ofMillis(1));
    }
    return appends;
  }

  private CompletableFuture<Duration> startAppend() {
    long startNanos = simulation.getNowNanos();
    return clients
        .get(simulation.getRandom().nextInt(CLIENT_COUNT))
        .append("log/" + simulation.getRandom().nextInt(1_000), new byte[8])
        .thenApply(_ -> ofNanos(simulation.getNowNanos() - startNanos));
  }
}
