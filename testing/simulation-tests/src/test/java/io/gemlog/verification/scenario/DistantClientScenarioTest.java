package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests in flight on a long link say nothing about the capacity of a server. */
final class DistantClientScenarioTest extends ShardScenario {
  @ParameterizedTest
  @ValueSource(ints = {240, 300, 500})
  void risingRateIsNotRejected(int roundTripMillis) {
    Caller distant = createCaller(cluster.getServerAddresses());
    for (var server : cluster.getServers()) {
      network.setExtraDelay(server.getMachine(), distant.machine(), ofMillis(roundTripMillis));
    }

    List<CompletableFuture<Acknowledgment>> appends = new ArrayList<>();
    while (appends.size() < 3000) {
      appends.add(distant.client().append(LOG, encode("b")));
      runFor(ofMillis(appends.size() < 200 ? 50 : 1));
    }
    waitUntil(appends.getLast()::isDone);

    assertThat(appends.stream().filter(CompletableFuture::isCompletedExceptionally).count())
        .isZero();
  }
}
