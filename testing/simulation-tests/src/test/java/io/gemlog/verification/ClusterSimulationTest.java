package io.gemlog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterSimulationTest {
  private static final long SEED_COUNT =
      Long.getLong("gemlog.simulation.seeds", "true".equals(System.getenv("CI")) ? 1_000 : 24);

  @Test
  void keepsEveryInvariant() {
    Queue<String> failures = new ConcurrentLinkedQueue<>();
    LongAdder resultCount = new LongAdder();

    ClusterSimulation.runSeeds(
        0,
        SEED_COUNT,
        result -> {
          resultCount.increment();
          if (result.failure() != null) {
            failures.add(result.describe());
          }
        });

    assertThat(failures).isEmpty();
    assertThat(resultCount.sum()).isEqualTo(SEED_COUNT);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void replaysSeedExactlyWithAndWithoutTrace(long seed) {
    List<String> lines = new ArrayList<>();

    SeedResult traced = ClusterSimulation.traceSeed(seed, lines::add, false);

    assertThat(traced.traceHash()).isEqualTo(ClusterSimulation.runSeed(seed).traceHash());
    assertThat(lines).anyMatch(line -> line.matches(" *[0-9.]+ server-1 .*"));
  }
}
