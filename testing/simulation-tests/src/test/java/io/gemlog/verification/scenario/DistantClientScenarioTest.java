package io.gemlog.verification.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests in flight on a long link say nothing about the capacity of a server. */
final class DistantClientScenarioTest extends ShardScenario {
  private final Caller distant = createCaller(cluster.getServerAddresses());

  @ParameterizedTest
  @ValueSource(ints = {240, 300, 500})
  void risingRateIsNotRejected(int roundTripMillis) {
    assertRisingRateIsAccepted(roundTripMillis, distant.client());
  }

  @Test
  void roundTripGrowsWhileTheClientIsIdle() {
    awaitResult(distant.client().append(LOG, encode("b")));
    awaitResult(distant.client().append(LOG, encode("b")));

    assertRisingRateIsAccepted(350, distant.client().withTimeout(ofSeconds(10)));
  }

  @Test
  void roundTripGrowsWhileRequestsAreInFlight() {
    setRoundTrip(100);
    // The outcome depends on when the rate rises within an interval of the LoadShedder.
    for (int count = 0; count < 102; count++) {
      var _ = distant.client().append(LOG, encode("b"));
      runFor(ofMillis(50));
    }

    assertRisingRateIsAccepted(350, distant.client().withTimeout(ofSeconds(10)));
  }

  private void setRoundTrip(int roundTripMillis) {
    for (var server : cluster.getServers()) {
      network.setExtraDelay(server.getMachine(), distant.machine(), ofMillis(roundTripMillis));
    }
  }

  private void assertRisingRateIsAccepted(int roundTripMillis, GemlogClient writer) {
    setRoundTrip(roundTripMillis);
    List<CompletableFuture<Acknowledgment>> appends = new ArrayList<>();
    while (appends.size() < 3000) {
      appends.add(writer.append(LOG, encode("b")));
      runFor(ofMillis(appends.size() < 200 ? 50 : 1));
    }
    waitUntil(appends.getLast()::isDone);

    assertThat(appends.stream().filter(CompletableFuture::isCompletedExceptionally).count())
        .isZero();
  }
}
