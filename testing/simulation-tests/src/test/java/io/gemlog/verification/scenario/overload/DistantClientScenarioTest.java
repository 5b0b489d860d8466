package io.gemlog.verification.scenario.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.client.GemlogClient;
import io.gemlog.client.OutcomeUnknownException;
import io.gemlog.verification.scenario.ShardScenario;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests in flight on a long link say nothing about the capacity of a server. */
final class DistantClientScenarioTest extends ShardScenario {
  private static final int LOAD_MILLIS = 6000;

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

  @Test
  void idleClusterAcceptsFourMegabytesPerRoundTrip() {
    setRoundTrip(400);

    assertThat(collectFailures(ofSeconds(10), 10_000, 1).size()).isZero();
  }

  @Test
  void overloadWithAShortTimeoutLeavesFewOutcomesUnknown() {
    setRoundTrip(100);

    List<Throwable> failures = collectFailures(ofMillis(500), 4000, 4);

    assertThat(failures.stream().filter(OutcomeUnknownException.class::isInstance).count())
        .isLessThan(LOAD_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 1000})
  void saturatedLinkWithAShortTimeoutLeavesFewOutcomesUnknown(int timeoutMillis) {
    setRoundTrip(100);
    network.limitBandwidth(distant.machine(), 4_000_000);

    List<Throwable> failures = collectFailures(ofMillis(timeoutMillis), 4000, 4);

    long successCount = 4L * LOAD_MILLIS - failures.size();
    assertThat(failures.stream().filter(OutcomeUnknownException.class::isInstance).count())
        .isLessThan(successCount / 2);
  }

  @Test
  void burstsAreAcceptedAgainAfterAnOverload() {
    awaitResult(distant.client().append(LOG, encode("b")));
    GemlogClient writer = distant.client().withTimeout(ofSeconds(1));
    List<CompletableFuture<Acknowledgment>> burst = new ArrayList<>();
    for (int burstIndex = 0; burstIndex < 8; burstIndex++) {
      network.limitBandwidth(distant.machine(), burstIndex == 1 ? 1_250_000 : 12_500_000);
      burst.clear();
      while (burst.size() < 1400) {
        burst.add(writer.append(LOG, new byte[4000]));
      }
      runFor(ofMillis(800));
    }
    runFor(ofSeconds(1));

    assertThat(burst.stream().filter(CompletableFuture::isCompletedExceptionally).count()).isZero();
  }

  private List<Throwable> collectFailures(Duration timeout, int entryBytes, int appendsPerMilli) {
    awaitResult(distant.client().append(LOG, encode("b")));
    GemlogClient writer = distant.client().withTimeout(timeout);
    List<CompletableFuture<Acknowledgment>> appends = new ArrayList<>();
    while (appends.size() < LOAD_MILLIS * appendsPerMilli) {
      appends.add(writer.append(LOG, new byte[entryBytes]));
      runFor(ofMillis(1).dividedBy(appendsPerMilli));
    }
    runFor(timeout.plusSeconds(1));
    return appends.stream()
        .filter(CompletableFuture::isCompletedExceptionally)
        .map(CompletableFuture::exceptionNow)
        .toList();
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
