package io.gemlog.controller;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.gemlog.protocol.cluster.Member;
import org.junit.jupiter.api.Test;

class SlowRelapsesTest {
  private static final Member SERVER = new Member(1, 1);

  private final SlowRelapses relapses = new SlowRelapses();

  @Test
  void continuousOrRareSlownessIsNoRelapse() {
    recordSlowness(SERVER, 0, 1, 2, 3, 4, 200);

    assertThat(isRestricted(SERVER, 201)).isFalse();
  }

  @Test
  void restrictionGrowsWithEachRelapseAndEndsWithARestart() {
    recordSlowness(SERVER, 0, 10);
    assertThat(isRestricted(SERVER, 69)).isTrue();
    assertThat(isRestricted(SERVER, 70)).isFalse();

    recordSlowness(SERVER, 100);
    assertThat(isRestricted(SERVER, 339)).isTrue();
    assertThat(isRestricted(new Member(1, 2), 339)).isFalse();
    assertThat(isRestricted(SERVER, 340)).isFalse();
  }

  @Test
  void restrictsNobodyIfTwoOfThreeServersRelapse() {
    recordSlowness(SERVER, 0, 10);
    recordSlowness(new Member(2, 1), 0, 10);

    assertThat(isRestricted(SERVER, 11)).isFalse();
  }

  private void recordSlowness(Member server, long... timesSeconds) {
    for (long timeSeconds : timesSeconds) {
      relapses.recordSlowness(server, SECONDS.toNanos(timeSeconds));
    }
  }

  private boolean isRestricted(Member server, long timeSeconds) {
    return relapses.isRestricted(server, /* serverCount= */ 3, SECONDS.toNanos(timeSeconds));
  }
}
