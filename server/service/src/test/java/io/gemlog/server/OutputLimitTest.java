package io.gemlog.server;

import static io.gemlog.server.OutputLimit.BACKLOG_INTERVAL_NANOS;
import static io.gemlog.server.OutputLimit.MAX_BYTES;
import static io.gemlog.server.OutputLimit.MIN_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OutputLimitTest {
  private final Simulation simulation = new Simulation(1);
  private final OutputLimit limit = new OutputLimit(simulation.addMachine("server").startProcess());

  @Test
  void admitsLargeBurstsWhileTheLinkDrainsThem() {
    for (int burst = 0; burst < 10; burst++) {
      assertThat(limit.admitsOutput(MAX_BYTES - 1)).isTrue();
      assertThat(limit.admitsOutput(MAX_BYTES)).isFalse();
      limit.recordDrain();
      simulation.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void fallsToTheMinimumOnASlowLinkAndRisesWithEachDrain() {
    for (int interval = 0; interval < 10; interval++) {
      limit.admitsOutput(MIN_BYTES);
      simulation.runFor(Duration.ofNanos(2 * BACKLOG_INTERVAL_NANOS));
    }
    assertThat(limit.admitsOutput(MIN_BYTES)).isFalse();
    assertThat(limit.admitsOutput(MIN_BYTES - 1)).isTrue();

    limit.recordDrain();
    assertThat(limit.admitsOutput(2 * MIN_BYTES - 1)).isTrue();
    assertThat(limit.admitsOutput(2 * MIN_BYTES)).isFalse();
  }
}
