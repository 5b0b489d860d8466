package io.gemlog.verification.scenario.overload;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.client.Acknowledgment;
import io.gemlog.verification.scenario.ShardScenario;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Occasional requests say nothing about the capacity of a server. */
final class BurstAfterIdleScenarioTest extends ShardScenario {
  @Test
  void burstAfterOccasionalAppendsIsNotRejected() {
    for (int count = 0; count < 8; count++) {
      append("occasional");
      runFor(ofMillis(400));
    }

    List<CompletableFuture<Acknowledgment>> appends = new ArrayList<>();
    for (int round = 0; round < 50; round++) {
      for (int count = 0; count < 20; count++) {
        appends.add(client.append(LOG, encode("burst")));
      }
      runFor(ofNanos(200_000));
    }

    assertThat(appends).noneMatch(CompletableFuture::isCompletedExceptionally);
  }
}
