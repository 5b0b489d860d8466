package io.gemlog.http.stream.read;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TailProbeTest {
  private final TailProbe probe = new TailProbe(0);

  /** Asks every 5 s, as {@link LiveReaders} does. */
  private List<Integer> listProbeSeconds(int fromSecond, int toSecond) {
    return IntStream.iterate(fromSecond, second -> second <= toSecond, second -> second + 5)
        .filter(second -> probe.tryStartProbe(SECONDS.toNanos(second)))
        .boxed()
        .toList();
  }

  @Test
  void aLogWithEntriesNeedsNoProbeAndGetsOneEveryFiveSecondsAfterThem() {
    for (int second = 5; second <= 45; second += 5) {
      probe.recordEntry(SECONDS.toNanos(second - 1));
      assertThat(listProbeSeconds(second, second)).isEmpty();
    }
    assertThat(listProbeSeconds(50, 60)).containsExactly(50, 55, 60);
  }

  @Test
  void anIdleLogIsProbedEveryTwentyFiveSeconds() {
    assertThat(listProbeSeconds(25, 120)).containsExactly(25, 50, 75, 100);
  }
}
