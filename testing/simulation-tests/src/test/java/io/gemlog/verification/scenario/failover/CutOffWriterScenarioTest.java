package io.gemlog.verification.scenario.failover;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.verification.scenario.ShardScenario;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Clients that only write, with a short timeout, lose their links to a healthy primary. */
final class CutOffWriterScenarioTest extends ShardScenario {
  @Test
  void otherServersRelayEveryClient() {
    List<Caller> callers =
        Stream.generate(() -> createCaller(cluster.getServerAddresses())).limit(20).toList();
    callers.forEach(caller -> awaitResult(caller.client().append(LOG, encode("b"))));
    runFor(ofSeconds(1));

    callers.forEach(caller -> network.cutLink(caller.machine(), primary.getMachine()));
    for (int round = 0; round < 50; round++) {
      for (Caller caller : callers) {
        var _ = caller.client().withTimeout(ofMillis(20)).append(LOG, encode("edit"));
        runFor(ofMillis(10));
      }
    }

    var appends =
        callers.stream()
            .map(caller -> caller.client().withTimeout(ofMillis(20)).append(LOG, encode("last")))
            .toList();
    runFor(ofMillis(100));
    assertThat(appends).allSatisfy(append -> assertThat(append).isCompleted());
  }
}
